"""The calls of the client, for asyncio."""

import asyncio
import uuid
from collections.abc import Iterable, Sequence
from datetime import datetime

from stitchgraph import _codec as codec
from stitchgraph._call import Call
from stitchgraph._errors import SkippedNodesError
from stitchgraph._model import (
    ChangePage,
    Component,
    ComponentsResult,
    ConnectedResult,
    EdgePage,
    MemberPage,
    PathResult,
    SearchLimits,
    WriteResult,
)
from stitchgraph._options import ClientOptions, check_positive
from stitchgraph._pool import StreamPool
from stitchgraph._schema import stitchgraph_pb2 as schema

_DEFAULT_OPTIONS = ClientOptions()
_DEFAULT_LIMITS = SearchLimits()


class AsyncClient:
    """Calls one cluster from one event loop. Each call returns an exact answer, or raises StitchgraphError.

    A read is fresh, unless it has `max_lag_millis` or `version`. `timeout_seconds` covers all attempts of a call.
    """

    def __init__(self, urls: str | Sequence[str], options: ClientOptions = _DEFAULT_OPTIONS) -> None:
        """Takes the base URLs of one or more servers, as a list or separated by commas. The first call connects."""
        self._options = options
        self._pool = StreamPool(urls, options)

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._pool.close()

    async def write_edges(
        self,
        edges: Iterable[codec.EdgeTuple],
        *,
        check: Iterable[str] = (),
        nearest_ban: SearchLimits | None = None,
        max_lag_millis: int | None = None,
        skip_invalid: bool = False,
        timeout_seconds: float | None = None,
    ) -> WriteResult:
        """Stores `edges`, and reads the components of `check` at the version that contains them.

        With `nearest_ban`, it also searches from each key of `check`, in edges that may be `max_lag_millis` old.
        """
        check_nodes = codec.list_items("check", check)
        write = schema.WriteEdges(
            edges=(codec.encode_edge(edge, skip_invalid) for edge in codec.list_items("edges", edges)),
            check=map(codec.encode_key, check_nodes),
            skip_invalid=skip_invalid,
        )
        if nearest_ban is not None:
            write.nearest_ban.CopyFrom(
                schema.NearestBanQuery(limits=codec.encode_limits(nearest_ban), max_lag_millis=max_lag_millis)
            )
        elif max_lag_millis is not None:
            raise ValueError(f"max_lag_millis={max_lag_millis} requires nearest_ban")
        response = await self._execute(schema.Request(write_edges=write), "edges_written", timeout_seconds)
        result = response.edges_written
        components = codec.decode_components(check_nodes, result.components)
        return WriteResult(result.version, components, list(result.skipped_edges))

    async def ban_nodes(
        self,
        nodes: Iterable[str],
        *,
        reason: str | None = None,
        reference: str | None = None,
        based_on_version: int | None = None,
        timeout_seconds: float | None = None,
    ) -> int:
        """Bans `nodes`, and returns the version. A node that was unbanned after `based_on_version` is skipped."""
        write = codec.encode_ban_write(nodes, True, reason, reference)
        return await self._change_bans(write, based_on_version, timeout_seconds)

    async def unban_nodes(
        self,
        nodes: Iterable[str],
        *,
        reason: str | None = None,
        reference: str | None = None,
        based_on_version: int | None = None,
        timeout_seconds: float | None = None,
    ) -> int:
        """Unbans `nodes`, and returns the version. A node that was banned after `based_on_version` is skipped."""
        write = codec.encode_ban_write(nodes, False, reason, reference)
        return await self._change_bans(write, based_on_version, timeout_seconds)

    async def read_version(self, *, timeout_seconds: float | None = None) -> int:
        """Returns a version that contains every write that was acknowledged before this call."""
        return (await self.read_components([], timeout_seconds=timeout_seconds)).version

    async def find_version(self, time: datetime, *, timeout_seconds: float | None = None) -> int:
        """Returns the newest version that was committed by `time`, which must have a time zone."""
        request = schema.Request(find_version=schema.FindVersion(epoch_millis=codec.encode_time(time)))
        return (await self._execute(request, "version_time", timeout_seconds)).version_time.version

    async def read_connected(
        self,
        first_node: str,
        second_node: str,
        *,
        max_lag_millis: int | None = None,
        version: int | None = None,
        timeout_seconds: float | None = None,
    ) -> ConnectedResult:
        read = schema.ReadConnected(
            a=codec.encode_key(first_node),
            b=codec.encode_key(second_node),
            mode=codec.encode_read_mode(max_lag_millis, version),
        )
        result = (await self._execute(schema.Request(read_connected=read), "connected", timeout_seconds)).connected
        return ConnectedResult(result.connected, result.version, codec.decode_lag(result))

    async def read_components(
        self,
        nodes: Iterable[str],
        *,
        max_lag_millis: int | None = None,
        version: int | None = None,
        timeout_seconds: float | None = None,
    ) -> ComponentsResult:
        """Reads all of `nodes` at one version."""
        node_list = codec.list_items("nodes", nodes)
        read = schema.ReadComponents(
            nodes=map(codec.encode_key, node_list), mode=codec.encode_read_mode(max_lag_millis, version)
        )
        result = (await self._execute(schema.Request(read_components=read), "components", timeout_seconds)).components
        components = codec.decode_components(node_list, result.components)
        return ComponentsResult(components, result.version, codec.decode_lag(result))

    async def read_component(
        self, node: str, *, version: int | None = None, timeout_seconds: float | None = None
    ) -> Component:
        return (await self.read_components([node], version=version, timeout_seconds=timeout_seconds)).components[0]

    async def find_path(
        self,
        nodes: Iterable[str],
        limits: SearchLimits = _DEFAULT_LIMITS,
        *,
        target: str | None = None,
        max_lag_millis: int | None = None,
        version: int | None = None,
        timeout_seconds: float | None = None,
    ) -> PathResult:
        """Returns a shortest path from any of `nodes` to `target`, or without one to a banned node."""
        search = schema.FindPath(
            nodes=map(codec.encode_key, codec.list_items("nodes", nodes)),
            target=None if target is None else codec.encode_key(target),
            limits=codec.encode_limits(limits),
            mode=codec.encode_read_mode(max_lag_millis, version),
        )
        response = await self._execute(schema.Request(find_path=search), "path_result", timeout_seconds)
        return codec.decode_path_result(response.path_result)

    async def read_member_page(
        self,
        node: str | None = None,
        *,
        component_id: str | None = None,
        cursor: str | None = None,
        banned_only: bool = False,
        limit: int | None = None,
        max_lag_millis: int | None = None,
        version: int | None = None,
        timeout_seconds: float | None = None,
    ) -> MemberPage:
        """Reads the first page of the members of `node`'s component or of `component_id`, or the page at `cursor`."""
        if [node, component_id, cursor].count(None) != 2:
            raise ValueError("exactly one of node, component_id and cursor is required")
        listing = schema.ListMembers(
            node=None if node is None else codec.encode_key(node),
            component_id=component_id,
            cursor=cursor,
            limit=limit,
            banned_only=banned_only,
            mode=codec.encode_read_mode(max_lag_millis, version),
        )
        response = await self._execute(schema.Request(list_members=listing), "member_page", timeout_seconds)
        return codec.decode_member_page(response.member_page)

    async def read_neighbor_page(
        self,
        node: str | None = None,
        *,
        cursor: str | None = None,
        limit: int | None = None,
        max_lag_millis: int | None = None,
        version: int | None = None,
        timeout_seconds: float | None = None,
    ) -> EdgePage:
        """Reads the first page of the edges that start or end at `node`, or the page at `cursor`."""
        if (node is None) == (cursor is None):
            raise ValueError("exactly one of node and cursor is required")
        listing = schema.ListNeighbors(
            node=None if node is None else codec.encode_key(node),
            cursor=cursor,
            limit=limit,
            mode=codec.encode_read_mode(max_lag_millis, version),
        )
        response = await self._execute(schema.Request(list_neighbors=listing), "edge_page", timeout_seconds)
        return codec.decode_edge_page(response.edge_page)

    async def read_changes(
        self,
        *,
        after_version: int | None = None,
        cursor: str | None = None,
        limit: int | None = None,
        wait_millis: int = 0,
        timeout_seconds: float | None = None,
    ) -> ChangePage:
        """Reads a page of the change feed after `after_version`, at `cursor`, or without either from a fresh version.

        If there is no event yet, it waits up to `wait_millis`, which is added to the timeout.
        """
        if after_version is not None and cursor is not None:
            raise ValueError(f"after_version={after_version} and cursor exclude each other")
        read = schema.ReadChanges(after_version=after_version, cursor=cursor, limit=limit, wait_millis=wait_millis)
        deadline = self._compute_deadline(timeout_seconds) + wait_millis / 1000
        response = await self._execute_until(schema.Request(read_changes=read), "change_page", deadline)
        return codec.decode_change_page(response.change_page)

    async def _change_bans(
        self, write: schema.WriteBans, based_on_version: int | None, timeout_seconds: float | None
    ) -> int:
        """All attempts have one version and idempotency key, so a late copy cannot undo a newer decision."""
        deadline = self._compute_deadline(timeout_seconds)
        if based_on_version is None:
            based_on_version = await self.read_version(timeout_seconds=timeout_seconds)
        write.based_on_version = based_on_version
        write.idempotency_key = str(uuid.uuid4())
        result = (await self._execute_until(schema.Request(write_bans=write), "bans_written", deadline)).bans_written
        if result.skipped_nodes:
            raise SkippedNodesError(
                result.version, codec.decode_keys(result.skipped_nodes), codec.decode_keys(result.blocked_nodes)
            )
        return result.version

    def _compute_deadline(self, timeout_seconds: float | None) -> float:
        if timeout_seconds is None:
            timeout_seconds = self._options.timeout_seconds
        check_positive("timeout_seconds", timeout_seconds)
        return asyncio.get_running_loop().time() + timeout_seconds

    async def _execute(
        self, request: schema.Request, result_field: str, timeout_seconds: float | None
    ) -> schema.Response:
        return await self._execute_until(request, result_field, self._compute_deadline(timeout_seconds))

    async def _execute_until(self, request: schema.Request, result_field: str, deadline: float) -> schema.Response:
        return await Call(self._pool, request, result_field, deadline, self._options.failover_delay_seconds).execute()
