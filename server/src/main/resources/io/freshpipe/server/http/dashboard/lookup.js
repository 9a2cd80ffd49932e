import { postJson } from "./api.js";
import { createBadge, createElement, createNote, createTable, getElement, updateChildren } from "./dom.js";
import { BUDGET_MS, formatDuration, formatJson } from "./format.js";

const AGE_INTERVAL_MS = 250;
const RETRY_DELAY_MS = 2000;
/** A source that has never reported is as old as the epoch. */
const MAX_KNOWN_AGE_MS = 10 * 365 * 86400e3;
const PLACEHOLDER = getElement("lookup-result").textContent.trim();
let currentLookup = null;

export function renderViewChoices(views) {
  const select = getElement("lookup-view");
  const names = [...new Set(views.map((view) => view.name))];
  if (names.join() === [...select.options].map((option) => option.value).join()) return;
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === select.value)));
  if (currentLookup && currentLookup.read.view !== select.value) clearLookup();
}

function clearLookup() {
  currentLookup = null;
  updateChildren(getElement("lookup-result"), createNote(PLACEHOLDER));
}

/** The displayed values are as old as their bound plus the time since the request. */
function createAgeBadge(result, sentTime) {
  if (result.staleness_bound_ms == null) return createBadge(result.status, "caution");
  if (result.staleness_bound_ms > MAX_KNOWN_AGE_MS) return createBadge(`${result.status}, of unknown age`, "caution");
  const ageMs = result.staleness_bound_ms + performance.now() - sentTime + AGE_INTERVAL_MS;
  const age = `up to ${formatDuration(1000 * Math.ceil(ageMs / 1000))} old`;
  if (result.status !== "FRESH") return createBadge(`${result.status}, ${age}`, "caution");
  return ageMs <= BUDGET_MS ? createBadge("FRESH", "good") : createBadge(age, "");
}

/** Isolates each element of a list, since adjacent right-to-left strings would be displayed in reverse order. */
function createValue(value) {
  if (!Array.isArray(value)) return createElement("bdi", { dir: "ltr" }, formatJson(value));
  return createElement("span", {}, "[", ...value.flatMap((element) => [",", createValue(element)]).slice(1), "]");
}

function describeLookup({ read, sentTime, sentDate, answer }) {
  const key = createElement("code", {}, formatJson(read.key));
  if (!answer) return [createElement("p", {}, createBadge("Reading", ""), key)];
  const result = answer.results?.[0] ?? { status: "FAILED", error: answer.error };
  if (!result.features) return [createElement("p", {}, createBadge(result.status, "bad"), key), createNote(`At ${sentDate.toLocaleTimeString()}: ${result.error}`)];
  const bound = formatDuration(result.staleness_bound_ms > MAX_KNOWN_AGE_MS ? Infinity : result.staleness_bound_ms);
  const rows = Object.entries(result.features).map(([name, value]) => [
    result.incomplete_features?.includes(name) ? `${name} (incomplete)` : name,
    Object.hasOwn(result.feature_errors ?? {}, name) ? result.feature_errors[name] : createValue(value),
  ]);
  return [
    createElement("p", { ariaLive: "off" }, createAgeBadge(result, sentTime), key),
    createNote(`Read at ${sentDate.toLocaleTimeString()} · bound ${bound} · ${"exists" in result ? "table" : `v${result.version}`} · offset ${result.offset}`),
    result.warning ? createNote(result.warning) : "",
    result.exists === false ? createNote("The table has no row with this key.") : createTable(["Feature", "Value"], rows),
  ];
}

function renderLookup() {
  if (currentLookup) updateChildren(getElement("lookup-result"), ...describeLookup(currentLookup));
}

/** Repeats a read that an outage has failed, for as long as it is displayed. */
async function sendLookup(lookup) {
  const sent = { sentTime: performance.now(), sentDate: new Date() };
  const answer = await postJson("v1/context", { reads: [lookup.read], request: lookup.request, on_stale: "mark" }).catch((error) => ({ results: [{ status: "FAILED", error: error.message }] }));
  Object.assign(lookup, sent, { answer });
  renderLookup();
  if (answer.results && !answer.results[0].features) setTimeout(() => lookup === currentLookup && sendLookup(lookup), RETRY_DELAY_MS);
}

/** Splits at each vertical bar. A backslash makes the next bar or backslash part of a value. */
function splitGroup(text) {
  const parts = [""];
  for (const [token, escaped] of text.matchAll(/\\([|\\])|./gsu)) {
    if (token === "|") parts.push("");
    else parts[parts.length - 1] += escaped ?? token;
  }
  return parts;
}

/** Keeps each number's digits. Returns undefined for an empty input, and null for an invalid one. */
function parseRequest(text) {
  if (!text.trim()) return undefined;
  try {
    const request = JSON.parse(text, (_, value, context) => (typeof value === "number" && context ? JSON.rawJSON(context.source) : value));
    return request?.constructor === Object ? request : null;
  } catch {
    return null;
  }
}

getElement("lookup-request").addEventListener("input", ({ target }) => {
  target.setCustomValidity(parseRequest(target.value) === null ? 'Enter a JSON object, such as {"amount": 5}.' : "");
});
getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const [view, version, key, group] = ["view", "version", "key", "group"].map((name) => getElement(`lookup-${name}`).value);
  currentLookup = { read: { view, version: version ? Number(version) : undefined, key: group ? [key, ...splitGroup(group)] : key }, request: parseRequest(getElement("lookup-request").value), answer: null };
  renderLookup();
  sendLookup(currentLookup);
});
getElement("lookup-view").addEventListener("change", clearLookup);
setInterval(renderLookup, AGE_INTERVAL_MS);
