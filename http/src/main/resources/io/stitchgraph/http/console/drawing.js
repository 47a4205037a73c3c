// Draws a neighborhood as a tree from left to right, with one column for each hop. Each node has a cell of its own, so
// no two labels overlap.
import { createElement, formatDegree, formatNumber, getElement } from "./dom.js";

const NODE_HEIGHT = 40;
const ROW_HEIGHT = 48;
const BRANCH_OFFSET = 12;
const CROSS_LINK_OFFSET = 9;
const TEXT_INSET = 13;
const MARGIN = 24;
const MAX_ID_LENGTH = 40;
const MAX_TYPE_LENGTH = 16;
const MIN_FITTED_SCALE = 0.7;
const MAX_FITTED_SCALE = 1.2;

// Red is reserved for bans.
const getTypeColor = d3.scaleOrdinal(
  ["account", "card", "device", "address", "ip"],
  ["#4c6ef5", "#f59f00", "#12b886", "#ae5bd6", "#22b8cf", "#82c91e", "#a47551", "#868e96"],
);

const svg = d3.select("#drawing");
const canvas = svg.append("g");
const linkLayer = canvas.append("g");
const nodeLayer = canvas.append("g");
const zoom = d3
  .zoom()
  .scaleExtent([0.1, 3])
  .on("zoom", ({ transform }) => canvas.attr("transform", transform));
svg.call(zoom).on("dblclick.zoom", null);

const textContext = createElement("canvas", {}).getContext("2d");
textContext.font = `11px ${getComputedStyle(document.body).getPropertyValue("--monospace")}`;

/** Maps each drawn key to its node with x (the left side), y (the middle) and width. */
let cells = new Map();

export function createTypeMarker(key) {
  const marker = createElement("span", { className: "marker" });
  marker.style.background = getTypeColor(splitKey(key).type);
  return marker;
}

/** The node of anchorKey, if it was drawn before, stays where it is on the screen. Otherwise the drawing is fitted. */
export function drawGraph({ nodes, edges, pathKeys, anchorKey, onActivate }) {
  const previousAnchor = cells.get(anchorKey);
  const links = createLinks(nodes, edges);
  cells = computeLayout(nodes, links);
  drawLinks(links, pathKeys);
  drawNodes(pathKeys, onActivate);
  const anchor = cells.get(anchorKey);
  if (previousAnchor && anchor) {
    zoom.translateBy(svg, previousAnchor.x - anchor.x, previousAnchor.y - anchor.y);
    scrollIntoView([...cells.values()].find((cell) => cell.parentKey === anchorKey) ?? anchor, anchor.y);
  } else {
    fitDrawing(MIN_FITTED_SCALE);
  }
}

export function highlightNode(key) {
  nodeLayer.selectChildren().classed("selected", (cell) => cell.key === key);
  linkLayer.selectChildren().classed("selected", ({ near, far }) => near.key === key || far.key === key);
}

/** A drawing that is too large at minScale begins at the root. */
function fitDrawing(minScale) {
  if (cells.size === 0) return;
  const { width, height } = svg.node().getBoundingClientRect();
  const fullWidth = d3.max(cells.values(), (cell) => cell.x + cell.width) + 2 * MARGIN;
  const fullHeight = d3.max(cells.values(), (cell) => cell.y) + NODE_HEIGHT + 2 * MARGIN;
  const scale = Math.max(minScale, Math.min(MAX_FITTED_SCALE, width / fullWidth, height / fullHeight));
  const rootY = Math.max(0, (height - fullHeight * scale) / 2) + (MARGIN + NODE_HEIGHT / 2) * scale;
  const left = Math.max(0, (width - fullWidth * scale) / 2) + MARGIN * scale;
  svg.call(zoom.transform, d3.zoomIdentity.translate(left, rootY).scale(scale));
}

