// Finds the versions at which the drawn nodes changed: one of them got an edge, a ban or an unban.
import { listItems } from "./api.js";

const MAX_ITEM_COUNT = 1000;

/** Resolves to those versions in ascending order. Strangers' edges to a hub are no changes. */
export async function listChangeVersions(nodes, drawnEdges, signal) {
  const listings = await Promise.all([
    ...nodes.map(({ key }) => listItems("bans", "changes", { node: key }, MAX_ITEM_COUNT, signal)),
    ...nodes
      .filter(({ isHub, depth }) => depth === 0 || !isHub)
      .map(({ key }) => listItems("neighbors", "edges", { node: key }, MAX_ITEM_COUNT, signal)),
  ]);
  const changes = [...drawnEdges, ...listings.flatMap((listing) => listing.items)];
  return [...new Set(changes.map((change) => change.version))].sort((first, second) => first - second);
}
