// The state of the investigation page. All of it is in the URL, except for the expanded nodes, which are in the
// history entry, so a reload or the Back button restores the page.

export const DEFAULT_LIMITS = { maxHops: "4", maxDegree: "30" };

/** Returns the URL's parameters as strings. maxDegree is empty for no limit. */
export function readState() {
  return { ...DEFAULT_LIMITS, ...Object.fromEntries(new URLSearchParams(location.search)) };
}

/** Returns the link to the current state with changes, in which undefined removes a parameter. */
export function formatLink(changes) {
  const entries = Object.entries({ ...readState(), ...changes });
  return `?${new URLSearchParams(entries.filter(([name, value]) => value !== undefined && value !== DEFAULT_LIMITS[name]))}`;
}

/** Returns the link to another node, with the same limits. version is undefined for the latest. */
export function formatNodeLink(node, version) {
  return formatLink({
    node,
    version,
    component: undefined,
    selected: undefined,
    page: undefined,
    bannedOnly: undefined,
  });
}

export function updateState(changes) {
  history.replaceState(history.state, "", formatLink(changes));
}

/** Adds a history entry. The expanded nodes stay if the link is to the same node. */
export function pushLink(link) {
  const isSameNode = new URLSearchParams(link).get("node") === readState().node;
  if (link !== location.search) history.pushState(isSameNode ? history.state : null, "", link);
}

/** Returns [key, revealed count] for each node that the user has expanded or collapsed. */
export function readExpansions() {
  return history.state?.expansions ?? [];
}

export function recordExpansion(key, count) {
  history.replaceState({ expansions: [...new Map(readExpansions()).set(key, count)] }, "");
}
