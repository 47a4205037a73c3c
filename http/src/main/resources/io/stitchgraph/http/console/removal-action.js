// Previews, confirms and runs the removal of a node.
import { hideActionResult, showActionResult, showPendingAction } from "./action-result.js";
import { ApiError, callApi } from "./api.js";
import { createElement, formatCount, showDialog } from "./dom.js";

const POLL_INTERVAL_MILLIS = 300;
const MAX_CONSECUTIVE_POLL_FAILURES = 10;

/** Resolves to true once the node is removed. It never rejects. */
export async function removeNode(key) {
  let preview;
  try {
    preview = await runRemoval({ nodes: [key], dryRun: true }, `The preview for “${key}”`);
    hideActionResult();
  } catch (error) {
    showActionResult("bad", `The preview for “${key}” failed, and nothing was removed. ${error.message}`);
    return false;
  }
  const blockInput = createElement("input", { id: "block", type: "checkbox", checked: true });
  const edgeCount = formatCount(preview.removedEdgeCount, "edge");
  const content = [
    createElement("p", { className: "key" }, `“${key}”`),
    createElement(
      "p",
      { className: "notice warning" },
      `This removes the node, its ${edgeCount} and any ban of it, for every user of the cluster. ` +
        "Components that only this node connects will split. Earlier versions stay readable.",
    ),
    createElement("label", {}, blockInput, " Block the key, so that later writes skip its edges"),
  ];
  const dialogOptions = { changesGraph: true, isDestructive: true };
  if (!(await showDialog("Remove this node?", content, `Remove ${edgeCount}`, dialogOptions))) return false;
  const subject = `The removal of “${key}”`;
  try {
    const { version, removedEdgeCount } = await runRemoval({ nodes: [key], block: blockInput.checked }, subject);
    const effect = `${formatCount(removedEdgeCount, "edge")} removed${blockInput.checked ? ", and the key is blocked" : ""}`;
    showActionResult("", `${subject} is in effect at version ${version}: ${effect}.`);
    return true;
  } catch (error) {
    const outcome =
      error instanceof FailedOperationError
        ? "failed, and changed nothing."
        : "was not confirmed, and may still take effect. `stitchgraph operations` lists it if it began.";
    showActionResult("bad", `${subject} ${outcome} ${error.message}`);
    return false;
  }
}

class FailedOperationError extends Error {}

/** Resolves to the operation once it is done. */
async function runRemoval(body, subject) {
  showPendingAction(`${subject} is pending.`);
  const { operationId } = await callApi("removals", {}, { body });
  for (let failureCount = 0; ;) {
    try {
      const operation = await callApi(`operations/${encodeURIComponent(operationId)}`);
      if (operation.state === "done") return operation;
      if (operation.state === "failed") throw new FailedOperationError(operation.error);
      failureCount = 0;
      showPendingAction(`${subject} is running as operation ${operationId}: ${operation.percent ?? 0}%.`);
    } catch (error) {
      const isTransient = error instanceof ApiError && ["UNAVAILABLE", "DEADLINE_EXCEEDED"].includes(error.code);
      if (!isTransient || ++failureCount === MAX_CONSECUTIVE_POLL_FAILURES) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
  }
}
