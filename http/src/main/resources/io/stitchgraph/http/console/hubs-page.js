// The hubs page: the nodes with the most edges, and those that gain edges fastest.
import { isActionPending } from "./action-result.js";
import { callApi } from "./api.js";
import { createElement, createFailureNotice, getElement, renderTable } from "./dom.js";
import { removeNode } from "./removal-action.js";

const HUB_COUNT = 20;

function createNodeLink({ node }) {
  return createElement("a", { className: "key", href: `./?${new URLSearchParams({ node })}` }, node);
}

function createRemoveButton({ node }) {
  const onclick = async () => {
    if (!isActionPending() && (await removeNode(node))) showHubs();
  };
  return createElement("button", { className: "danger", ariaLabel: `Remove ${node}`, onclick }, "Remove…");
}

async function showRanking(id, parameters, countColumns) {
  const status = getElement(`${id}-status`);
  getElement(id).replaceChildren();
  status.replaceChildren("Loading…");
  try {
    const { hubs, version } = await callApi("hubs", { limit: HUB_COUNT, ...parameters });
    status.replaceChildren(hubs.length === 0 ? "None." : `At version ${version}.`);
    if (hubs.length > 0) renderTable(id, hubs, { Node: createNodeLink, ...countColumns, "": createRemoveButton });
  } catch (error) {
    status.replaceChildren(createFailureNotice(error.message, showHubs));
  }
}

async function showHubs() {
  await showRanking("largest", {}, { Edges: (hub) => hub.degree });
  await showRanking("growing", { order: "growth" }, { Added: (hub) => hub.addedEdgeCount, Edges: (hub) => hub.degree });
}

getElement("refresh").onclick = showHubs;
showHubs();
