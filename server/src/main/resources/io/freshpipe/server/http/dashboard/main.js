import { fetchJson, fetchText } from "./api.js";
import { addSample, loadMissedSamples, renderChart } from "./chart.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { BUDGET_MS, formatCount, formatDuration, MAX_REPLICA_AGE_MS, selectTone } from "./format.js";
import { renderViewChoices } from "./lookup.js";
import { getAge, renderHeatMap, renderStages, sortOldestFirst } from "./partitions.js";
import { getSourceAge, isSourceStale, renderActivity, renderNodes, renderSources, renderTopics, renderViews, renderZones } from "./tables.js";
import { renderVersionChoices } from "./versions.js";

const POLL_INTERVAL_MS = 1000;
const OUTDATED_AFTER_MS = 3000;
const SEVERITY_TONES = { critical: "bad", warning: "caution" };
const HEALTHY_VERDICT = "Within budget";
let pendingStages = null;

function createTile(label, value, detail, tone = "") {
  const description = createElement("dd", {}, createElement("strong", { className: tone }, value), detail);
  return createElement("div", {}, createElement("dt", {}, label), description);
}

/** Shows problems, which are sorted by severity, above all figures. */
function showVerdict(text, problems) {
  getElement("verdict").className = `badge ${SEVERITY_TONES[problems[0]?.severity] ?? (text === HEALTHY_VERDICT ? "good" : "")}`;
  updateChildren(getElement("verdict"), text);
  updateChildren(getElement("problems"), ...problems.map(({ severity, message }) => createElement("li", { className: SEVERITY_TONES[severity] }, message)));
}

function showOutdated(reason) {
  document.querySelector("main").classList.add("outdated");
  if (getElement("token-dialog").open) return showVerdict("Token required", []);
  showVerdict("No current status", [{ severity: "critical", message: `The figures below are outdated. ${reason}` }]);
}

/** Returns partition with its oldest source, and with that source's age if it makes the partition stale. */
function applySourceAge(partition, sources) {
  const candidates = sources.flatMap((source) => {
    const isStale = isSourceStale(source, partition.id);
    // The age of such a source is that of another partition.
    if (source.over_budget && !isStale) return [];
    // A bound counts more than the age of a barrier.
    const ageMs = isStale ? Math.max(getSourceAge(source), BUDGET_MS + 1) : getSourceAge(source);
    return { name: `${source.stream}/${source.source}`, ageMs, remainingMs: BUDGET_MS - ageMs };
  });
  const [oldestSource] = candidates.sort((left, right) => right.ageMs - left.ageMs);
  if (!oldestSource || oldestSource.remainingMs >= 0 || oldestSource.ageMs <= getAge(partition)) return { ...partition, oldestSource };
  return { ...partition, oldestSource, watermark_age_ms: oldestSource.ageMs, slowest_stage: null, blocked_reason: partition.blocked_reason ?? `source ${oldestSource.name} is behind` };
}

