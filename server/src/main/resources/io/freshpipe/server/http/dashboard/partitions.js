// The heat map, and the stages of one partition.
import { fetchJson } from "./api.js";
import { createBar, createElement, createNote, getElement, updateChildren } from "./dom.js";
import { BUDGET_MS, formatDuration, MAX_REPLICA_AGE_MS, selectTone } from "./format.js";

const LEVELS = [
  [100, "up to 100 ms"],
  [300, "300 ms"],
  [MAX_REPLICA_AGE_MS / 2, "500 ms"],
  [MAX_REPLICA_AGE_MS, "1 s"],
  [Number.MAX_VALUE, "over budget"],
  [Infinity, "no watermark"],
];
const STAGES = ["log", "processor", "index"];
const LISTED_PARTITION_COUNT = 5;
const MAX_LABELED_CELL_COUNT = 250;
let partitions = [];
let selectedId = null;
let tabStopIndex = 0;

const findPartition = (id) => partitions.find((partition) => partition.id === id);

export const getAge = (partition) => partition.watermark_age_ms ?? Infinity;
export const sortOldestFirst = (list) => list.toSorted((left, right) => getAge(right) - getAge(left) || left.id - right.id);

function toggleSelection(id) {
  selectedId = selectedId === id ? null : id;
  renderHeatMap(partitions);
  renderStages();
}

function describePartition(partition) {
  const cause = partition.slowest_stage ? `, most in the ${partition.slowest_stage} of node ${partition.slowest_node}` : "";
  const blocked = partition.blocked_reason ? `\n${partition.blocked_reason}` : "";
  return `Partition ${partition.id}: ${formatDuration(getAge(partition))}${cause}${blocked}`;
}

function createCells(map) {
  const cellSize = Math.min(52, Math.max(7, Math.sqrt((map.clientWidth * 260) / partitions.length) - 3));
  map.style.setProperty("--cell-size", `${Math.floor(cellSize)}px`);
  const hasLabels = partitions.length <= MAX_LABELED_CELL_COUNT && cellSize >= 22;
  map.replaceChildren(...partitions.map(({ id }) => createElement("button", { value: id }, hasLabels ? id : "")));
  updateChildren(
    getElement("heat-legend"),
    ...LEVELS.map(([, label], level) => createElement("span", { className: `level-${level}` }, label)),
  );
}

export function renderHeatMap(newPartitions) {
  partitions = newPartitions;
  const map = getElement("heat-map");
  if (map.childElementCount !== partitions.length) createCells(map);
  partitions.forEach((partition, index) => {
    const level = LEVELS.findIndex(([maxAge]) => getAge(partition) <= maxAge);
    const description = describePartition(partition);
    Object.assign(map.children[index], {
      className: `level-${level}`,
      title: description,
      ariaLabel: description,
      value: partition.id,
      ariaPressed: partition.id === selectedId,
      tabIndex: index === tabStopIndex ? 0 : -1,
    });
  });
  renderOldestPartitions();
}

/** A button that has the focus or the pointer keeps its partition, with the current age. */
function renderOldestPartitions() {
  const list = getElement("oldest-partitions");
  const pinned = [...list.children].map((button) => button.matches(":focus-visible, :hover") && findPartition(Number(button.value)));
  const others = sortOldestFirst(partitions).filter((partition) => !pinned.includes(partition));
  const buttons = partitions.slice(0, LISTED_PARTITION_COUNT).map((_, index) => {
    const partition = pinned[index] || others.shift();
    const properties = { className: selectTone(getAge(partition)), title: describePartition(partition), value: partition.id };
    return createElement("button", properties, `#${partition.id} · ${formatDuration(getAge(partition))}`);
  });
  updateChildren(list, "Oldest:", ...buttons);
}

/** The heat map is one tab stop, in which the arrow keys move the focus. */
function moveFocus(event) {
  const map = event.currentTarget;
  const columnCount = getComputedStyle(map).gridTemplateColumns.split(" ").length;
  const step = { ArrowLeft: -1, ArrowRight: 1, ArrowUp: -columnCount, ArrowDown: columnCount }[event.key];
  const index = [...map.children].indexOf(event.target) + step;
  const cell = map.children[index];
  if (!cell) return;
  event.preventDefault();
  tabStopIndex = index;
  cell.focus();
  renderHeatMap(partitions);
}

function createReplica(replica, leaderId, source) {
  const name = `Node ${replica.node}${replica.node === leaderId ? " · leader" : ""}`;
  const totalMs = replica.index?.age_ms;
  const heading = createElement("p", {}, name, createElement("strong", {}, formatDuration(totalMs)));
  if (totalMs == null) {
    const note = createNote(replica.error ? "The replica does not answer." : (replica.blocked_reason ?? "no proof yet"));
    return createElement("div", { className: "replica", title: replica.error ?? "" }, heading, note);
  }
  let previousMs = 0;
  const shares = STAGES.map((stage) => {
    const shareMs = Math.max(0, (replica[stage]?.age_ms ?? 0) - previousMs);
    previousMs += shareMs;
    return [stage, shareMs];
  });
  const bar = createBar(shares.map(([stage, shareMs]) => [stage, shareMs / Math.max(MAX_REPLICA_AGE_MS, totalMs)]));
  const detail = shares.map(([stage, shareMs]) => `${stage} ${formatDuration(shareMs)}`).join(" · ");
  const remainingMs = Math.min(MAX_REPLICA_AGE_MS - totalMs, source?.remainingMs ?? Infinity);
  const rest = remainingMs < 0 ? "over budget" : `${formatDuration(remainingMs)} left`;
  const footer = createElement("p", {}, createElement("small", {}, detail), createElement("small", {}, rest));
  return createElement("div", { className: "replica" }, heading, bar, footer);
}

function createSource({ name, ageMs }) {
  const heading = createElement("p", {}, `Source ${name}`, createElement("strong", {}, formatDuration(ageMs)));
  return createElement("div", { className: "replica" }, heading, createBar([["source", Math.min(1, ageMs / BUDGET_MS)]]));
}

/** Shows the selected partition's replicas, or else the oldest partition's. */
export async function renderStages() {
  const requestedId = selectedId;
  const id = requestedId ?? sortOldestFirst(partitions)[0].id;
  const source = findPartition(id)?.oldestSource;
  const content = await fetchJson(`v1/watermarks?partition=${id}`).then(
    ({ replicas, leader }) => replicas.map((replica) => createReplica(replica, leader, source)),
    (error) => [createNote(error.message)],
  );
  if (requestedId !== selectedId) return;
  getElement("stage-subject").textContent = `partition ${id}, ${requestedId === null ? "the oldest" : "selected"}`;
  updateChildren(getElement("stages"), ...(source ? [createSource(source)] : []), ...content);
}

getElement("heat-map").addEventListener("keydown", moveFocus);
getElement("partition-section").addEventListener("click", ({ target }) => {
  if (target instanceof HTMLButtonElement) toggleSelection(Number(target.value));
});
