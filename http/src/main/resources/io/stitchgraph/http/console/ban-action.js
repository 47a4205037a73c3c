// Confirms and sends a ban or an unban.
import { showActionResult, showPendingAction } from "./action-result.js";
import { callApi } from "./api.js";
import { createElement, showDialog } from "./dom.js";

const MAX_NOTE_BYTES = 256;

/** Resolves to { reason, reference }, or to null if the user cancels. */
export async function confirmBanChange({ key, isBanned, exists }) {
  const verb = isBanned ? "Unban" : "Ban";
  const keyElement = createElement("p", { className: "key" }, `“${key}”`);
  const [reason, reference] = ["Reason", "Reference"].map((name) =>
    createElement("input", {
      id: name.toLowerCase(),
      ariaLabel: name,
      placeholder: `${name} (optional)`,
      oninput: ({ target }) => validateByteCount(target),
    }),
  );
  const consequence = exists
    ? createElement("p", {}, "This changes the result of later checks on the nodes around it.")
    : createElement(
        "p",
        { className: "notice warning" },
        "No node has this key, so check its spelling. The ban creates a new node that is linked to nothing, " +
          "and no existing node becomes banned.",
      );
  const isConfirmed = await showDialog(
    exists ? `${verb} this node?` : "This node does not exist",
    [keyElement, consequence, reason, reference],
    exists ? verb : "Create and ban",
    { changesGraph: true },
  );
  return isConfirmed ? { reason: reason.value.trim(), reference: reference.value.trim() } : null;
}

/** An invalid input keeps the dialog open. */
function validateByteCount(input) {
  const byteCount = new TextEncoder().encode(input.value.trim()).length;
  input.setCustomValidity(
    byteCount > MAX_NOTE_BYTES ? `The text has ${byteCount} bytes of UTF-8, and the limit is ${MAX_NOTE_BYTES}.` : "",
  );
}

/**
 * The server skips the change if an opposite request took effect after basedOnVersion. Resolves to true if the server
 * confirmed the request, whether it applied or skipped it. It never rejects.
 */
export async function submitBanChange({ key, isBanned, exists }, basedOnVersion, note) {
  const subject = `The ${isBanned ? "unban" : "ban"} of “${key}”`;
  showPendingAction(`${subject} is pending.`);
  try {
    const body = { nodes: [key], banned: !isBanned, basedOnVersion, ...note };
    const { version, skippedNodes } = await callApi("bans", {}, { body });
    if (skippedNodes.length > 0) {
      showActionResult(
        "bad",
        `${subject} was skipped, because a newer request ${isBanned ? "banned" : "unbanned"} it.`,
      );
    } else if (exists) {
      showActionResult("", `${subject} is in effect at version ${version}.`);
    } else {
      showActionResult("warning", `${subject} created a new node at version ${version}.`);
    }
    return true;
  } catch (error) {
    const outcome =
      error.code === "INVALID_ARGUMENT"
        ? "was refused, and nothing has changed"
        : "was not confirmed; press Latest to see whether it took effect";
    showActionResult("bad", `${subject} ${outcome}. ${error.message}`);
    return false;
  }
}