function renderSummary(status, sources, metrics) {
  const getGauge = (name) => Number(metrics.match(new RegExp(`^freshpipe_${name} (\\S+)`, "m"))?.[1]);
  const partitions = sortOldestFirst(status.partitions);
  const worst = getAge(partitions[0]);
  const median = getAge(partitions[partitions.length >> 1]);
  const source = sources.length ? Math.max(...sources.map(getSourceAge)) : null;
  const limitingSource = source > worst && sources.find((candidate) => getSourceAge(candidate) === source);
  const oldest = Math.max(worst, source);
  const oldestNode = partitions[0].slowest_node ? `node ${partitions[0].slowest_node}, ` : "";
  const oldestDetail = limitingSource ? `source ${limitingSource.stream}/${limitingSource.source}` : `${oldestNode}median ${formatDuration(median)}`;
  const noun = status.partition_count > partitions.length ? "Partition ranges" : "Partitions";
  const staleCount = partitions.filter((partition) => getAge(applySourceAge(partition, sources)) > MAX_REPLICA_AGE_MS).length;
  const replays = status.views.filter((view) => view.state === "REPLAYING");
  const replayRate = replays.reduce((sum, view) => sum + (view.events_per_second ?? 0), 0);
  const countNodes = (...states) => status.nodes.filter((node) => states.includes(node.state)).length;
  const nodeCount = status.nodes.length - countNodes("REMOVED");
  const upCount = countNodes("UP", "DRAINING");
  const unknownDetail = countNodes("UNKNOWN") ? `, ${formatCount(countNodes("UNKNOWN"))} unknown` : "";
  const permits = `permits ${getGauge("replay_permit_workers").toFixed(1)} replay workers`;
  updateChildren(
    getElement("summary"),
    createTile("Oldest context", formatDuration(oldest), oldestDetail, staleCount ? "bad" : selectTone(oldest, limitingSource ? BUDGET_MS : MAX_REPLICA_AGE_MS)),
    createTile(`${noun} within budget`, formatCount(partitions.length - staleCount), `of ${formatCount(partitions.length)}, on every serving replica`, staleCount ? "bad" : ""),
    createTile("Live events", formatCount(status.events_per_second), "a second"),
    createTile("Slack on this node", formatDuration(Math.max(0, 1000 * getGauge("slack_seconds"))), permits),
    createTile("Replays", formatCount(replays.length), `${formatCount(replayRate)} events a second`),
    createTile("Nodes up", formatCount(upCount), `of ${formatCount(nodeCount)}${unknownDetail}`, upCount < nodeCount ? "bad" : ""),
  );
  updateChildren(getElement("cluster"), `cluster ${status.cluster_id}`);
  const problemCount = status.problems.length;
  showVerdict(problemCount ? `${problemCount} problem${problemCount > 1 ? "s" : ""}` : HEALTHY_VERDICT, status.problems);
  getElement("next-step").hidden = status.views.length > 0;
  document.querySelector("main").classList.remove("outdated");
  addSample({ worst, median, source, isReplaying: replays.length > 0 });
}

async function refreshPage() {
  const timer = setTimeout(() => showOutdated("This node has not answered."), OUTDATED_AFTER_MS);
  try {
    const [status, { sources }, metrics] = await Promise.all([fetchJson("v1/status?condensed=1"), fetchJson("v1/sources"), fetchText("metrics")]);
    if (status.partitions.length === 0) throw new Error(`This node has no metadata: ${status.warning}`);
    const usedSources = sources.filter((source) => source.has_view);
    await loadMissedSamples();
    renderSummary(status, usedSources, metrics);
    renderHeatMap(status.partitions.map((partition) => applySourceAge(partition, usedSources)));
    const isTable = (view) => status.tables?.some((table) => table.name === view.name);
    renderViews(status.views.map((view) => ({ ...view, isTable: isTable(view) })));
    renderViewChoices(status.views);
    renderVersionChoices(status.views.filter((view) => !isTable(view)));
    renderActivity(status);
    renderNodes(status.nodes);
    renderZones(status);
    renderSources(sources);
    renderTopics(status.topics ?? []);
    // The stages wait for other nodes, whose silence does not outdate this node's status.
    pendingStages ??= renderStages().finally(() => (pendingStages = null));
  } catch (error) {
    showOutdated(error.message);
    addSample({ worst: Infinity, median: Infinity, source: null, isReplaying: false });
  } finally {
    clearTimeout(timer);
  }
  renderChart();
}

// A navigation would not carry the token.
getElement("metrics-link").addEventListener("click", async (event) => {
  event.preventDefault();
  getElement("metrics-text").textContent = await fetchText("metrics").catch((error) => error.message);
  getElement("metrics-dialog").showModal();
});
addEventListener("resize", renderChart);
for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  if (document.hidden) showOutdated("The page was in the background.");
  else await refreshPage();
  await interval;
}
