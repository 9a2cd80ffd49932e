export const BUDGET_MS = 2000;
/** A bound is up to twice a replica's age, so an older replica's answers can be stale. */
export const MAX_REPLICA_AGE_MS = BUDGET_MS / 2;
const UNKNOWN = "–";

export const formatCount = (count) => (count == null ? UNKNOWN : count.toLocaleString("en-US"));

/** Rounds up, so that an age or a bound is never understated. */
export function formatDuration(millis) {
  if (millis == null) return UNKNOWN;
  if (!Number.isFinite(millis)) return "unknown";
  if (millis <= 999) return `${Math.ceil(millis)} ms`;
  if (millis <= 10e3) return `${Math.ceil(millis / 10) / 100} s`;
  if (millis <= 600e3) return `${Math.ceil(millis / 1000)} s`;
  if (millis <= 7200e3) return `${Math.ceil(millis / 60e3)} min`;
  return millis <= 172800e3 ? `${Math.ceil(millis / 3600e3)} h` : `${formatCount(Math.ceil(millis / 86400e3))} d`;
}

export function formatBytes(byteCount) {
  if (byteCount == null) return UNKNOWN;
  return byteCount < 2 ** 30 ? `${Math.round(byteCount / 2 ** 20)} MiB` : `${(byteCount / 2 ** 30).toFixed(1)} GiB`;
}

export const selectTone = (ageMs, limitMs = MAX_REPLICA_AGE_MS) => (ageMs > limitMs ? "bad" : ageMs > limitMs / 2 ? "caution" : "good");

/** Escapes the characters that would reorder the text around them. */
export const escapeControls = (text) => text.replace(/\p{Bidi_Control}/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);

export const formatJson = (value) => escapeControls(JSON.stringify(value));
