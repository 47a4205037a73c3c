// The selected node: its degree, and the actions on it.
import { isActionPending } from "./action-result.js";
import { callApi } from "./api.js";
import { showBanHistory } from "./ban-history.js";
import { createBadge, createElement, formatCount, formatDegree, getElement } from "./dom.js";
import { EXPANSION_SIZE } from "./neighborhood.js";
import { formatNodeLink, readState } from "./page-state.js";

const COUNTING_PAGE_SIZE = 10_000;

/** Ends the requests for the previously rendered node. */
let selectionController = new AbortController();

/**
 * node has at least key and isBanned, and its edges if they could be read. A node without a depth is not drawn.
 * actions is { revealNeighbors, toggleBan, removeNode }.
 */
export function renderSelection(view, node, actions) {
  selectionController.abort();
  selectionController = new AbortController();
  const { component, isPast } = view;
  const { key, exists = true, isBanned, isHub, edges, depth, hiddenCount, revealedCount } = node;
  Object.assign(getElement("selected-key"), { textContent: key, href: formatNodeLink(key, readState().version) });
  const degree = createElement("span", { id: "degree" }, exists ? (edges ? formatDegree(node) : "") : "no such node");
  getElement("selected-facts").replaceChildren(
    degree,
    isHub ? createBadge("warning", "hub") : "",
    isBanned ? createBadge("bad", "banned") : "",
  );
  const signal = AbortSignal.any([view.signal, selectionController.signal]);
  showBanHistory(key, component.version, signal);
  Object.assign(getElement("expand"), {
    hidden: !(hiddenCount > 0),
    textContent: `Show ${formatCount(Math.min(hiddenCount ?? 0, EXPANSION_SIZE), "neighbor")}`,
    onclick: () => actions.revealNeighbors(node),
  });
  Object.assign(getElement("collapse"), {
    hidden: !(revealedCount > 0 && depth > 0 && node.neighborKeys.length > 1),
    onclick: () => actions.revealNeighbors(node, 0),
  });
  Object.assign(getElement("count"), {
    hidden: !edges || node.isComplete,
    onclick: () => countEdges(key, component.version, degree, signal),
  });
  const changeProperties = {
    disabled: isPast || isActionPending(),
    title: isPast ? "Go to the latest version to change the graph" : "",
  };
  Object.assign(getElement("ban"), changeProperties, {
    textContent: isBanned ? "Unban" : "Ban",
    className: isBanned ? "" : "danger",
    onclick: () => actions.toggleBan({ key, isBanned, exists }),
  });
  Object.assign(getElement("remove"), changeProperties, { hidden: !isHub, onclick: () => actions.removeNode(key) });
}

async function countEdges(key, version, output, signal) {
  getElement("count").hidden = true;
  let edgeCount = 0;
  try {
    for (let start = { node: key, version }; start.cursor !== null;) {
      const { edges, nextCursor } = await callApi("neighbors", { ...start, limit: COUNTING_PAGE_SIZE }, { signal });
      edgeCount += edges.length;
      output.textContent = `${formatCount(edgeCount, "edge")}${nextCursor === null ? "" : " so far…"}`;
      start = { cursor: nextCursor };
    }
  } catch (error) {
    output.textContent = `The count failed. ${error.message}`;
  }
}
