import { getElement } from "./dom.js";

const TOKEN_KEY = "freshpipe-token";
const TIMEOUTS_MS = { GET: 8000, POST: 30000 };
const STATISTIC_NAMES = new Set(["different_share", "mean_difference", "max_difference"]);
let pendingPrompt = null;

/** Resolves when the dialog closes. Concurrent requests share one prompt. */
function promptForToken(message) {
  pendingPrompt ??= new Promise((resolve) => {
    const dialog = getElement("token-dialog");
    getElement("token-message").textContent = message;
    dialog.onclose = () => {
      const token = getElement("token").value.replace(/[^!-~]/g, "");
      if (token) sessionStorage.setItem(TOKEN_KEY, token);
      getElement("token-form").reset();
      pendingPrompt = null;
      resolve();
    };
    dialog.showModal();
  });
  return pendingPrompt;
}

/** Sends a request, and repeats it with a new token for as long as the token is refused. A missing role other than read fails only that request. */
async function sendRequest(path, options) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN_KEY);
    getElement("token-link").hidden = !token;
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch(path, { ...options, headers, signal: AbortSignal.timeout(TIMEOUTS_MS[options?.method ?? "GET"]) }).catch((cause) => {
      throw new Error(`The node at ${location.host} does not answer. Open another node's URL.`, { cause });
    });
    if (response.status !== 401 && !(response.status === 403 && token && !options)) return response;
    if (token === sessionStorage.getItem(TOKEN_KEY)) {
      await promptForToken(token ? "That token was refused. Enter one with the read role." : "Enter a token with the read role.");
    }
  }
}

export async function fetchText(path) {
  const response = await sendRequest(path);
  if (!response.ok) throw new Error((await response.json()).error);
  return response.text();
}

export const fetchJson = async (path) => JSON.parse(await fetchText(path));

/** Returns the answer whatever its status. A feature's double keeps its form, such as 1000.0. An integer above 2^53 keeps its digits, or is marked if the browser cannot keep them. */
export async function postJson(path, body) {
  const response = await sendRequest(path, { method: "POST", body: JSON.stringify(body) });
  return JSON.parse(await response.text(), (name, value, context) => {
    const isReformatted = typeof value === "number" && context && context.source !== String(value);
    if (isReformatted && !STATISTIC_NAMES.has(name)) return JSON.rawJSON(context.source);
    if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
    return JSON.rawJSON?.(context.source) ?? `${value} (rounded by this browser)`;
  });
}

getElement("token-link").addEventListener("click", (event) => {
  event.preventDefault();
  promptForToken("Enter another token. A comparison and the busiest keys need the export role. Escape keeps the current one.");
});