/** Pans the least distance that shows the cell's column at the height y. */
function scrollIntoView(cell, y = cell.y) {
  const { width, height } = svg.node().getBoundingClientRect();
  const transform = d3.zoomTransform(svg.node());
  const [[left, top], [right, bottom]] = [transform.invert([0, 0]), transform.invert([width, height])];
  zoom.translateBy(
    svg,
    Math.max(0, left + MARGIN - cell.x) + Math.min(0, right - MARGIN - cell.x - cell.width),
    Math.max(0, top + NODE_HEIGHT / 2 - y) + Math.min(0, bottom - NODE_HEIGHT / 2 - y),
  );
}

/** A node is level with its first child, so the path, which is the first branch, is a straight line along the top. */
function computeLayout(nodes, links) {
  const childrenByKey = Map.groupBy(nodes, (node) => node.parentKey);
  const columns = [];
  let right = 0;
  for (const [depth, column] of d3.sort(
    d3.groups(nodes, (node) => node.depth),
    ([first]) => first,
  )) {
    const labelWidths = links
      .filter((link) => link.isBranch && link.far.depth === depth)
      .map((link) => measureText(link.label));
    const x = depth === 0 ? 0 : right + BRANCH_OFFSET + TEXT_INSET + d3.max(labelWidths);
    columns.push({ x, width: d3.max(column, measureNode), freeY: 0 });
    right = x + columns[depth].width;
  }
  const layout = new Map();
  const positionSubtree = (node, minY) => {
    const column = columns[node.depth];
    const cell = { ...node, x: column.x, y: Math.max(minY, column.freeY), width: column.width };
    layout.set(node.key, cell);
    const childYs = (childrenByKey.get(node.key) ?? []).map((child) => positionSubtree(child, cell.y));
    cell.y = childYs[0] ?? cell.y;
    column.freeY = cell.y + ROW_HEIGHT;
    return cell.y;
  };
  positionSubtree(nodes[0], 0);
  return layout;
}

function measureNode(node) {
  const { type, id } = splitKey(node.key);
  return 2 * TEXT_INSET + Math.max(measureText(id), measureText(`   ${type} ${formatStatus(node)}`));
}

function measureText(text) {
  return textContext.measureText(text).width;
}

function drawNodes(pathKeys, onActivate) {
  const groups = nodeLayer
    .selectChildren()
    .data(cells.values(), (cell) => cell.key)
    .join((enter) => {
      const group = enter.append("g").attr("tabindex", 0).attr("role", "button");
      group.append("title");
      group.append("rect").attr("class", "body").attr("height", NODE_HEIGHT).attr("rx", 7);
      group
        .append("circle")
        .attr("cx", TEXT_INSET + 2)
        .attr("cy", 13)
        .attr("r", 4);
      group
        .append("text")
        .attr("class", "type")
        .attr("x", TEXT_INSET + 11)
        .attr("y", 16.5);
      group.append("text").attr("class", "status").attr("y", 16.5);
      group
        .append("text")
        .attr("class", "id")
        .attr("x", TEXT_INSET - 2)
        .attr("y", 31.5);
      return group;
    })
    .attr("class", "node")
    .classed("root", (cell) => cell.depth === 0)
    .classed("hub", (cell) => cell.isHub)
    .classed("banned", (cell) => cell.isBanned)
    .classed("on-path", (cell) => pathKeys.includes(cell.key))
    .attr("aria-label", (cell) => `${cell.key} ${formatStatus(cell)}`)
    .attr("transform", ({ x, y }) => `translate(${x},${y - NODE_HEIGHT / 2})`)
    .on("click", (_, cell) => onActivate(cell))
    .on("keydown", (event, cell) => ["Enter", " "].includes(event.key) && onActivate(cell))
    .on("keyup", (event, cell) => event.key === "Tab" && scrollIntoView(cell));
  groups.select("title").text((cell) => cell.key);
  groups.select(".body").attr("width", (cell) => cell.width);
  groups.select("circle").attr("fill", (cell) => getTypeColor(splitKey(cell.key).type));
  groups.select(".type").text((cell) => splitKey(cell.key).type);
  groups.select(".id").text((cell) => splitKey(cell.key).id);
  groups
    .select(".status")
    .attr("x", (cell) => cell.width - 9)
    .text(formatStatus);
}

