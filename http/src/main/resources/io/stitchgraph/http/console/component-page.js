// The component page. The URL (?node=KEY&version=V) is its state, and everything shown is read at one version.
import { callApi, findBannedKeys, listItems } from "./api.js";
import { confirmBanChange, isBanPending, submitBanChange } from "./ban-action.js";
import {
  createBadge,
  createElement,
  formatCount,
  formatNumber,
  getElement,
  renderStatistics,
  setNotice,
} from "./dom.js";
import { createTypeMarker, drawGraph, highlightNode } from "./drawing.js";

const MAX_DRAWN_EDGE_COUNT = 500;
const MEMBER_PAGE_SIZE = 50;
const SURROUNDING_WHITESPACE = /^[\s\p{Cf}]+|[\s\p{Cf}]+$/gu;

/** What is shown: { component, latest, isPinned, isPast, selection, memberPage }, or null. */
let view = null;

/** Identifies the newest user action. The results of an older action are discarded. */
let newestActionId = 0;

/** Runs load, and then the render function that it resolves to, if any. A failure shows its message. */
async function runAction(load) {
  const actionId = ++newestActionId;
  document.body.ariaBusy = "true";
  try {
    const render = await load();
    if (actionId !== newestActionId) return;
    setNotice("error", "");
    render?.();
  } catch (error) {
    if (actionId === newestActionId) setNotice("error", error.message);
  } finally {
    if (actionId === newestActionId) {
      document.body.ariaBusy = "false";
      // The checkbox describes the listed members, also after its own request has failed or was superseded.
      if (view?.memberPage) getElement("banned-only").checked = view.memberPage.isBannedOnly;
    }
  }
}

function formatLink(key, version) {
  return `?${new URLSearchParams(version === undefined ? { node: key } : { node: key, version })}`;
}

/** isTyped is true for a key from the search field. */
function navigateTo(key, version, isTyped = false) {
  const link = formatLink(key, version);
  if (link !== location.search) history.pushState(null, "", link);
  showLocation(isTyped);
}

function showLocation(isTyped = false) {
  const parameters = new URLSearchParams(location.search);
  const key = parameters.get("node");
  getElement("search-key").value = key ?? "";
  getElement("welcome").hidden = key !== null;
  // The previous result must never appear to be the answer for another key or version.
  getElement("component").hidden = true;
  document.title = "Stitchgraph";
  if (key === null) getElement("search-key").focus();
  runAction(() => (key === null ? null : loadComponent(key, parameters.get("version"), isTyped)));
}

/**
 * Resolves to { key, otherKey }. Surrounding whitespace is usually left from pasting, but a stored key may have it too.
 * If both spellings exist, a typed key means the trimmed one, a link means the exact one, and otherKey is the other.
 */
async function resolveKey(givenKey, isTyped) {
  const trimmedKey = givenKey.replace(SURROUNDING_WHITESPACE, "");
  if (trimmedKey === givenKey) return { key: givenKey };
  const [isGivenStored, isTrimmedStored] = await Promise.all([isStored(givenKey), isStored(trimmedKey)]);
  if (!isGivenStored) return { key: trimmedKey };
  if (!isTrimmedStored) return { key: givenKey };
  return isTyped ? { key: trimmedKey, otherKey: givenKey } : { key: givenKey, otherKey: trimmedKey };
}

async function isStored(key) {
  try {
    return (await callApi("component", { node: key })).exists;
  } catch (error) {
    if (error.message.startsWith("INVALID_ARGUMENT")) return false;
    throw error;
  }
}

