import { readContext } from "./api.js";
import { createBadge, createElement, createNote, createTable, getElement } from "./dom.js";
import { formatDuration } from "./format.js";

const STATUS_TONES = { FRESH: "good", STALE: "caution", REFUSED: "bad" };

export function renderViewChoices(views) {
  const select = getElement("lookup-view");
  const names = [...new Set(views.map((view) => view.name))];
  if (names.join() === [...select.options].map((option) => option.value).join()) return;
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === select.value)));
}

function describeAnswer(answer) {
  const result = answer.results?.[0];
  if (!result) return [createNote(answer.error)];
  const badge = createBadge(result.status, STATUS_TONES[result.status]);
  if (!result.features) return [createElement("p", {}, badge), createNote(result.error)];
  const facts = `${result.key} · bound ${formatDuration(result.staleness_bound_ms)} · v${result.version} · offset ${result.offset}`;
  const rows = Object.entries(result.features).map(([name, value]) => [name, result.feature_errors?.[name] ?? JSON.stringify(value)]);
  return [
    createElement("p", {}, badge, createElement("small", {}, facts)),
    result.warning ? createNote(result.warning) : "",
    createTable(["Feature", "Value"], rows),
  ];
}

export async function submitLookup(event) {
  event.preventDefault();
  const read = { view: getElement("lookup-view").value, key: getElement("lookup-key").value };
  const content = await readContext(read).then(describeAnswer, (error) => [createNote(error.message)]);
  getElement("lookup-result").replaceChildren(...content);
}
