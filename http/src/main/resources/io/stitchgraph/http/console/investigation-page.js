// The investigation page. Everything that it shows is read at one version. Each part loads and fails by itself.
import { callApi } from "./api.js";
import { confirmBanChange, submitBanChange } from "./ban-action.js";
import { createFailureNotice, formatNumber, getElement, renderStatistics, setNotice } from "./dom.js";
import { drawGraph, highlightNode } from "./drawing.js";
import { resolveComponent, resolveKey } from "./key-resolver.js";
import { showMembers } from "./member-list.js";
import { EXPANSION_SIZE, Neighborhood } from "./neighborhood.js";
import {
  formatLink,
  formatNodeLink,
  pushLink,
  readExpansions,
  readState,
  recordExpansion,
  updateState,
} from "./page-state.js";
import { showPath } from "./path-panel.js";
import { removeNode } from "./removal-action.js";
import { renderSelection } from "./selection-panel.js";
import { findEarlierStep, findLaterStep } from "./timeline.js";

/** What is shown, or null: { component, isPast, limits, signal }, and once it is drawn, path and neighborhood. */
let view = null;

/** Ends the requests of the previous location, and discards their results. */
let locationController = new AbortController();

let runningTaskCount = 0;

/** Runs task with the progress bar on. If it fails while its location is shown, handleFailure gets the message. */
async function runTask(task, handleFailure = (message) => setNotice("error", message)) {
  const { signal } = locationController;
  document.body.ariaBusy = String(++runningTaskCount > 0);
  try {
    await task(signal);
  } catch (error) {
    if (!signal.aborted) handleFailure(error.message);
  } finally {
    document.body.ariaBusy = String(--runningTaskCount > 0);
  }
}

/** isTyped is true for a key from the search field. */
function navigateTo(link, isTyped = false) {
  pushLink(link);
  showLocation(isTyped);
}

function showLocation(isTyped = false) {
  locationController.abort();
  locationController = new AbortController();
  view = null;
  const state = readState();
  const hasSubject = state.node !== undefined || state.component !== undefined;
  setNotice("error", "");
  setNotice("step-notice", "");
  getElement("welcome").hidden = hasSubject;
  renderControls(state);
  // The previous result must never appear to be the answer for another key or version.
  for (const id of ["result", "other-key-notice", "past-notice", "permalink"]) getElement(id).hidden = true;
  getElement("verdict").replaceChildren();
  document.title = "Stitchgraph";
  if (hasSubject) {
    runTask((signal) => loadView(state, isTyped, signal));
  } else {
    getElement("search-key").focus();
  }
}

function renderControls({ node, version, maxHops, maxDegree }) {
  getElement("controls").hidden = node === undefined;
  getElement("node-key").textContent = node ?? "";
  getElement("search-key").value = node ?? "";
  getElement("version").value = version ?? "";
  getElement("max-hops").value = maxHops;
  getElement("max-degree").value = maxDegree;
}

async function loadView(state, isTyped, signal) {
  const { key, otherKey } = await (state.node === undefined
    ? resolveComponent(state.component)
    : resolveKey(state.node, isTyped));
  signal.throwIfAborted();
  updateState({ node: key, component: undefined });
  renderControls(readState());
  const limits = parseLimits(state);
  const readComponent = (parameters) => callApi("component", { node: key, ...parameters }, { signal });
  const pinned = state.version === undefined ? {} : { version: await resolveVersion(state.version, signal) };
  signal.throwIfAborted();
  updateState(pinned);
  const component = await readComponent(pinned);
  // A pinned read works while the root has no majority, so it must not depend on a fresh one.
  const latestVersion = state.version === undefined ? component.version : await readKnownVersion(signal);
  signal.throwIfAborted();
  view = { component, isPast: component.version < latestVersion, limits, signal };
  renderSummary(latestVersion, otherKey);
  getElement("selection").hidden = true;
  await Promise.all([showMembers(view, selectNode), showGraph(view)]);
}

/** text is a version, a time with an offset, or a date, which stands for its start in UTC. */
async function resolveVersion(text, signal) {
  if (!/^\d{4}-/.test(text)) return text;
  const time = text.includes(":") ? text : `${text}T00:00:00Z`;
  return (await callApi("version", { time }, { signal })).version;
}

async function readKnownVersion(signal) {
  return (await callApi("status", {}, { signal })).version;
}

function parseLimits({ maxHops, maxDegree }) {
  const isValid = /^\d+$/.test(maxHops) && /^\d*$/.test(maxDegree) && getElement("limits").checkValidity();
  if (!isValid) throw new Error(`The limits maxHops=${maxHops} and maxDegree=${maxDegree} are not both in range.`);
  return { maxHops: Number(maxHops), maxDegree: maxDegree === "" ? null : Number(maxDegree) };
}

function renderSummary(latestVersion, otherKey) {
  const { component, isPast } = view;
  document.title = `${component.node} · Stitchgraph`;
  getElement("result").hidden = false;
  getElement("version").value = component.version;
  Object.assign(getElement("permalink"), { hidden: false, href: formatNodeLink(component.node, component.version) });
  setNotice(
    "past-notice",
    isPast ? `This is the graph as of version ${component.version}. The latest version is ${latestVersion}.` : "",
  );
  getElement("other-key-notice").hidden = otherKey === undefined;
  Object.assign(getElement("other-key"), { textContent: `“${otherKey}”`, href: formatNodeLink(otherKey) });
  renderStatistics("summary", {
    Nodes: formatNumber(component.size),
    Banned: formatNumber(component.bannedCount),
    Id: component.componentId ?? "none",
  });
}

