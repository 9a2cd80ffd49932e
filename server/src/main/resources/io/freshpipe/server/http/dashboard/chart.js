// Context age over time, on a logarithmic axis.
import { fetchJson } from "./api.js";
import { getElement, updateChildren } from "./dom.js";
import { BUDGET_MS, formatDuration } from "./format.js";

const WINDOWS_MS = [60e3, 120e3, 300e3, 600e3, 1800e3, 3600e3];
const MAX_AGES_MS = [5000, 100e3, 600e3];
const MAX_GAP_MS = 5000;
const MIN_AGE_MS = 5;
const MAX_TIME_LABEL_COUNT = 5;
const TIME_LABEL_WIDTH = 80;
const MARGIN = { left: 50, right: 8, top: 8, bottom: 22 };
const samples = [];
let pointerX = null;
let historyNote = "";

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

/** Adds {worst, median, source, isReplaying}. An age is Infinity if unknown, and null if absent. */
export function addSample(sample) {
  const time = performance.now();
  // A request that gets no answer takes longer than a gap.
  samples.push({ ...sample, time, maxGapMs: isUnknown(sample) && samples.length ? 3 * MAX_GAP_MS : MAX_GAP_MS });
  while (samples[0].time < time - WINDOWS_MS.at(-1)) samples.shift();
}

/** Adds the node's samples from before the page was opened, or while it was in the background. */
export async function loadMissedSamples() {
  const lastTime = samples.at(-1)?.time ?? -Infinity;
  if (performance.now() - lastTime <= MAX_GAP_MS) return;
  const history = await fetchJson("v1/ages");
  historyNote = history.samples.length ? "" : ` Nodes ${history.sampling_nodes.join(", ")} keep the last hour.`;
  for (const sample of history.samples) {
    const time = performance.now() - sample.elapsed_ms;
    const [worst, median, source] = ["oldest_ms", "median_ms", "source_ms"].map((name) => (name in sample ? (sample[name] ?? Infinity) : null));
    if (time > lastTime) samples.push({ worst, median, source, isReplaying: sample.replaying, time, maxGapMs: history.interval_ms + MAX_GAP_MS });
  }
}

const formatTime = (time) => new Date(Date.now() - performance.now() + time).toLocaleTimeString();

const isUnknown = (sample) => Math.max(sample.worst, sample.source) === Infinity;

/** Describes the sample under the pointer, or else the one with the highest known age. */
function describeSample({ scaleX }) {
  const computeScore = (sample) => (pointerX == null ? Math.max(sample.worst, sample.source) : -Math.abs(scaleX(sample.time) - pointerX));
  const unknownSamples = samples.filter(isUnknown);
  const candidates = pointerX == null && unknownSamples.length < samples.length ? samples.filter((sample) => !isUnknown(sample)) : samples;
  const sample = candidates.reduce((best, other) => (computeScore(other) > computeScore(best) ? other : best), candidates[0]);
  if (!sample) return "";
  const unknownNote = unknownSamples.length ? ` The age was last unknown at ${formatTime(unknownSamples.at(-1).time)}.` : "";
  const source = sample.source == null ? "" : `, source ${formatDuration(sample.source)}`;
  return `${pointerX == null ? "Peak at" : "At"} ${formatTime(sample.time)}: oldest ${formatDuration(sample.worst)}, median ${formatDuration(sample.median)}${source}.${unknownNote} The samples start at ${formatTime(samples[0].time)}.`;
}

function createScales(svg) {
  const now = performance.now();
  const windowMs = WINDOWS_MS.find((millis) => now - (samples[0]?.time ?? now) <= millis) ?? WINDOWS_MS.at(-1);
  const ages = samples.flatMap((sample) => [sample.worst, sample.source]).filter(Number.isFinite);
  const maxAge = MAX_AGES_MS.find((limit) => ages.every((age) => age <= limit)) ?? MAX_AGES_MS.at(-1);
  const right = svg.clientWidth - MARGIN.right;
  const bottom = svg.clientHeight - MARGIN.bottom;
  const scaleX = (time) => right - Math.min(1, (now - time) / windowMs) * (right - MARGIN.left);
  const scaleY = (age) => {
    const fraction = Math.log(Math.max(age, MIN_AGE_MS) / MIN_AGE_MS) / Math.log(maxAge / MIN_AGE_MS);
    return bottom - Math.min(1, fraction) * (bottom - MARGIN.top);
  };
  return { now, windowMs, maxAge, right, bottom, scaleX, scaleY };
}

function createAxes({ now, windowMs, maxAge, right, bottom, scaleX, scaleY }) {
  const createLine = (y, className) => createShape("line", { x1: MARGIN.left, x2: right, y1: y, y2: y, class: className });
  const createLabel = (x, y, text, className = "") => createShape("text", { x, y, "text-anchor": "end", class: className }, text);
  const shapes = [];
  for (let age = 10; age <= maxAge; age *= 10) {
    shapes.push(createLine(scaleY(age), ""), createLabel(MARGIN.left - 8, scaleY(age) + 4, formatDuration(age)));
  }
  const labelCount = Math.min(MAX_TIME_LABEL_COUNT, Math.floor((right - MARGIN.left) / TIME_LABEL_WIDTH));
  for (let index = 0; index < labelCount; index++) {
    const offset = (index * windowMs) / labelCount;
    shapes.push(createLabel(scaleX(now - offset), bottom + 17, formatTime(now - offset)));
  }
  shapes.push(createLine(scaleY(BUDGET_MS), "budget"));
  shapes.push(createLabel(MARGIN.left + 4, scaleY(BUDGET_MS) - 5, `budget ${formatDuration(BUDGET_MS)}`, "budget"));
  return shapes;
}

const followsGap = (index) => index === 0 || samples[index].time - samples[index - 1].time > samples[index].maxGapMs;

function createSeries(name, { scaleX, scaleY }) {
  const commands = samples.map((sample, index) => {
    if (!Number.isFinite(sample[name])) return "";
    const point = `${scaleX(sample.time).toFixed(1)},${scaleY(sample[name]).toFixed(1)}`;
    return followsGap(index) || !Number.isFinite(samples[index - 1][name]) ? `M${point}h0` : `L${point}`;
  });
  return createShape("path", { d: commands.join(""), class: name });
}

function createBands(className, isIncluded, { bottom, scaleX }) {
  return samples.flatMap((sample, index) => {
    if (!isIncluded(sample) || followsGap(index)) return [];
    const x = scaleX(samples[index - 1].time);
    return createShape("rect", { x, y: MARGIN.top, width: scaleX(sample.time) - x, height: bottom - MARGIN.top, class: className });
  });
}

export function renderChart() {
  const svg = getElement("age-chart");
  const scales = createScales(svg);
  const series = ["source", "median", "worst"].map((name) => createSeries(name, scales));
  const replays = createBands("replay", (sample) => sample.isReplaying, scales);
  const outages = createBands("unknown", isUnknown, scales);
  updateChildren(svg, ...replays, ...outages, ...createAxes(scales), ...series);
  updateChildren(getElement("chart-detail"), describeSample(scales) + historyNote);
}

for (const type of ["pointermove", "pointerleave"]) {
  getElement("age-chart").addEventListener(type, ({ clientX, currentTarget }) => {
    pointerX = type === "pointermove" ? clientX - currentTarget.getBoundingClientRect().left : null;
    updateChildren(getElement("chart-detail"), describeSample(createScales(currentTarget)) + historyNote);
  });
}
