import { createBadge, createBar, createElement, createNote, createTable, getElement, updateChildren } from "./dom.js";
import { BUDGET_MS, escapeControls, formatBytes, formatCount, formatDuration, selectTone } from "./format.js";

const STATE_TONES = { READY: "good", UP: "good", REPLAYING: "worst", PAUSED: "caution", DRAINING: "caution", FAILED: "bad", DOWN: "bad", UNKNOWN: "bad", STARTING: "caution" };
const createState = (state) => createBadge(state, STATE_TONES[state] ?? "");

function createViewNote(view, note) {
  const failures = view.failed_event_count ? createBadge(`${formatCount(view.failed_event_count)} failed events`, "caution") : "";
  return createElement("span", {}, failures, " ", note);
}

function createViewRow(view) {
  const name = createElement("span", {}, view.name, createElement("small", {}, view.isTable ? "table" : `v${view.version}${view.active ? " · active" : ""}`));
  if (view.state === "READY" || view.state === "FAILED") {
    return [name, createState(view.state), "", formatCount(view.replayed_event_count), "", "", createViewNote(view, view.error ?? "")];
  }
  const fraction = view.total_event_count ? Math.min(1, view.replayed_event_count / view.total_event_count) : 0;
  return [
    name,
    createState(view.state),
    createBar([["worst", fraction]]),
    `${formatCount(view.replayed_event_count)} (${Math.floor(100 * fraction)}%)`,
    formatCount(view.events_per_second),
    formatDuration(view.remaining_ms),
    createViewNote(view, createElement("span", { className: "muted" }, view.hold_reason ?? "")),
  ];
}

export function renderViews(views) {
  const rows = views.toSorted((left, right) => (left.state === "READY") - (right.state === "READY")).map(createViewRow);
  updateChildren(
    getElement("views"),
    rows.length
      ? createTable(["View", "State", "Progress", "Events replayed", "Events/s", "Time left", "Note"], rows)
      : createNote("No views yet. Add some with: freshpipe apply pipeline.yaml"),
  );
}

export function renderNodes(nodes) {
  const rows = nodes.toSorted((left, right) => (left.state === "UP") - (right.state === "UP")).map((node) => [
    createElement("span", { title: node.http_url }, node.id),
    createState(node.state),
    `${node.leader_count} of ${node.replica_count}`,
    createElement("span", { title: `limit ${formatBytes(node.memory_limit_bytes)}` }, formatBytes(node.used_memory_bytes)),
    formatBytes(node.free_disk_bytes),
  ]);
  updateChildren(getElement("nodes"), createTable(["Id", "State", "Leads", "Row memory", "Free disk"], rows));
}

export function renderZones({ zones, leader_zones: leaderZones }) {
  getElement("zone-section").hidden = zones.length < 2;
  const rows = zones.map((zone) => [
    createElement("bdi", {}, escapeControls(zone.zone)),
    String(leaderZones.indexOf(zone.zone) + 1 || "none"),
    `${zone.reporting_node_count} of ${zone.node_count}`,
    formatCount(zone.leader_count),
    zone.lag_ms == null ? createBadge("no report", "bad") : createBadge(formatDuration(zone.lag_ms), selectTone(zone.lag_ms, BUDGET_MS)),
  ]);
  updateChildren(getElement("zones"), createTable(["Zone", "Leader order", "Reporting nodes", "Leads", "Lag"], rows));
}

export const getSourceAge = (source) => source.age_ms ?? Infinity;

export const isSourceStale = (source, partitionId) =>
  source.lagging_partitions.length ? source.lagging_partitions.includes(partitionId) : source.over_budget;

export function renderSources(sources) {
  getElement("source-section").hidden = getElement("source-legend").hidden = sources.length === 0;
  const rows = sources.map((source) => [
    source.stream,
    source.source,
    createBadge(source.age_ms == null ? "no report" : formatDuration(source.age_ms), source.over_budget ? "bad" : selectTone(getSourceAge(source), BUDGET_MS)),
    !source.has_view ? "none; no view" : source.lagging_partitions.length ? source.lagging_partitions.join(", ") : source.over_budget ? "all" : "none",
  ]);
  updateChildren(getElement("sources"), createTable(["Stream", "Source", "Watermark age", "Stale partitions"], rows));
}

/** A reader that has not reached Kafka reports 0 initial records, as that of an empty topic does. */
function describeLoad({ loaded_record_count: loadedCount, initial_record_count: initialCount }) {
  if (initialCount === 0) return "no records known";
  return loadedCount < initialCount ? createBar([["worst", loadedCount / initialCount]]) : "done";
}

export function renderTopics(topics) {
  getElement("topic-section").hidden = topics.length === 0;
  const rows = topics.map((topic) => [
    topic.stream,
    topic.topic,
    describeLoad(topic),
    `${formatCount(topic.loaded_record_count)} of ${formatCount(topic.initial_record_count)}`,
    formatCount(topic.lag_record_count),
    formatCount(topic.expired_record_count),
  ]);
  updateChildren(getElement("topics"), createTable(["Stream", "Topic", "Initial load", "Records loaded", "Lag", "Past retention"], rows));
}

function listJobs({ erasures, rekeys, split, maintenance_jobs: jobs }) {
  return [
    ...erasures.map(({ state, count }) => [`Erasures: ${formatCount(count)}`, state]),
    ...rekeys.map(({ stream, entity, percent }) => [`New key ${entity} of ${stream}`, percent == null ? "starting" : `${percent}% copied`]),
    ...jobs.filter(({ kind, wait_reason: reason }) => kind !== "split" && reason).map((job) => [`${job.kind === "rekey" ? "Rekey" : "Erasures"}: ${job.subject}`, `${job.phase}: ${job.wait_reason}`]),
    ...(split ? [[`Split to ${formatCount(split.partition_count)} partitions`, `${formatCount(split.finished_count)} of ${formatCount(split.partition_count / 2)} new partitions, ${split.phase}${split.wait_reason ? `: ${split.wait_reason}` : ""}`]] : []),
  ];
}

export function renderActivity(status) {
  const { busiest_keys, busiest_partitions, scan_partitions, partition_count } = status;
  const tables = [
    [["Operations", "State"], listJobs(status)],
    [["Busiest keys", "Records/s"], busiest_keys.map((load) => [createElement("span", {}, createElement("bdi", {}, escapeControls(load.key)), createElement("small", {}, `#${load.partition}`)), formatCount(load.records_per_second)])],
    [["Busiest partitions", "Records/s"], busiest_partitions.map((load) => [`#${load.partition}`, formatCount(load.records_per_second)])],
    [["Running jobs", "Progress"], Object.entries(scan_partitions).map(([job, id]) => [job, `at partition ${formatCount(id + 1)} of ${formatCount(partition_count)}`])],
  ].filter(([, rows]) => rows.length);
  updateChildren(getElement("activity"), ...(tables.length ? tables.map((table) => createTable(...table)) : [createNote("No live events, and no job.")]));
}