async function showGraph(shownView) {
  const { component, limits, signal } = shownView;
  const retry = () => runTask(() => showGraph(shownView));
  shownView.neighborhood = undefined;
  showDrawingMessage(component.exists ? "Loading…" : "There is nothing to draw.");
  const path = await showPath(shownView, selectNode, retry);
  try {
    if (component.exists) {
      const neighborhood = new Neighborhood({
        rootKey: component.node,
        version: component.version,
        ...limits,
        path,
        signal,
      });
      await neighborhood.loadInitialNodes(readExpansions());
      signal.throwIfAborted();
      Object.assign(shownView, { path, neighborhood });
      showDrawingMessage(null);
      redrawGraph();
    }
  } catch (error) {
    signal.throwIfAborted();
    showDrawingMessage(createFailureNotice(`The edges could not be read. ${error.message}`, retry));
  }
  signal.throwIfAborted();
  await selectNode(readState().selected ?? component.node);
}

/** Shows content instead of the drawing, or the drawing if it is null. */
function showDrawingMessage(content) {
  getElement("drawing-message").replaceChildren(content ?? "");
  getElement("drawing-message").hidden = content === null;
  getElement("drawing-area").hidden = content !== null;
}

function redrawGraph(anchorKey) {
  const nodes = view.neighborhood.listDrawnNodes();
  const edges = view.neighborhood.listDrawnEdges(nodes);
  drawGraph({ nodes, edges, pathKeys: view.path.nodes, anchorKey, onActivate: activateNode });
}

/** A click on a hub only selects it, because its neighbors are mostly strangers. */
function activateNode(node) {
  selectNode(node.key);
  if (!node.isHub && node.hiddenCount > 0) revealNeighbors(node);
}

function selectNode(key) {
  const { component, neighborhood } = view;
  updateState({ selected: key === component.node ? undefined : key });
  highlightNode(key);
  const drawnNode = neighborhood?.listDrawnNodes().find((node) => node.key === key);
  // The previous node's buttons must not be usable while this one loads.
  getElement("selection").hidden = !drawnNode;
  return runTask(async (signal) => {
    const node = drawnNode ?? (await readUndrawnNode(key, view));
    if (signal.aborted || key !== (readState().selected ?? component.node)) return;
    renderSelection(view, node, { revealNeighbors, toggleBan, removeNode: removeHub });
    getElement("selection").hidden = false;
  });
}

async function readUndrawnNode(key, { component, neighborhood, signal }) {
  const { exists, banned } = await callApi("component", { node: key, version: component.version }, { signal });
  return { ...(await neighborhood?.readNodes([key]))?.[0], key, exists, isBanned: banned };
}

/** By default, reveals EXPANSION_SIZE further neighbors. */
function revealNeighbors(
  { key, neighborKeys, hiddenCount },
  count = neighborKeys.length - hiddenCount + EXPANSION_SIZE,
) {
  runTask(async (signal) => {
    await view.neighborhood.revealNeighbors(key, count);
    signal.throwIfAborted();
    setNotice("error", "");
    recordExpansion(key, count);
    redrawGraph(key);
    await selectNode(readState().selected ?? view.component.node);
  });
}

async function toggleBan(node) {
  const shownVersion = view.component.version;
  const note = await confirmBanChange(node);
  if (note !== null) await runChange(submitBanChange(node, shownVersion, note));
}

function removeHub(key) {
  return runChange(removeNode(key));
}

/** change resolves to true if the graph may have changed. The page then shows the latest version, with the same state. */
async function runChange(change) {
  const startView = view;
  const renderButtons = () => view && selectNode(readState().selected ?? view.component.node);
  renderButtons();
  if (!(await change)) {
    renderButtons();
  } else {
    // A node that was opened meanwhile may be affected too.
    navigateTo(formatLink(view === startView ? { version: undefined } : {}));
  }
}

/** Shows the version that findStep resolves to. The notice of a past version stays if there is none. */
function stepToChange(findStep, direction) {
  if (view === null) return;
  const shownView = view;
  runTask(async (signal) => {
    const version = await findStep(shownView);
    signal.throwIfAborted();
    if (version === undefined) {
      setNotice("step-notice", `Found no ${direction} change of the drawn nodes or of the verdict.`);
    } else {
      navigateTo(formatLink({ version }));
    }
  });
}

function handleSubmit(id, handler) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    handler();
  };
}

handleSubmit("search", () => navigateTo(formatNodeLink(getElement("search-key").value), true));
handleSubmit("version-form", () => navigateTo(formatLink({ version: getElement("version").value.trim() })));
handleSubmit("limits", () =>
  navigateTo(formatLink({ maxHops: getElement("max-hops").value, maxDegree: getElement("max-degree").value })),
);
getElement("earlier").onclick = () => stepToChange(findEarlierStep, "earlier");
getElement("later").onclick = () => stepToChange(findLaterStep, "later");
getElement("latest").onclick = () => navigateTo(formatLink({ version: undefined }));
window.onpopstate = () => showLocation();
// The browser's back/forward cache would show an answer from before a ban.
window.onpageshow = (event) => event.persisted && showLocation();
showLocation();
