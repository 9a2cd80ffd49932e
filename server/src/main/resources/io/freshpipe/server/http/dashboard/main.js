import { fetchJson, fetchText } from "./api.js";
import { addSample, renderChart } from "./chart.js";
import { createElement, getElement } from "./dom.js";
import { BUDGET_MS, formatCount, formatDuration, selectTone } from "./format.js";
import { renderViewChoices, submitLookup } from "./lookup.js";
import { getAge, renderHeatMap, renderStages, sortOldestFirst } from "./partitions.js";
import { getSourceAge, renderNodes, renderSources, renderViews } from "./tables.js";

const POLL_INTERVAL_MS = 1000;
const OUTDATED_AFTER_MS = 3000;

function createTile(label, value, detail, tone = "") {
  const description = createElement("dd", {}, createElement("strong", { className: tone }, value), detail);
  return createElement("div", {}, createElement("dt", {}, label), description);
}

function showVerdict(text, tone, warning) {
  Object.assign(getElement("verdict"), { textContent: text, className: `badge ${tone}` });
  Object.assign(getElement("warning"), { textContent: warning ?? "", hidden: !warning });
}

function showOutdated(reason) {
  document.querySelector("main").classList.add("outdated");
  showVerdict("No current status", "bad", `The figures below are outdated: ${reason}`);
}

function renderVerdict(status, sources, staleCount) {
  const staleSource = sources.find((source) => getSourceAge(source) > BUDGET_MS);
  if (staleCount > 0) {
    showVerdict(`${formatCount(staleCount)} of ${formatCount(status.partitions.length)} partitions have a stale replica`, "bad", status.warning);
  } else if (staleSource) {
    showVerdict(`Source ${staleSource.stream}/${staleSource.source} ${staleSource.age_ms == null ? "has not reported" : "is behind"}`, "bad", status.warning);
  } else {
    showVerdict("Within budget", "good", status.warning);
  }
  document.querySelector("main").classList.remove("outdated");
}

function renderSummary(status, sources, metrics) {
  const getGauge = (name) => Number(metrics.match(new RegExp(`^freshpipe_${name} (\\S+)`, "m"))?.[1]);
  const partitions = sortOldestFirst(status.partitions);
  const worst = getAge(partitions[0]);
  const median = getAge(partitions[partitions.length >> 1]);
  const staleCount = partitions.filter((partition) => getAge(partition) > BUDGET_MS).length;
  const replays = status.views.filter((view) => view.state === "REPLAYING");
  const replayRate = replays.reduce((sum, view) => sum + (view.events_per_second ?? 0), 0);
  const nodes = status.nodes.filter((node) => node.state !== "REMOVED");
  const downCount = nodes.filter((node) => node.state === "DOWN").length;
  const permits = `permits ${getGauge("replay_permit_workers").toFixed(1)} replay workers`;
  getElement("summary").replaceChildren(
    createTile("Oldest context", formatDuration(worst), `median ${formatDuration(median)}, budget ${formatDuration(BUDGET_MS)}`, selectTone(worst)),
    createTile("Partitions within budget", formatCount(partitions.length - staleCount), `of ${formatCount(partitions.length)}, on every serving replica`, staleCount ? "bad" : ""),
    createTile("Slack on this node", formatDuration(Math.max(0, 1000 * getGauge("slack_seconds"))), permits),
    createTile("Replays", formatCount(replays.length), `${formatCount(replayRate)} events a second`),
    createTile("Nodes up", formatCount(nodes.length - downCount), `of ${formatCount(nodes.length)}`, downCount ? "bad" : ""),
  );
  getElement("cluster").textContent = `cluster ${status.cluster_id}`;
  renderVerdict(status, sources, staleCount);
  addSample({ worst, median, source: sources.length ? Math.max(...sources.map(getSourceAge)) : null, isReplaying: replays.length > 0 });
}

async function refreshPage() {
  const timer = setTimeout(() => showOutdated("this node has not answered."), OUTDATED_AFTER_MS);
  try {
    const [status, { sources }, metrics] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/sources"), fetchText("metrics")]);
    renderSummary(status, sources, metrics);
    renderHeatMap(status.partitions);
    renderViews(status.views);
    renderViewChoices(status.views);
    renderNodes(status.nodes);
    renderSources(sources);
    await renderStages();
  } catch (error) {
    showOutdated(error.message);
  } finally {
    clearTimeout(timer);
  }
  renderChart();
}

getElement("lookup-form").addEventListener("submit", submitLookup);
addEventListener("resize", renderChart);
for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  if (!document.hidden) await refreshPage();
  await interval;
}
