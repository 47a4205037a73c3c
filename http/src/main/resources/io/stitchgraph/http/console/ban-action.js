// Confirms and sends a ban change. Its result has its own notice, which no other action on the page discards.
import { changeBan } from "./api.js";
import { createElement, getElement, setNotice, showDialog } from "./dom.js";

let isPending = false;

export function isBanPending() {
  return isPending;
}

export function confirmBanChange({ key, isBanned, exists }) {
  const verb = isBanned ? "Unban" : "Ban";
  const keyElement = createElement("p", { className: "key" }, `“${key}”`);
  if (exists) {
    const consequence = createElement("p", {}, "This changes the result of every later check on its component.");
    return showDialog(`${verb} this node?`, [keyElement, consequence], verb);
  }
  const warning = createElement(
    "p",
    { className: "notice warning" },
    "No node has this key, so check its spelling. The ban creates a new node that is linked to nothing, " +
      "and no existing node becomes banned.",
  );
  return showDialog("This node does not exist", [keyElement, warning], "Create and ban");
}

/** Resolves to true if the server confirmed the request, whether it applied or skipped it. It never rejects. */
export async function submitBanChange({ key, isBanned, exists }, shownVersion) {
  const subject = `The ${isBanned ? "unban" : "ban"} of “${key}”`;
  isPending = true;
  showResult("", `${subject} is pending.`);
  try {
    const { version, skippedNodes } = await changeBan(key, !isBanned, shownVersion);
    if (skippedNodes.length > 0) {
      showResult("bad", `${subject} was skipped, because a newer request ${isBanned ? "banned" : "unbanned"} it.`);
    } else if (exists) {
      showResult("", `${subject} is in effect at version ${version}.`);
    } else {
      showResult("warning", `${subject} created a new node at version ${version}.`);
    }
    return true;
  } catch (error) {
    showResult("bad", `${subject} was not confirmed; press Latest to see whether it took effect. ${error.message}`);
    return false;
  } finally {
    isPending = false;
  }
}

function showResult(severity, text) {
  getElement("ban-result").className = `notice ${severity}`;
  setNotice("ban-result", text);
}

window.addEventListener("beforeunload", (event) => {
  if (isPending) event.preventDefault();
});
