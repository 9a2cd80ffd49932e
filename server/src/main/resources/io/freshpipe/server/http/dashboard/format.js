export const BUDGET_MS = 2000;
const UNKNOWN = "–";

export const formatCount = (count) => (count == null ? UNKNOWN : count.toLocaleString("en-US"));

export function formatDuration(millis) {
  if (millis == null) return UNKNOWN;
  if (!Number.isFinite(millis)) return "unknown";
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120e3) return `${Number((millis / 1000).toFixed(millis < 10e3 ? 2 : 0))} s`;
  if (millis < 7200e3) return `${Math.round(millis / 60e3)} min`;
  return millis < 172800e3 ? `${Math.round(millis / 3600e3)} h` : `${formatCount(Math.round(millis / 86400e3))} d`;
}

export function formatBytes(byteCount) {
  if (byteCount == null) return UNKNOWN;
  return byteCount < 2 ** 30 ? `${Math.round(byteCount / 2 ** 20)} MiB` : `${(byteCount / 2 ** 30).toFixed(1)} GiB`;
}

export const selectTone = (ageMs) => (ageMs > BUDGET_MS ? "bad" : ageMs > BUDGET_MS / 2 ? "caution" : "good");