/** One link stands for all edges between two nodes. */
function createLinks(nodes, edges) {
  const nodesByKey = d3.index(nodes, (node) => node.key);
  return d3
    .groups(edges, (edge) => [edge.source, edge.target].sort().join("\n"))
    .map(([, group]) => {
      const [near, far] = d3.sort(
        [nodesByKey.get(group[0].source), nodesByKey.get(group[0].target)],
        (node) => node.depth,
      );
      const types = [...new Set(group.map((edge) => edge.type))];
      const label = `${abbreviateText(types[0], MAX_TYPE_LENGTH)}${types.length > 1 ? ` +${types.length - 1}` : ""}`;
      return { near, far, label, edges: group, isBranch: far.parentKey === near.key };
    });
}

/** A link outside the tree is dashed and has no label. If it leads to a hub, it shows only while an end is selected. */
function drawLinks(links, pathKeys) {
  linkLayer.selectChildren().remove();
  const groups = linkLayer
    .selectChildren()
    .data(links)
    .join("g")
    .attr("class", "link")
    .classed("cross", (link) => !link.isBranch)
    .classed("to-hub", (link) => link.near.isHub || link.far.isHub)
    .classed("on-path", (link) => link.isBranch && pathKeys.includes(link.far.key));
  groups.append("path").attr("d", (link) => formatLinkPath(cells.get(link.near.key), cells.get(link.far.key)));
  groups
    .append("title")
    .text((link) =>
      link.edges
        .map((edge) => `${edge.source} → ${edge.target}: ${edge.type}, since version ${edge.version}`)
        .join("\n"),
    );
  groups
    .filter((link) => link.isBranch)
    .append("text")
    .attr("x", (link) => cells.get(link.far.key).x - 5)
    .attr("y", (link) => cells.get(link.far.key).y - 6)
    .text((link) => link.label);
  groups.filter(".on-path").raise();
}

function formatLinkPath(near, far) {
  const x = near.x + near.width;
  if (far.parentKey === near.key) {
    const radius = Math.min(8, far.y - near.y);
    return `M${x},${near.y}h${BRANCH_OFFSET}V${far.y - radius}q0,${radius} ${radius},${radius}H${far.x}`;
  }
  const [startY, endY] = [near.y + CROSS_LINK_OFFSET, far.y + (near === far ? -1 : 1) * CROSS_LINK_OFFSET];
  if (near.depth === far.depth) return `M${x},${startY}C${x + 44},${startY} ${x + 44},${endY} ${x},${endY}`;
  return d3.linkHorizontal()({ source: [x, startY], target: [far.x, endY] });
}

function formatStatus(node) {
  const hiddenText = node.hiddenCount > 0 && `+${formatNumber(node.hiddenCount)}${node.isComplete ? "" : "…"}`;
  return [node.isBanned && "banned", node.isHub ? formatDegree(node) : hiddenText].filter(Boolean).join(" ");
}

function splitKey(key) {
  const separatorIndex = key.indexOf(":");
  return {
    type: abbreviateText(key.slice(0, Math.max(0, separatorIndex)), MAX_TYPE_LENGTH),
    id: abbreviateText(separatorIndex > 0 ? key.slice(separatorIndex + 1) : key, MAX_ID_LENGTH),
  };
}

/** Omits the middle, because keys often differ only at one end. */
function abbreviateText(text, maxLength) {
  const characters = [...text];
  if (characters.length <= maxLength) return text;
  return `${characters.slice(0, maxLength / 2 - 1).join("")}…${characters.slice(-maxLength / 2).join("")}`;
}

getElement("zoom-in").onclick = () => zoom.scaleBy(svg, 1.3);
getElement("zoom-out").onclick = () => zoom.scaleBy(svg, 1 / 1.3);
getElement("zoom-fit").onclick = () => fitDrawing(0);
