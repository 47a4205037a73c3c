// The bans and unbans of the selected node, with their reasons.
import { listItems } from "./api.js";
import { createElement, getElement } from "./dom.js";

const MAX_CHANGE_COUNT = 10_000;
const SHOWN_CHANGE_COUNT = 10;

/** The separators and the bidirectional embeddings, overrides and isolates, which can end the isolation of a bdi. */
const LAYOUT_CONTROLS = /[\u2028-\u202e\u2066-\u2069]/g;

/** Returns the DOM children for ": reason (reference)", without the absent parts. */
export function createBanNote({ reason, reference }) {
  return [
    reason || reference ? ":" : "",
    ...(reason ? [" ", createIsolatedText(reason)] : []),
    ...(reference ? [" (", createIsolatedText(reference), ")"] : []),
  ];
}

/** The direction of text does not affect its siblings. A layout control is shown as its code point. */
function createIsolatedText(text) {
  const formatCodePoint = (control) => `<U+${control.codePointAt(0).toString(16).toUpperCase()}>`;
  return createElement("bdi", {}, text.replace(LAYOUT_CONTROLS, formatCodePoint));
}

/** Shows the last changes of key up to version, newest first. It never rejects. */
export async function showBanHistory(key, version, signal) {
  const list = getElement("ban-history");
  list.replaceChildren();
  try {
    const { items, nextCursor } = await listItems("bans", "changes", { node: key, version }, MAX_CHANGE_COUNT, signal);
    signal.throwIfAborted();
    const lines = items.slice(-SHOWN_CHANGE_COUNT).reverse().map(createChangeLine);
    if (nextCursor !== null) lines.unshift("There are later changes, which the command “bans” lists.");
    if (items.length > SHOWN_CHANGE_COUNT) lines.push("There are earlier changes, which the command “bans” lists.");
    list.replaceChildren(...lines.map((line) => createElement("li", {}, line)));
  } catch (error) {
    if (!signal.aborted) list.append(createElement("li", {}, `The ban history is unknown. ${error.message}`));
  }
}

function createChangeLine({ time, banned, tokenName, importedBy, ...note }) {
  const summary = `${banned ? "Banned" : "Unbanned"} at ${time}${tokenName ? ` by ${tokenName}` : ""}`;
  const origin = importedBy ? ` (imported by ${importedBy})` : "";
  return createElement("span", {}, summary + origin, ...createBanNote(note));
}
