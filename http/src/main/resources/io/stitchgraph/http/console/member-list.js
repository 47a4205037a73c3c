// The pages of a component's members.
import { findBannedKeys, listItems } from "./api.js";
import { createBadge, createElement, createFailureNotice, formatNumber, getElement } from "./dom.js";
import { createTypeMarker } from "./drawing.js";
import { readState, updateState } from "./page-state.js";

const PAGE_SIZE = 50;

/** Cursors only lead forward, so a link to a page costs one request for each page before it. */
const MAX_LINKED_PAGE_NUMBER = 200;

let newestRequestId = 0;

/** Shows the page that the URL names. */
export function showMembers(view, onSelect) {
  const { component, signal } = view;
  const { node, version } = component;
  const startsByFilter = new Map([false, true].map((bannedOnly) => [bannedOnly, [{ node, version, bannedOnly }]]));

  async function showPage(bannedOnly, pageNumber) {
    const requestId = ++newestRequestId;
    const isCurrent = () => requestId === newestRequestId && !signal.aborted;
    const totalCount = bannedOnly ? component.bannedCount : component.size;
    const pageCount = Math.max(1, Math.ceil(totalCount / PAGE_SIZE));
    const index = Math.min(pageNumber, pageCount) - 1;
    updateState({ bannedOnly: bannedOnly || undefined, page: index === 0 ? undefined : index + 1 });
    Object.assign(getElement("banned-only"), { checked: bannedOnly, onchange: () => showPage(!bannedOnly, 1) });
    Object.assign(getElement("previous-page"), { disabled: index === 0, onclick: () => showPage(bannedOnly, index) });
    Object.assign(getElement("next-page"), {
      disabled: index + 1 === pageCount,
      onclick: () => showPage(bannedOnly, index + 2),
    });
    renderRows("Loading…", []);
    try {
      const keys = await readPage(startsByFilter.get(bannedOnly), index, signal);
      const bannedKeys = await findBannedKeys(keys, version, signal);
      const range = `${formatNumber(index * PAGE_SIZE + 1)}–${formatNumber(index * PAGE_SIZE + keys.length)}`;
      if (!isCurrent()) return;
      renderRows(
        keys.length === 0 ? "None" : `${range} of ${formatNumber(totalCount)}`,
        keys.map((key) => createRow(key, bannedKeys.has(key), onSelect)),
      );
    } catch (error) {
      if (isCurrent()) renderRows("", [createFailureNotice(error.message, () => showPage(bannedOnly, pageNumber))]);
    }
  }

  const { bannedOnly, page } = readState();
  return showPage(bannedOnly === "true", /^[1-9]\d*$/.test(page) ? Math.min(page, MAX_LINKED_PAGE_NUMBER) : 1);
}

/** starts has the parameters of each page whose start is known, and receives those of the pages that this reads. */
async function readPage(starts, index, signal) {
  for (let current = Math.min(index, starts.length - 1); ; current++) {
    const { items, nextCursor } = await listItems("members", "members", starts[current], PAGE_SIZE, signal);
    starts[current + 1] = { cursor: nextCursor };
    if (current === index) return items;
  }
}

function createRow(key, isBanned, onSelect) {
  const label = createElement("span", { className: "key" }, key);
  const badge = isBanned ? createBadge("bad", "banned") : "";
  return createElement("button", { onclick: () => onSelect(key) }, createTypeMarker(key), label, badge);
}

function renderRows(range, rows) {
  getElement("member-range").textContent = range;
  getElement("members").replaceChildren(...rows.map((row) => createElement("li", {}, row)));
  getElement("members").scrollTop = 0;
}
