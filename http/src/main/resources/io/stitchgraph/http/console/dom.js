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

/** Shows text in the element, or hides the element if text is empty. */
export function setNotice(id, text) {
  Object.assign(getElement(id), { textContent: text, hidden: !text });
}

export function renderStatistics(id, valuesByLabel) {
  getElement(id).replaceChildren(
    ...Object.entries(valuesByLabel).map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}

/** Shows a modal dialog and resolves to true if the user confirms it. */
export function showDialog(title, content, confirmLabel) {
  const cancel = createElement("button", { type: "button", onclick: () => dialog.close() }, "Cancel");
  const confirm = createElement("button", { className: "primary", value: "confirm" }, confirmLabel);
  const form = createElement(
    "form",
    { method: "dialog" },
    createElement("h1", {}, title),
    ...content,
    createElement("div", { className: "actions" }, cancel, confirm),
  );
  const dialog = createElement("dialog", {}, form);
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(dialog.returnValue === "confirm");
    };
  });
}
