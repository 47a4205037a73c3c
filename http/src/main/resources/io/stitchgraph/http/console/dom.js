// DOM helpers. Strings always become text nodes, so a key is never parsed as markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** severity is "good", "warning", "bad" or "neutral". */
export function createBadge(severity, text) {
  return createElement("span", { className: `badge ${severity}` }, text);
}

export function formatNumber(number) {
  return number.toLocaleString("en-US");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** node has the edges that were read of it, and isComplete if those are all. */
export function formatDegree({ edges, isComplete }) {
  return isComplete ? formatCount(edges.length, "edge") : `${formatNumber(edges.length)}+ edges`;
}

export function createFailureNotice(message, onRetry) {
  const retry = createElement("button", { onclick: onRetry }, "Retry");
  return createElement(
    "p",
    { className: "notice bad failure", role: "alert" },
    createElement("span", {}, message),
    retry,
  );
}

/** Like replaceChildren, but keeps the elements that are unchanged, and so their focus and their selected text. */
export function updateChildren(parent, children) {
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(child);
    } else if (current.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(current, [...child.childNodes]);
    } else {
      current.replaceWith(child);
    }
  }
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

/** columns maps each heading to a function that returns the cell of an item. */
export function renderTable(id, items, columns) {
  const createCell = (value) => createElement("td", {}, typeof value === "number" ? formatNumber(value) : value);
  const headings = Object.keys(columns).map((heading) => createElement("th", { scope: "col" }, heading));
  const rows = items.map((item) =>
    createElement("tr", {}, ...Object.values(columns).map((getValue) => createCell(getValue(item)))),
  );
  updateChildren(getElement(id), [
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...rows),
  ]);
}

/** Shows text in the element, or hides the element if text is empty. */
export function setNotice(id, text) {
  Object.assign(getElement(id), { textContent: text, hidden: !text });
}

export function renderStatistics(id, valuesByLabel) {
  updateChildren(
    getElement(id),
    Object.entries(valuesByLabel).map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}

/**
 * Shows a modal dialog and resolves to true if the user confirms it. A dialog can open while a key is held or about to
 * be pressed, so one that changesGraph starts on Cancel, and only its button confirms one that isDestructive.
 */
export function showDialog(title, content, confirmLabel, { changesGraph = false, isDestructive = false } = {}) {
  const cancel = createElement(
    "button",
    { className: "cancel", type: "button", autofocus: changesGraph, onclick: () => dialog.close() },
    "Cancel",
  );
  const confirmProperties = isDestructive
    ? { className: "primary destructive", type: "button", onclick: () => dialog.close("confirm") }
    : { className: "primary", value: "confirm" };
  const confirm = createElement("button", confirmProperties, confirmLabel);
  const form = createElement(
    "form",
    { method: "dialog" },
    createElement("h1", {}, title),
    ...content,
    createElement("div", { className: "actions" }, cancel, confirm),
  );
  const dialog = createElement("dialog", {}, form);
  dialog.onkeydown = (event) => {
    if (event.key === "Enter" && event.repeat) event.preventDefault();
  };
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "confirm");
    };
  });
}
