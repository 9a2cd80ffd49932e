// A view version's definition, and its comparison with the active version.
import { fetchText, postJson } from "./api.js";
import { createElement, createNote, createTable, getElement, updateChildren } from "./dom.js";
import { formatCount, formatJson } from "./format.js";

let views = [];
let latestRequest = null;

const getSelectedView = () => views.find(({ name, version }) => `${name}:${version}` === getElement("version-choice").value);
const findActiveView = (selected) => views.find(({ name, active }) => name === selected?.name && active);

export function renderVersionChoices(newViews) {
  views = newViews;
  const select = getElement("version-choice");
  const ids = views.map(({ name, version }) => `${name}:${version}`);
  if (ids.join() !== [...select.options].map((option) => option.value).join()) {
    if (!ids.includes(select.value)) clearResult();
    select.replaceChildren(...ids.map((id) => new Option(id.replace(":", " v"), id, false, id === select.value)));
  }
  const selected = getSelectedView();
  const active = findActiveView(selected);
  getElement("show-definition").disabled = !selected;
  getElement("compare-versions").disabled = !active || active === selected || selected.state !== "READY";
}

function clearResult() {
  latestRequest = null;
  updateChildren(getElement("version-result"));
}

async function showResult(request) {
  latestRequest = request;
  updateChildren(getElement("version-result"), createNote("Loading"));
  const content = await request.catch((error) => [createNote(error.message)]);
  if (latestRequest === request) updateChildren(getElement("version-result"), ...content);
}

async function loadDefinition({ name, version }) {
  return [createElement("pre", {}, await fetchText(`v1/pipeline?${new URLSearchParams({ view: name, version })}`))];
}

/** The node omits `values` if they are too large. */
function formatExample({ key, values }) {
  return formatJson(key) + (values ? `: ${values.map(formatJson).join(", then ")}` : "");
}

async function loadComparison(view) {
  const result = await postJson("v1/compare", { view: view.name, versions: [findActiveView(view).version, view.version] });
  if (result.error) throw new Error(result.error);
  const formatDifference = (number) => (typeof number === "number" ? number.toPrecision(4) : (JSON.stringify(number) ?? ""));
  const rows = Object.entries(result.features).map(([name, { different_keys, different_share, mean_difference, max_difference, example }]) => [
    name,
    `${formatCount(different_keys)} (${(100 * different_share).toFixed(1)}%)`,
    formatDifference(mean_difference),
    formatDifference(max_difference),
    example ? formatExample(example) : "",
  ]);
  return [
    createNote(`v${result.versions.join(" against v")} · ${formatCount(result.keys)} keys · ${new Date().toLocaleTimeString()}`),
    createTable(
      ["Feature", "Keys that differ", "Mean difference", "Largest", "Example"],
      [...rows, ...result.added_features.map((name) => [name, "added"]), ...result.removed_features.map((name) => [name, "removed"])],
    ),
  ];
}

getElement("show-definition").addEventListener("click", () => showResult(loadDefinition(getSelectedView())));
getElement("compare-versions").addEventListener("click", () => showResult(loadComparison(getSelectedView())));
getElement("version-choice").addEventListener("change", () => {
  clearResult();
  renderVersionChoices(views);
});
