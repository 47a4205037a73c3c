// Calls the API of the server that served the page, and asks for a token when that server requires one.
import { createElement, showDialog } from "./dom.js";

const TOKEN_STORAGE_KEY = "stitchgraph-token";

/** Longer than the server's own timeout of 5 s, so it expires only if the server hangs. */
const RESPONSE_TIMEOUT_MILLIS = 10_000;

/** An error response. code is that of the API, such as "UNAVAILABLE". */
export class ApiError extends Error {
  constructor({ code, message }) {
    super(`${code}: ${message}`);
    this.code = code;
  }
}

/** The user declined to enter a token. */
export class AccessError extends ApiError {}

let openTokenPrompt = null;

/**
 * Sends a GET, or a POST if options has a body. Resolves to the response's JSON, or rejects with the server's message.
 * An entered token replaces the stored one only after the server has accepted it.
 */
export async function callApi(path, parameters = {}, options = {}) {
  let enteredToken = null;
  for (;;) {
    const token = enteredToken ?? sessionStorage.getItem(TOKEN_STORAGE_KEY);
    const { status, result } = await sendRequest(path, parameters, options, token);
    if (status !== 401 && (status !== 403 || !token)) {
      if (enteredToken) sessionStorage.setItem(TOKEN_STORAGE_KEY, enteredToken);
      if (status >= 300) throw new ApiError(result.error);
      return result;
    }
    openTokenPrompt ??= promptForToken(token ? `Refused: ${result.error.message}.` : "This cluster requires a token.");
    enteredToken = await openTokenPrompt;
    if (enteredToken === null) throw new AccessError(result.error);
  }
}

/** Reads up to limit items of a listing. A page can be shorter than its limit, so this follows cursors. */
export async function listItems(path, field, start, limit, signal) {
  let page = await callApi(path, { ...start, limit }, { signal });
  let items = page[field];
  while (items.length < limit && page.nextCursor !== null) {
    page = await callApi(path, { cursor: page.nextCursor, limit: limit - items.length }, { signal });
    items = items.concat(page[field]);
  }
  return { items, nextCursor: page.nextCursor };
}

/** Resolves to the subset of keys that is banned at version. */
export async function findBannedKeys(keys, version, signal) {
  if (keys.length === 0) return new Set();
  const { components } = await callApi("components", { version }, { body: { nodes: keys }, signal });
  return new Set(components.filter((node) => node.banned).map((node) => node.node));
}

async function sendRequest(path, parameters, { body, signal, timeoutMillis = RESPONSE_TIMEOUT_MILLIS }, token) {
  const response = await fetch(`../v1/${path}?${new URLSearchParams(parameters)}`, {
    method: body ? "POST" : "GET",
    headers: {
      ...(body && { "Content-Type": "application/json" }),
      ...(token && { Authorization: `Bearer ${token}` }),
    },
    body: JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.any([AbortSignal.timeout(timeoutMillis), ...(signal ? [signal] : [])]),
  }).catch(() => {
    throw new Error("The server did not answer.");
  });
  const result = await response.json().catch(() => null);
  if (result === null || (!response.ok && !result.error?.code)) {
    throw new Error(`The response with HTTP status ${response.status} is not a complete answer of the API.`);
  }
  return { status: response.status, result };
}

/** Resolves to the token, or to null if the user cancels. */
async function promptForToken(reason) {
  const input = createElement("input", {
    id: "token",
    type: "password",
    required: true,
    pattern: "\\s*[!-~]+\\s*",
    autocomplete: "off",
    ariaLabel: "Token",
  });
  const explanation = createElement("p", {}, `${reason} The token stays in this tab until you close it.`);
  const isConfirmed = await showDialog("Enter a token", [explanation, input], "Continue");
  openTokenPrompt = null;
  return isConfirmed ? input.value.trim() : null;
}
