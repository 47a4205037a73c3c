// Draws a component as SVG with a d3 force layout.
/* global d3 */
import { createElement, getElement } from "./dom.js";

const NODE_RADIUS = 11;
const LAYOUT_TICK_COUNT = 250;
const MAX_LABELED_NODE_COUNT = 70;
const MAX_LABEL_LENGTH = 22;
const MAX_LEGEND_TYPE_COUNT = 10;
const MAX_INITIAL_SCALE = 1.5;

// Red is reserved for banned nodes.
const getTypeColor = d3.scaleOrdinal(
  ["account", "card", "device", "address"],
  ["#4c6ef5", "#f59f00", "#12b886", "#ae5bd6", "#22b8cf", "#82c91e", "#a47551", "#868e96"],
);

/** The nodes of the previous drawing, so that stepping between versions starts from the same positions. */
let previousNodes = new Map();

function getNodeType(key) {
  const separatorIndex = key.indexOf(":");
  return separatorIndex > 0 ? key.slice(0, separatorIndex) : "no type";
}

export function createTypeMarker(key) {
  const marker = createElement("span", { className: "marker" });
  marker.style.background = getTypeColor(getNodeType(key));
  return marker;
}

export function drawGraph({ keys, edges, bannedKeys, focusKey, onSelect }) {
  const nodes = keys.map((key) => ({ key, x: previousNodes.get(key)?.x, y: previousNodes.get(key)?.y }));
  previousNodes = new Map(nodes.map((node) => [node.key, node]));
  const links = mergeParallelEdges(edges);
  const isDense = nodes.length > MAX_LABELED_NODE_COUNT;
  computeLayout(nodes, links, isDense);

  const svg = d3.select("#drawing").classed("dense", isDense);
  svg.selectChildren().remove();
  const canvas = svg.append("g");
  const linkGroups = canvas.selectAll(".link").data(links).join("g").attr("class", "link");
  linkGroups.append("path");
  linkGroups.append("text").text((link) => abbreviateLabel(link.label));
  linkGroups.append("title").text((link) => link.descriptions.join("\n"));

  const nodeGroups = canvas
    .selectAll(".node")
    .data(nodes)
    .join("g")
    .attr("class", "node")
    .classed("banned", (node) => bannedKeys.has(node.key))
    .classed("focus", (node) => node.key === focusKey)
    .on("click", (_, node) => onSelect(node.key));
  nodeGroups
    .append("circle")
    .attr("class", "halo")
    .attr("r", NODE_RADIUS + 6);
  nodeGroups
    .append("circle")
    .attr("class", "body")
    .attr("r", NODE_RADIUS)
    .attr("fill", (node) => getTypeColor(getNodeType(node.key)));
  nodeGroups.filter(".banned").append("path").attr("d", "M-4-4L4 4M4-4L-4 4");
  nodeGroups
    .append("text")
    .attr("y", NODE_RADIUS + 17)
    .text((node) => abbreviateLabel(node.key));
  nodeGroups.append("title").text((node) => node.key);

  const updatePositions = () => {
    linkGroups.select("path").attr("d", formatLinkPath);
    linkGroups.select("text").attr("transform", formatLabelTransform);
    nodeGroups.attr("transform", ({ x, y }) => `translate(${x},${y})`);
  };
  nodeGroups.call(
    d3.drag().on("drag", ({ x, y }, node) => {
      Object.assign(node, { x, y });
      updatePositions();
    }),
  );
  updatePositions();
  enableZoom(svg, canvas, nodes);
  renderLegend(keys);
}

export function highlightNode(key) {
  d3.selectAll("#drawing .node").classed("selected", (node) => node.key === key);
  d3.selectAll("#drawing .link").classed("selected", ({ source, target }) => source.key === key || target.key === key);
}

/** Returns one link for each pair of nodes, labeled with the types of all edges between them. */
function mergeParallelEdges(edges) {
  return d3
    .groups(edges, (edge) => [edge.source, edge.target].sort().join("\n"))
    .map(([, group]) => ({
      source: group[0].source,
      target: group[0].target,
      label: [...new Set(group.map((edge) => edge.type))].join(", "),
      descriptions: group.map((edge) => `${edge.source} → ${edge.target}: ${edge.type}, since version ${edge.version}`),
    }));
}

/** The first phase has no collisions and little friction, so that branches can pass each other and edges cross less. */
function computeLayout(nodes, links, isDense) {
  const simulation = d3
    .forceSimulation(nodes)
    .force(
      "link",
      d3
        .forceLink(links)
        .id((node) => node.key)
        .distance(isDense ? 40 : 105),
    )
    .force("charge", d3.forceManyBody().strength(isDense ? -90 : -600))
    .force("y", d3.forceY().strength(0.02))
    .stop();
  if (!isDense)
    simulation.velocityDecay(0.1).alphaTarget(0.5).tick(LAYOUT_TICK_COUNT).velocityDecay(0.4).alphaTarget(0);
  simulation
    .force("collision", d3.forceCollide(isDense ? NODE_RADIUS + 6 : 50))
    .force("x", d3.forceX().strength(isDense ? 0.05 : 0.045))
    .force("y", d3.forceY().strength(isDense ? 0.09 : 0.05))
    .tick(LAYOUT_TICK_COUNT);
}

function formatLinkPath({ source, target }) {
  return source === target
    ? `M${source.x},${source.y}c-45,-55 45,-55 0,0`
    : `M${source.x},${source.y}L${target.x},${target.y}`;
}

function formatLabelTransform({ source, target }) {
  if (source === target) return `translate(${source.x},${source.y - 48})`;
  const degrees = (Math.atan((target.y - source.y) / (target.x - source.x)) * 180) / Math.PI;
  return `translate(${(source.x + target.x) / 2},${(source.y + target.y) / 2}) rotate(${degrees})`;
}

function enableZoom(svg, canvas, nodes) {
  const zoom = d3
    .zoom()
    .scaleExtent([0.1, 6])
    .on("zoom", ({ transform }) => canvas.attr("transform", transform));
  const { width, height } = svg.node().getBoundingClientRect();
  const [left = 0, right = 0] = d3.extent(nodes, (node) => node.x);
  const [top = 0, bottom = 0] = d3.extent(nodes, (node) => node.y);
  const scale = Math.min(MAX_INITIAL_SCALE, width / (right - left + 180), height / (bottom - top + 110));
  svg.call(zoom).call(
    zoom.transform,
    d3.zoomIdentity
      .translate(width / 2, height / 2)
      .scale(scale)
      .translate(-(left + right) / 2, -(top + bottom) / 2 - 8),
  );
}

function renderLegend(keys) {
  const entries = d3
    .sort(d3.groups(keys, getNodeType), ([, group]) => -group.length)
    .slice(0, MAX_LEGEND_TYPE_COUNT)
    .map(([type, group]) => createElement("li", {}, createTypeMarker(group[0]), abbreviateLabel(type)));
  getElement("legend").replaceChildren(
    ...entries,
    createElement("li", {}, createElement("span", { className: "marker banned" }), "banned"),
    createElement("li", { className: "hint" }, "Click a node to select it. Drag to move, scroll to zoom."),
  );
}

function abbreviateLabel(text) {
  const characters = [...text];
  return characters.length <= MAX_LABEL_LENGTH ? text : `${characters.slice(0, MAX_LABEL_LENGTH - 1).join("")}…`;
}
