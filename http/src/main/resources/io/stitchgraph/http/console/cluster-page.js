// The cluster page: this server's view from /v1/status, refreshed periodically.
import { AccessError, callApi } from "./api.js";
import { createBadge, createElement, formatNumber, getElement, renderStatistics, setNotice } from "./dom.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const ROOT_GROUP_ID = 4096;
const STATUS_TIMEOUT_MILLIS = 3000;
const SEVERITY_BY_STATE = { up: "good", down: "bad", unknown: "warning" };

/** columns maps each heading to a function that returns the cell of an item. */
function renderTable(id, items, columns) {
  const createCell = (value) => createElement("td", {}, typeof value === "number" ? formatNumber(value) : value);
  const headings = Object.keys(columns).map((heading) => createElement("th", { scope: "col" }, heading));
  const rows = items.map((item) =>
    createElement("tr", {}, ...Object.values(columns).map((getValue) => createCell(getValue(item)))),
  );
  getElement(id).replaceChildren(
    createElement("thead", {}, createElement("tr", {}, ...headings)),
    createElement("tbody", {}, ...rows),
  );
}

function createServerLink({ url }) {
  return /^https?:\/\//.test(url)
    ? createElement("a", { href: `${url.replace(/\/$/, "")}/console/cluster.html` }, url)
    : url;
}

function formatReplicas({ replicas, targetReplicas }) {
  const isMoving = replicas.toSorted().join() !== targetReplicas.toSorted().join();
  return isMoving ? `${replicas.join(", ")} → ${targetReplicas.join(", ")}` : replicas.join(", ");
}

function createReplicaState(replica) {
  if (!replica) return "–";
  return replica.waitReason === null
    ? createBadge("good", replica.leader ? "leader" : "follower")
    : createBadge("warning", replica.waitReason);
}

function formatGroupName(groupId) {
  return groupId === ROOT_GROUP_ID ? "root" : `shard ${groupId}`;
}

function renderProblems(status) {
  const problems = status.restore ? [["bad", `A restore is in progress: ${status.restore.description}`]] : [];
  if (status.writeRefusal) problems.push(["bad", `Writes are refused: ${status.writeRefusal}`]);
  if (status.gauges.differing_servers > 0) {
    problems.push(["bad", "The servers use different tokens or placeholders. `stitchgraph status` names them."]);
  }
  const listIds = (state) => status.servers.filter((server) => server.state === state).map((server) => server.id);
  for (const id of listIds("down")) problems.push(["bad", `Server ${id} is down: it is stopped, hung or cut off.`]);
  if (listIds("unknown").length > 0) {
    problems.push([
      "warning",
      `This server is cut off, and does not know the state of: ${listIds("unknown").join(", ")}.`,
    ]);
  }
  const waitingReplicas = status.replicas.filter((replica) => replica.waitReason !== null);
  for (const [reason, replicas] of Map.groupBy(waitingReplicas, (replica) => replica.waitReason)) {
    const names = replicas.map((replica) => formatGroupName(replica.groupId));
    problems.push(["warning", `Not ready on this server (${names.join(", ")}): ${reason}`]);
  }
  const notices = problems.map(([severity, text]) => createElement("p", { className: `notice ${severity}` }, text));
  getElement("problems").replaceChildren(...notices);
  getElement("problems").hidden = notices.length === 0;
}

function renderStatus(status) {
  const groups = [{ ...status.root, id: ROOT_GROUP_ID }, ...status.shards];
  const localReplicas = new Map(status.replicas.map((replica) => [replica.groupId, replica]));
  const leaderCount = groups.filter((group) => group.leader !== null).length;
  const upCount = status.servers.filter((server) => server.state === "up").length;
  renderProblems(status);
  getElement("viewpoint").textContent = `As seen by server ${status.serverId} at ${new Date().toLocaleTimeString()}`;
  renderStatistics("summary", {
    [`Server ${status.serverId}`]: status.ready ? createBadge("good", "ready") : createBadge("warning", "not ready"),
    "Servers up": createBadge(
      upCount === status.servers.length ? "good" : "bad",
      `${upCount} of ${status.servers.length}`,
    ),
    "Groups with a leader": createBadge(
      leaderCount === groups.length ? "good" : "bad",
      `${leaderCount} of ${groups.length}`,
    ),
    Version: String(status.version),
    Nodes: formatNumber(status.graph.nodeCount),
    Components: formatNumber(status.graph.componentCount),
  });
  renderTable("servers", status.servers, {
    Server: (server) => (server.id === status.serverId ? `${server.id} (this server)` : String(server.id)),
    State: (server) => createBadge(SEVERITY_BY_STATE[server.state], server.state),
    URL: createServerLink,
    Machine: (server) => server.machine,
    Zone: (server) => server.zone,
    Replicas: (server) => groups.filter((group) => group.replicas.includes(server.id)).length,
    Leaders: (server) => groups.filter((group) => group.leader === server.id).length,
  });
  renderTable("groups", groups, {
    Group: (group) => formatGroupName(group.id),
    Leader: (group) => (group.leader === null ? createBadge("bad", "none") : `server ${group.leader}`),
    "Replicas on servers": formatReplicas,
    "Replica here": (group) => createReplicaState(localReplicas.get(group.id)),
    "Lag in versions": (group) =>
      localReplicas.has(group.id) ? Math.max(0, status.version - localReplicas.get(group.id).version) : "–",
  });
  renderTable("largest", status.graph.largestComponents, {
    Component: (component) => component.componentId,
    Size: (component) => component.size,
    "Share of nodes": (component) =>
      `${((100 * component.size) / Math.max(component.size, status.graph.nodeCount)).toFixed(1)}%`,
    Banned: (component) => component.bannedCount,
  });
  renderTable("counters", Object.entries({ ...status.counters, ...status.gauges }), {
    Name: ([name]) => name,
    Value: ([, value]) => value,
  });
  getElement("cluster").hidden = false;
}

async function refreshStatus() {
  try {
    renderStatus(await callApi("status", {}, undefined, STATUS_TIMEOUT_MILLIS));
    setNotice("error", "");
  } catch (error) {
    setNotice("error", error.message);
    getElement("cluster").hidden = true; // The previous status would show this server as up.
    if (error instanceof AccessError) return;
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MILLIS);
}

refreshStatus();