async function loadComponent(givenKey, pinnedVersion, isTyped) {
  const { key, otherKey } = await resolveKey(givenKey, isTyped);
  const latest = await callApi("component", { node: key });
  const isPinned = pinnedVersion !== null;
  const component = isPinned ? await callApi("component", { node: key, version: pinnedVersion }) : latest;
  const [subgraph, memberPage] = await Promise.all([
    listItems("subgraph", "edges", { node: key, version: component.version }, MAX_DRAWN_EDGE_COUNT),
    loadFirstMemberPage(component),
  ]);
  const keys = component.exists
    ? [...new Set([key, ...subgraph.items.flatMap((edge) => [edge.source, edge.target])])]
    : [];
  const bannedKeys = await findBannedKeys(keys, component.version);
  return () => {
    view = { component, latest, isPinned, isPast: component.version < latest.version };
    getElement("component").hidden = false;
    if (key !== givenKey) {
      history.replaceState(null, "", formatLink(key, pinnedVersion ?? undefined));
      getElement("search-key").value = key;
    }
    renderSummary();
    renderOtherKey(otherKey);
    renderPartialNotice(subgraph, keys.length);
    renderMemberPage(memberPage);
    drawGraph({
      keys,
      edges: subgraph.items,
      bannedKeys,
      focusKey: key,
      onSelect: (selectedKey) => selectNode(selectedKey, bannedKeys.has(selectedKey)),
    });
    selectNode(key, component.banned);
  };
}

function renderSummary() {
  const { component, latest, isPast } = view;
  document.title = `${component.node} · Stitchgraph`;
  getElement("node-key").textContent = component.node;
  getElement("verdict").replaceChildren(createVerdict(component));
  getElement("version").value = component.version;
  getElement("earlier").disabled = !component.exists;
  getElement("later").disabled = !isPast;
  setNotice(
    "past-notice",
    isPast ? `This is the graph as of version ${component.version}. The latest version is ${latest.version}.` : "",
  );
  renderStatistics("summary", {
    Size: formatNumber(component.size),
    Banned: formatNumber(component.bannedCount),
    Version: String(component.version),
    Component: component.componentId ?? "none",
  });
}

function renderOtherKey(otherKey) {
  getElement("other-key-notice").hidden = otherKey === undefined;
  Object.assign(getElement("other-key"), { textContent: `“${otherKey}”`, href: formatLink(otherKey) });
}

function createVerdict({ exists, bannedCount, version }) {
  if (!exists) return createBadge("neutral", `No such node at version ${version}`);
  return bannedCount > 0
    ? createBadge("bad", formatCount(bannedCount, "banned member"))
    : createBadge("good", "No banned members");
}

function renderPartialNotice(subgraph, drawnNodeCount) {
  setNotice(
    "partial-notice",
    subgraph.nextCursor === null
      ? ""
      : `Partial drawing: only the first ${formatCount(subgraph.items.length, "edge")}, with ${formatNumber(drawnNodeCount)} of ` +
          `${formatCount(view.component.size, "node")}. These are not the edges nearest to this node, and parts that look separate are ` +
          "connected. The summary and the member list cover the whole component.",
  );
}

function loadFirstMemberPage({ node, version }) {
  return loadMemberPage({ node, version, bannedOnly: getElement("banned-only").checked }, version, null);
}

/** A page links to the previous one, because cursors only lead forward. */
async function loadMemberPage(start, version, previous) {
  const { items, nextCursor } = await listItems("members", "members", start, MEMBER_PAGE_SIZE);
  const offset = previous ? previous.offset + previous.keys.length : 0;
  const isBannedOnly = previous ? previous.isBannedOnly : start.bannedOnly;
  return { keys: items, bannedKeys: await findBannedKeys(items, version), nextCursor, offset, isBannedOnly, previous };
}

function renderMemberPage(page) {
  view.memberPage = page;
  const { keys, bannedKeys, offset, isBannedOnly } = page;
  const totalCount = isBannedOnly ? view.component.bannedCount : view.component.size;
  const rows = keys.map((key) =>
    createElement(
      "li",
      {},
      createElement(
        "button",
        { onclick: () => selectNode(key, bannedKeys.has(key)) },
        createTypeMarker(key),
        createElement("span", { className: "key" }, key),
        bannedKeys.has(key) ? createBadge("bad", "banned") : "",
      ),
    ),
  );
  getElement("members").replaceChildren(...rows);
  getElement("members").scrollTop = 0;
  getElement("member-range").textContent =
    keys.length === 0
      ? "None"
      : `${formatNumber(offset + 1)}–${formatNumber(offset + keys.length)} of ${formatNumber(totalCount)}`;
  getElement("previous-page").disabled = page.previous === null;
  getElement("next-page").disabled = page.nextCursor === null || offset + keys.length >= totalCount;
}

