// Context age over time, on a logarithmic axis.
import { getElement, updateChildren } from "./dom.js";
import { BUDGET_MS, formatDuration } from "./format.js";

const WINDOWS_MS = [60e3, 120e3, 300e3, 600e3];
const MAX_AGES_MS = [5000, 100e3, 600e3];
const MAX_GAP_MS = 5000;
const MIN_AGE_MS = 5;
const MARGIN = { left: 50, right: 8, top: 8, bottom: 22 };
const samples = [];

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}

/** Adds {worst, median, source, isReplaying}. An age is Infinity if unknown, and null if absent. */
export function addSample(sample) {
  const time = performance.now();
  samples.push({ ...sample, time });
  while (samples[0].time < time - WINDOWS_MS.at(-1)) samples.shift();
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
  for (const offset of [0, 1, 2, 3, 4].map((step) => (step * windowMs) / 5)) {
    shapes.push(createLabel(scaleX(now - offset), bottom + 17, offset ? `−${offset / 1000} s` : "now"));
  }
  shapes.push(createLine(scaleY(BUDGET_MS), "budget"));
  shapes.push(createLabel(MARGIN.left + 4, scaleY(BUDGET_MS) - 5, `budget ${formatDuration(BUDGET_MS)}`, "budget"));
  return shapes;
}

const followsGap = (index) => index === 0 || samples[index].time - samples[index - 1].time > MAX_GAP_MS;

function createSeries(name, { scaleX, scaleY }) {
  const commands = samples.map((sample, index) => {
    if (sample[name] == null) return "";
    const point = `${scaleX(sample.time).toFixed(1)},${scaleY(sample[name]).toFixed(1)}`;
    return followsGap(index) || samples[index - 1][name] == null ? `M${point}h0` : `L${point}`;
  });
  return createShape("path", { d: commands.join(""), class: name });
}

function createReplayBands({ bottom, scaleX }) {
  return samples.flatMap((sample, index) => {
    if (!sample.isReplaying || followsGap(index)) return [];
    const x = scaleX(samples[index - 1].time);
    return createShape("rect", { x, y: MARGIN.top, width: scaleX(sample.time) - x, height: bottom - MARGIN.top, class: "replay" });
  });
}

export function renderChart() {
  const svg = getElement("age-chart");
  const scales = createScales(svg);
  const series = ["source", "median", "worst"].map((name) => createSeries(name, scales));
  updateChildren(svg, ...createReplayBands(scales), ...createAxes(scales), ...series);
}
