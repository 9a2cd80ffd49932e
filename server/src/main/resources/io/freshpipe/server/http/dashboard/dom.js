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

/**
 * Makes the children of parent equal to newChildren, and keeps every node that it can. A refresh thus preserves the
 * focus, the text selection and a click in progress. It copies no listeners, so containers handle their children's events.
 */
export function updateChildren(parent, ...newChildren) {
  newChildren.forEach((child, index) => {
    const source = child instanceof Node ? child : new Text(child);
    const target = parent.childNodes[index];
    if (!target) parent.append(source);
    else if (target.nodeName !== source.nodeName) target.replaceWith(source);
    else if (!target.isEqualNode(source)) updateNode(target, source);
  });
  while (parent.childNodes.length > newChildren.length) parent.lastChild.remove();
}

function updateNode(target, source) {
  if (target instanceof Text) {
    target.data = source.data;
    return;
  }
  target.getAttributeNames().filter((name) => !source.hasAttribute(name)).forEach((name) => target.removeAttribute(name));
  for (const { name, value } of source.attributes) {
    // The content security policy forbids the style attribute, but not its property.
    if (name === "style") target.style.cssText = value;
    else target.setAttribute(name, value);
  }
  updateChildren(target, ...source.childNodes);
}