function showMemberPage(load) {
  runAction(async () => {
    const page = await load();
    return () => renderMemberPage(page);
  });
}

function selectNode(key, isBanned) {
  view.selection = { key, isBanned, exists: view.component.exists };
  highlightNode(key);
  Object.assign(getElement("selected-key"), {
    textContent: key,
    href: formatLink(key, view.isPinned ? view.component.version : undefined),
  });
  renderBanButton();
}

function renderBanButton() {
  const { isBanned } = view.selection;
  Object.assign(getElement("ban"), {
    textContent: isBanned ? "Unban" : "Ban",
    className: isBanned ? "" : "danger",
    disabled: view.isPast || isBanPending(),
    title: view.isPast ? "Go to the latest version to change a ban" : "",
  });
}

async function toggleBan() {
  const { selection, component } = view;
  const link = location.search;
  if (!(await confirmBanChange(selection))) return;
  const submission = submitBanChange(selection, component.version);
  renderBanButton();
  const isConfirmed = await submission;
  renderBanButton();
  if (!isConfirmed) return;
  // A component that was opened meanwhile may contain the node too.
  if (location.search === link) {
    navigateTo(component.node);
  } else {
    showLocation();
  }
}

function hasSameState(first, second) {
  return first.size === second.size && first.bannedCount === second.bannedCount && first.banned === second.banned;
}

/**
 * Steps toward limitVersion, to the nearest version in which the component differs. Most versions change other
 * components only, so this is a binary search. It can skip a ban together with its later removal.
 */
function stepToChange(limitVersion) {
  const { component } = view;
  runAction(async () => {
    let sameVersion = component.version;
    let otherVersion = limitVersion;
    while (Math.abs(otherVersion - sameVersion) > 1) {
      const state = await readBetween(component.node, sameVersion, otherVersion);
      if (state === null) break;
      if (hasSameState(component, state)) {
        sameVersion = state.version;
      } else {
        otherVersion = state.version;
      }
    }
    return () => navigateTo(component.node, otherVersion === view.latest.version ? undefined : otherVersion);
  });
}

/** Reads node near the middle of two versions. Resolves to null if a forced verification skipped all between them. */
async function readBetween(node, firstVersion, secondVersion) {
  try {
    return await callApi("component", { node, version: firstVersion + Math.trunc((secondVersion - firstVersion) / 2) });
  } catch (error) {
    const gap = error.message.match(/every version between (\d+) and (\d+)/);
    if (gap === null) throw error;
    const version = [Number(gap[1]), Number(gap[2])].find((end) => (end - firstVersion) * (end - secondVersion) < 0);
    return version === undefined ? null : callApi("component", { node, version });
  }
}

function handleSubmit(id, handler) {
  getElement(id).onsubmit = (event) => {
    event.preventDefault();
    handler();
  };
}

handleSubmit("search", () => navigateTo(getElement("search-key").value, undefined, true));
handleSubmit("version-form", () => navigateTo(view.component.node, getElement("version").value));
getElement("earlier").onclick = () => stepToChange(0);
getElement("later").onclick = () => stepToChange(view.latest.version);
getElement("latest").onclick = () => navigateTo(view.component.node);
getElement("ban").onclick = toggleBan;
getElement("banned-only").onchange = () => showMemberPage(() => loadFirstMemberPage(view.component));
getElement("previous-page").onclick = () => showMemberPage(() => view.memberPage.previous);
getElement("next-page").onclick = () =>
  showMemberPage(() => loadMemberPage({ cursor: view.memberPage.nextCursor }, view.component.version, view.memberPage));
window.onpopstate = () => showLocation();
// The browser's back/forward cache would show an answer from before a ban.
window.onpageshow = (event) => event.persisted && showLocation();
showLocation();
