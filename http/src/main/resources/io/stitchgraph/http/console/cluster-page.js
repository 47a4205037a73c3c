// The cluster page: this server's view from /v1/status, refreshed periodically.
import { AccessError, callApi } from "./api.js";
import {
  createBadge,
  createElement,
  formatNumber,
  getElement,
  renderStatistics,
  renderTable,
  setNotice,
  updateChildren,
} from "./dom.js";

const REFRESH_INTERVAL_MILLIS = 2000;
const PROBE_TIMEOUT_MILLIS = 1000;
const ROOT_GROUP_ID = 4096;
const STATUS_TIMEOUT_MILLIS = 3000;
const SEVERITY_BY_STATE = { up: "good", down: "bad", unknown: "warning" };

/** The other servers of the last status. */
let otherServers = [];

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
      "bad",
      `This server has no news of the servers ${listIds("unknown").join(", ")}. Either they are down, or it is cut off: follow their links to find out.`,
    ]);
  }
  const waitingReplicas = status.replicas.filter((replica) => replica.waitReason !== null);
  for (const [reason, replicas] of Map.groupBy(waitingReplicas, (replica) => replica.waitReason)) {
    const names = replicas.map((replica) => formatGroupName(replica.groupId));
    problems.push(["warning", `Not ready on this server (${names.join(", ")}): ${reason}`]);
  }
  const notices = problems.map(([severity, text]) => createElement("p", { className: `notice ${severity}` }, text));
  updateChildren(getElement("problems"), notices);
  getElement("problems").hidden = notices.length === 0;
}

/** Returns [severity, text]. probeError is null if a fresh read has just succeeded. */
function assessService(status, groups, probeError) {
  if (probeError) return ["bad", `This server does not serve checks. A fresh read failed: ${probeError.message}`];
  const upIds = status.servers.filter((server) => server.state === "up").map((server) => server.id);
  const stoppedGroups = groups.filter(
    ({ id, leader, replicas }) =>
      leader === null ||
      2 * replicas.filter((serverId) => upIds.includes(serverId)).length <= replicas.length ||
      status.replicas.some((replica) => replica.groupId === id && replica.waitReason?.startsWith("suspended")),
  );
  if (stoppedGroups.length > 0) {
    const names = stoppedGroups.map((group) => formatGroupName(group.id)).join(", ");
    return ["bad", `The cluster refuses the checks that need: ${names}.`];
  }
  if (status.writeRefusal) return ["bad", "The cluster serves reads, but refuses writes and their checks."];
  return upIds.length < status.servers.length
    ? ["warning", "The cluster serves checks, but not all of its servers are up."]
    : ["good", "The cluster serves checks."];
}

function renderStatus(status, probeError) {
  const groups = [{ ...status.root, id: ROOT_GROUP_ID }, ...status.shards];
  const localReplicas = new Map(status.replicas.map((replica) => [replica.groupId, replica]));
  const leaderCount = groups.filter((group) => group.leader !== null).length;
  const upCount = status.servers.filter((server) => server.state === "up").length;
  const [severity, text] = assessService(status, groups, probeError);
  getElement("service").className = `notice wide ${severity}`;
  updateChildren(getElement("service"), [new Text(text)]);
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
    Component: ({ componentId }) =>
      createElement("a", { href: `./?${new URLSearchParams({ component: componentId })}` }, componentId),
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

/** A server's status does not prove that it reaches the root's majority, but a fresh read does. Resolves to its error. */
async function probeFreshRead() {
  const options = { body: { nodes: [] }, timeoutMillis: STATUS_TIMEOUT_MILLIS };
  try {
    await callApi("components", { timeoutMillis: PROBE_TIMEOUT_MILLIS }, options);
    return null;
  } catch (error) {
    return error;
  }
}

/** The last status would show this server as up, so only its links to the other servers stay. */
function renderFailure(error) {
  setNotice("error", error.message);
  getElement("cluster").hidden = true;
  const links = otherServers.map((server) => createElement("li", {}, createServerLink(server)));
  updateChildren(getElement("other-server-links"), links);
  getElement("other-servers").hidden = links.length === 0;
}

async function refreshStatus() {
  try {
    const status = await callApi("status", {}, { timeoutMillis: STATUS_TIMEOUT_MILLIS });
    otherServers = status.servers.filter((server) => server.id !== status.serverId);
    renderStatus(status, await probeFreshRead());
    setNotice("error", "");
    getElement("other-servers").hidden = true;
  } catch (error) {
    renderFailure(error);
    if (error instanceof AccessError) return;
  }
  setTimeout(refreshStatus, REFRESH_INTERVAL_MILLIS);
}

refreshStatus();
