// Searches for the nearest ban, and explains the result in words.
import { callApi } from "./api.js";
import { createBanNote } from "./ban-history.js";
import { createBadge, createElement, createFailureNotice, formatCount, getElement } from "./dom.js";

export const NO_PATH = { found: false, nodes: [], edges: [] };

/** Resolves to the path, or to NO_PATH if the search failed. */
export async function showPath(view, onSelect, onRetry) {
  const { component, limits, signal } = view;
  if (!component.exists) {
    renderPanel(
      "neutral",
      `No such node at version ${component.version}`,
      createText("No edge or ban names this key."),
    );
    return NO_PATH;
  }
  if (component.bannedCount === 0) {
    renderPanel("good", "No ban in the component", createText("Nothing that is linked to this node is banned."));
    return NO_PATH;
  }
  renderPanel("neutral", "Searching…", createText("Searching for the nearest ban…"));
  try {
    const path = await searchBan(component, limits, signal);
    signal.throwIfAborted();
    if (path.found) {
      const verdict = path.hops === 0 ? "Banned" : `Ban ${formatCount(path.hops, "hop")} away`;
      renderPanel("bad", verdict, createSteps(path, onSelect));
    } else {
      renderPanel(
        "good",
        `No ban within ${formatCount(limits.maxHops, "hop")}`,
        createText(explainAbsence(view, path)),
      );
    }
    return path;
  } catch (error) {
    if (signal.aborted) return NO_PATH;
    const advice = error.code === "LIMIT_EXCEEDED" ? " Lower the hop limit or the hub limit." : "";
    const message = `The search failed, so a ban may be near.${advice} ${error.message}`;
    renderPanel("warning", "Distance to a ban unknown", createFailureNotice(message, onRetry));
    return NO_PATH;
  }
}

export function searchBan({ node, version }, limits, signal) {
  const body = { nodes: [node], maxHops: limits.maxHops, maxDegree: limits.maxDegree ?? undefined };
  return callApi("paths", { version }, { body, signal });
}

function renderPanel(severity, verdict, content) {
  getElement("verdict").replaceChildren(createBadge(severity, verdict));
  getElement("path").replaceChildren(content);
}

function createText(text) {
  return createElement("p", {}, text);
}

function createSteps({ nodes, edges, reason, reference }, onSelect) {
  const createKey = (key) => createElement("button", { className: "key", onclick: () => onSelect(key) }, key);
  const steps = edges.map(({ source, target, type }) => [
    createKey(source),
    ` ${type === "link" ? "is linked to" : type.replaceAll("_", " ")} `,
    createKey(target),
  ]);
  const note = createBanNote({ reason, reference });
  steps.push([createKey(nodes.at(-1)), " is ", createElement("strong", {}, "banned"), ...note]);
  return createElement("ol", {}, ...steps.map((step) => createElement("li", {}, ...step)));
}

function explainAbsence({ component, limits }, { skippedHubCount }) {
  const bans = `The component has ${formatCount(component.bannedCount, "banned node")}, but every path to one`;
  const distance = `is longer than ${formatCount(limits.maxHops, "hop")}`;
  if (skippedHubCount === 0) return `${bans} ${distance}.`;
  return (
    `${bans} ${distance} or passes a hub: a node with more than ${formatCount(limits.maxDegree, "edge")}. ` +
    `The search stopped at ${formatCount(skippedHubCount, "hub")}.`
  );
}
