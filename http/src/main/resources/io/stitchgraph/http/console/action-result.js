// The result of a change to the graph. It stays in view until the user dismisses it or starts the next change.
import { createElement, getElement } from "./dom.js";

let isPending = false;

export function isActionPending() {
  return isPending;
}

export function showPendingAction(text) {
  showNotice("", text, true);
}

/** severity is "", "warning" or "bad". */
export function showActionResult(severity, text) {
  showNotice(severity, text, false);
}

export function hideActionResult() {
  isPending = false;
  getElement("action-result").hidden = true;
}

function showNotice(severity, text, isStillPending) {
  isPending = isStillPending;
  const notice = Object.assign(getElement("action-result"), { className: `notice ${severity}`, hidden: false });
  notice.replaceChildren(
    createElement("span", {}, text),
    isPending ? "" : createElement("button", { onclick: hideActionResult }, "Dismiss"),
  );
}

window.addEventListener("beforeunload", (event) => {
  if (isPending) event.preventDefault();
});
