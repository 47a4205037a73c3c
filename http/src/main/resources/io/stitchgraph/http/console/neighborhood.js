// The part of the graph around one key that is drawn, at one version. It grows by reading one node's edges at a time.
import { findBannedKeys, listItems } from "./api.js";

/** The edges that are read of one node. Its degree is unknown if it has more. */
const MAX_READ_EDGE_COUNT = 1000;

/** The neighbors that one expansion reveals. */
export const EXPANSION_SIZE = 15;

/** The drawing begins with as many nodes as are legible at once. */
const MAX_INITIAL_NODE_COUNT = 28;

export class Neighborhood {
  /** Maps a key to { key, edges, neighborKeys, isComplete, isHub, isBanned }. */
  #nodes = new Map();

  /** Maps a key to the number of its neighbors that are revealed. */
  #revealedCounts = new Map();

  #options;

  /** options is { rootKey, version, maxHops, maxDegree, path, signal }. maxDegree is null for no limit. */
  constructor(options) {
    this.#options = options;
  }

  /** Expands breadth first while the drawing is small. userCounts has the user's own [key, revealed count] pairs. */
  async loadInitialNodes(userCounts) {
    const { rootKey, maxHops, path } = this.#options;
    await this.readNodes([rootKey, ...path.nodes]);
    for (let hopCount = 0; hopCount < maxHops; hopCount++) {
      const drawnNodes = this.listDrawnNodes();
      const keys = new Set(drawnNodes.map((node) => node.key));
      const expandedKeys = [];
      for (const { key, depth, isHub, neighborKeys } of drawnNodes) {
        const newKeys = neighborKeys.filter((neighborKey) => !keys.has(neighborKey));
        const fits = !isHub && newKeys.length <= EXPANSION_SIZE && keys.size + newKeys.length <= MAX_INITIAL_NODE_COUNT;
        if (depth === hopCount && (key === rootKey || fits)) {
          for (const newKey of newKeys) keys.add(newKey);
          expandedKeys.push([key, key === rootKey ? EXPANSION_SIZE : neighborKeys.length]);
        }
      }
      if (expandedKeys.length === 0 && hopCount >= path.nodes.length) break;
      await Promise.all(expandedKeys.map(([key, count]) => this.revealNeighbors(key, count)));
    }
    await Promise.all(userCounts.map(([key, count]) => this.revealNeighbors(key, count)));
  }

  /** Draws the first count neighbors of key, the banned ones first. 0 collapses the node. */
  async revealNeighbors(key, count) {
    const [node] = await this.readNodes([key]);
    if (count > 0 && count < node.neighborKeys.length) {
      const bannedKeys = await findBannedKeys(node.neighborKeys, this.#options.version, this.#options.signal);
      node.neighborKeys.sort((first, second) => bannedKeys.has(second) - bannedKeys.has(first));
    }
    await this.readNodes(node.neighborKeys.slice(0, count));
    this.#revealedCounts.set(key, count);
  }

  /** Resolves to the nodes of keys, whether they are drawn or not. */
  async readNodes(keys) {
    const { version, signal } = this.#options;
    const newKeys = [...new Set(keys)].filter((key) => !this.#nodes.has(key));
    const [bannedKeys, ...nodes] = await Promise.all([
      findBannedKeys(newKeys, version, signal),
      ...newKeys.map((key) => this.#readNode(key)),
    ]);
    for (const node of nodes) {
      if (!this.#nodes.has(node.key)) this.#nodes.set(node.key, { ...node, isBanned: bannedKeys.has(node.key) });
    }
    return keys.map((key) => this.#nodes.get(key));
  }

  /**
   * Returns the drawn nodes as a tree in which the path is one branch. Each also has its parentKey, depth, revealedCount,
   * and hiddenCount: the number of its neighbors that are read but not drawn.
   */
  listDrawnNodes() {
    const { rootKey, path } = this.#options;
    const drawn = new Map();
    const addNode = (key, parent) => {
      if (drawn.has(key)) return;
      const position = { parentKey: parent?.key, depth: parent ? parent.depth + 1 : 0 };
      drawn.set(key, { ...this.#nodes.get(key), ...position, revealedCount: this.#revealedCounts.get(key) ?? 0 });
    };
    addNode(rootKey);
    for (const [index, key] of path.nodes.entries()) addNode(key, drawn.get(path.nodes[index - 1]));
    for (let depth = 0; depth < drawn.size; depth++) {
      for (const node of [...drawn.values()].filter((candidate) => candidate.depth === depth)) {
        for (const key of node.neighborKeys.slice(0, node.revealedCount)) addNode(key, node);
      }
    }
    return [...drawn.values()].map((node) => ({
      ...node,
      hiddenCount: node.neighborKeys.filter((key) => !drawn.has(key)).length,
    }));
  }

  /** Returns each known edge between two of the drawn nodes once. */
  listDrawnEdges(drawnNodes) {
    const keys = new Set(drawnNodes.map((node) => node.key));
    const edges = [...this.#options.path.edges, ...drawnNodes.flatMap((node) => node.edges)]
      .filter((edge) => keys.has(edge.source) && keys.has(edge.target))
      .map((edge) => [`${edge.source}\n${edge.target}\n${edge.type}`, edge]);
    return [...new Map(edges).values()];
  }

  async #readNode(key) {
    const { version, maxDegree, signal } = this.#options;
    const limit = Math.max(MAX_READ_EDGE_COUNT, maxDegree + 1);
    const { items: edges, nextCursor } = await listItems("neighbors", "edges", { node: key, version }, limit, signal);
    const neighborKeys = new Set(edges.flatMap((edge) => [edge.source, edge.target]));
    neighborKeys.delete(key);
    const isHub = maxDegree !== null && edges.length > maxDegree;
    return { key, edges, neighborKeys: [...neighborKeys], isComplete: nextCursor === null, isHub };
  }
}
