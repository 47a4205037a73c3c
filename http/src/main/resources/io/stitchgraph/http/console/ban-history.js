// The bans and unbans of the selected node, with their reasons.
import { listItems } from "./api.js";
import { createElement, getElement } from "./dom.js";

const MAX_CHANGE_COUNT = 10_000;
const SHOWN_CHANGE_COUNT = 10;

export function formatBanNote({ reason, reference }) {
  return [reason, reference && `(${reference})`].filter(Boolean).join(" ");
}

/** Shows the last changes of key up to version, newest first. It never rejects. */
export async function showBanHistory(key, version, signal) {
  const list = getElement("ban-history");
  list.replaceChildren();
  try {
    const { items, nextCursor } = await listItems("bans", "changes", { node: key, version }, MAX_CHANGE_COUNT, signal);
    signal.throwIfAborted();
    const lines = items.slice(-SHOWN_CHANGE_COUNT).reverse().map(formatChange);
    if (nextCursor !== null) lines.unshift("There are later changes, which the command “bans” lists.");
    if (items.length > SHOWN_CHANGE_COUNT) lines.push("There are earlier changes, which the command “bans” lists.");
    list.replaceChildren(...lines.map((line) => createElement("li", {}, line)));
  } catch (error) {
    if (!signal.aborted) list.append(createElement("li", {}, `The ban history is unknown. ${error.message}`));
  }
}

function formatChange({ time, banned, tokenName, ...note }) {
  const text = formatBanNote(note);
  return `${banned ? "Banned" : "Unbanned"} at ${time}${tokenName ? ` by ${tokenName}` : ""}${text && `: ${text}`}`;
}
