// Finds the steps of Earlier and Later: the versions at which a drawn node got an edge, a ban or an unban, and those at
// which the verdict changes. A ban, a link or a removal far from the drawing can change the verdict.
import { callApi, listItems } from "./api.js";
import { searchBan } from "./path-panel.js";

const MAX_ITEM_COUNT = 1000;
const MAX_REMOVAL_COUNT = 20;
const NO_NODE = "no node";
const EXPIRED = "expired";

/** Resolves to the first step after the version of view, or to undefined. */
export async function findLaterStep(view) {
  const { component, signal } = view;
  const { version: latestVersion } = await callApi("component", { node: component.node }, { signal });
  const drawnStep = (await listDrawnChanges(view)).find((version) => version > component.version);
  const removals = (await listRemovals(signal)).filter((version) => version > component.version);
  const endVersion = drawnStep ?? latestVersion;
  const shown = await readVerdict(view, component.version);
  const candidates = [
    ...removals.slice(0, MAX_REMOVAL_COUNT).flatMap((version) => [version - 1, version]),
    endVersion - 1,
    endVersion,
  ].filter((version) => version > component.version && version <= endVersion);
  const other = await findOtherVerdict(view, shown, candidates.sort(compareNumbers));
  return other?.version ?? drawnStep;
}

/** Resolves to a version of the state before the one that view shows, or to undefined. */
export async function findEarlierStep(view) {
  const { component, signal } = view;
  const drawnSteps = (await listDrawnChanges(view)).filter((version) => version <= component.version);
  const removals = (await listRemovals(signal)).filter((version) => version <= component.version);
  const [startVersion = 0, previousStep] = drawnSteps.toReversed();
  const shown = await readVerdict(view, component.version);
  const candidates = [...removals.slice(-MAX_REMOVAL_COUNT).map((version) => version - 1), startVersion]
    .filter((version) => version >= startVersion)
    .sort(compareNumbers);
  const other = await findOtherVerdict(view, shown, candidates.reverse());
  if (other !== undefined && other.text !== NO_NODE) return other.version;
  if (startVersion === 0) return undefined;
  const before = await readVerdict(view, startVersion - 1);
  if (before.text === EXPIRED) return undefined;
  const previous = previousStep === undefined ? undefined : await readVerdict(view, previousStep);
  if (before.text === NO_NODE) return previous?.text === EXPIRED ? undefined : previousStep;
  return previous?.text === before.text ? previousStep : before.version;
}

/**
 * candidates lead away from the version of shown. Bisects up to the first with another verdict, and resolves to the other
 * verdict next to the change, or to undefined.
 */
async function findOtherVerdict(view, shown, candidates) {
  let sameVersion = shown.version;
  for (let otherVersion of candidates) {
    let other = await readVerdict(view, otherVersion);
    if (other.text === shown.text) {
      sameVersion = otherVersion;
      continue;
    }
    while (Math.abs(otherVersion - sameVersion) > 1) {
      const middleVersion = sameVersion + Math.trunc((otherVersion - sameVersion) / 2);
      const middle = await readVerdict(view, middleVersion);
      if (middle.text === shown.text) {
        sameVersion = middleVersion;
      } else {
        [otherVersion, other] = [middleVersion, middle];
      }
    }
    return other.text === EXPIRED ? undefined : other;
  }
  return undefined;
}

/** Resolves to { version, text }. A skipped version stands for the last one before its gap. */
async function readVerdict(view, version) {
  const { limits, signal } = view;
  try {
    const component = await callApi("component", { node: view.component.node, version }, { signal });
    if (!component.exists) return { version, text: NO_NODE };
    if (component.bannedCount === 0) return { version, text: "no ban" };
    const path = await searchBan(component, limits, signal);
    return { version, text: path.found ? `${path.hops} hops` : "no near ban" };
  } catch (error) {
    if (error.code === "LIMIT_EXCEEDED") return { version, text: "unknown" };
    if (error.code === "VERSION_EXPIRED") return { version, text: EXPIRED };
    const gap = error.code === "INVALID_ARGUMENT" && /every version between (\d+) and/.exec(error.message);
    if (!gap) throw error;
    return readVerdict(view, Number(gap[1]));
  }
}

/** Resolves to versions in ascending order. Strangers' edges to a hub are no changes. */
async function listDrawnChanges({ component, neighborhood, signal }) {
  const nodes = neighborhood?.listDrawnNodes() ?? [{ key: component.node, depth: 0 }];
  const listings = await Promise.all([
    ...nodes.map(({ key }) => listItems("bans", "changes", { node: key }, MAX_ITEM_COUNT, signal)),
    ...nodes
      .filter(({ isHub, depth }) => depth === 0 || !isHub)
      .map(({ key }) => listItems("neighbors", "edges", { node: key }, MAX_ITEM_COUNT, signal)),
  ]);
  return listVersions([...(neighborhood?.listDrawnEdges(nodes) ?? []), ...listings.flatMap(({ items }) => items)]);
}

/** A removal can restore an earlier verdict, so the two ends of a range around it do not show the one between. */
async function listRemovals(signal) {
  const { operations } = await callApi("operations", {}, { signal });
  return listVersions(operations.filter(({ kind, version }) => kind === "removal" && version > 0));
}

function listVersions(items) {
  return [...new Set(items.map((item) => item.version))].sort(compareNumbers);
}

function compareNumbers(first, second) {
  return first - second;
}
