// Calls the API of the server that served the page, and asks for a token when that server requires one.
import { createElement, showDialog } from "./dom.js";

const TOKEN_STORAGE_KEY = "stitchgraph-token";

/** Longer than the server's own timeout of 5 s, so it expires only if the server hangs. */
const RESPONSE_TIMEOUT_MILLIS = 10_000;

/** The user declined to enter a token. */
export class AccessError extends Error {}

let openTokenPrompt = null;

/** Sends a GET, or a POST if body is given. Resolves to the response's JSON, or rejects with the server's message. */
export async function callApi(path, parameters = {}, body = undefined, timeoutMillis = RESPONSE_TIMEOUT_MILLIS) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(`../v1/${path}?${new URLSearchParams(parameters)}`, {
    method: body ? "POST" : "GET",
    headers: {
      ...(body && { "Content-Type": "application/json" }),
      ...(token && { Authorization: `Bearer ${token}` }),
    },
    body: JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMillis),
  }).catch(() => {
    throw new Error("The server did not answer.");
  });
  const result = await response.json().catch(() => {
    throw new Error(`The response with HTTP status ${response.status} is not complete JSON.`);
  });
  if (response.ok) return result;
  if (response.status === 401 || (response.status === 403 && token)) {
    openTokenPrompt ??= promptForToken(token ? `Refused: ${result.error.message}.` : "This cluster requires a token.");
    if (await openTokenPrompt) return callApi(path, parameters, body, timeoutMillis);
    throw new AccessError(`${result.error.code}: ${result.error.message}`);
  }
  throw new Error(`${result.error.code}: ${result.error.message}`);
}

/** Reads up to limit items of a listing. A page can be shorter than its limit, so this follows cursors. */
export async function listItems(path, field, start, limit) {
  let page = await callApi(path, { ...start, limit });
  const items = page[field];
  while (items.length < limit && page.nextCursor !== null) {
    page = await callApi(path, { cursor: page.nextCursor, limit: limit - items.length });
    items.push(...page[field]);
  }
  return { items, nextCursor: page.nextCursor };
}

/** Resolves to the subset of keys that is banned at version. */
export async function findBannedKeys(keys, version) {
  if (keys.length === 0) return new Set();
  const { components } = await callApi("components", { version }, { nodes: keys });
  return new Set(components.filter((node) => node.banned).map((node) => node.node));
}

/** Bans or unbans key, unless an opposite request takes effect after basedOnVersion. Resolves to the response. */
export function changeBan(key, banned, basedOnVersion) {
  return callApi("bans", {}, { nodes: [key], banned, basedOnVersion });
}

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
  if (isConfirmed) sessionStorage.setItem(TOKEN_STORAGE_KEY, input.value.trim());
  openTokenPrompt = null;
  return isConfirmed;
}
