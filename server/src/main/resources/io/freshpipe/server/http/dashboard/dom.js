// Builds elements. A string child always becomes a text node, so no value is parsed as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const createBadge = (text, tone) => createElement("span", { className: `badge ${tone}` }, text);
export const createNote = (text) => createElement("p", { className: "muted" }, text);

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((row) => createRow("td", row)));
}

/** Creates a stacked bar from [className, fraction] pairs. */
export function createBar(segments) {
  const spans = segments.map(([className, fraction]) => {
    const span = createElement("span", { className });
    span.style.width = `${100 * fraction}%`;
    return span;
  });
  return createElement("div", { className: "bar" }, ...spans);
}
