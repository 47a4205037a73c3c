"""Converts between the model and the messages of the stream."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime, timedelta, timezone
from typing import Any, TypeVar

from stitchgraph._errors import StitchgraphError
from stitchgraph._model import (
    ChangeEvent,
    ChangePage,
    Component,
    Edge,
    EdgePage,
    MemberPage,
    NearestBan,
    PathEdge,
    PathResult,
    SearchLimits,
)
from stitchgraph._schema import stitchgraph_pb2 as schema

EdgeTuple = Edge | tuple[str | None, str | None] | tuple[str | None, str | None, str]

_INVALID_UTF8 = b"\xff"

_Item = TypeVar("_Item")


def encode_key(key: str | None) -> bytes:
    """Leaves all validation to the server, which refuses or skips an empty key and a lone surrogate."""
    if key is None:
        return b""
    if not isinstance(key, str):
        raise TypeError(f"key={key!r} must be a str")
    return key.encode(errors="surrogatepass")


def list_items(name: str, items: Iterable[_Item]) -> list[_Item]:
    """Refuses the collections that iterate over something else than their values: characters, or names of columns."""
    if isinstance(items, str):
        raise TypeError(f"{name}={items!r} must be a list, not one str")
    if isinstance(items, Mapping) or hasattr(items, "columns") or getattr(items, "ndim", 1) != 1:
        raise TypeError(f"{name} must be a list or one column, not a {type(items).__name__}; select its values")
    return list(items)


def encode_edge(edge: EdgeTuple, skip_invalid: bool) -> schema.Edge:
    """With `skip_invalid`, a key or type that is not a str is sent as invalid UTF-8, so the server skips the edge."""
    if not isinstance(edge, tuple | list) or len(edge) not in (2, 3):
        raise TypeError(f"edge={edge!r} must be (source, target) or (source, target, type)")
    fields = Edge(*edge)
    if not skip_invalid and not isinstance(fields.type, str):
        raise TypeError(f"type={fields.type!r} must be a str")
    source, target, edge_type = (
        _INVALID_UTF8 if skip_invalid and not isinstance(field, str) else encode_key(field) for field in fields
    )
    return schema.Edge(source=source, target=target, type=edge_type)


def encode_ban_write(nodes: Iterable[str], banned: bool, reason: str | None, reference: str | None) -> schema.WriteBans:
    keys = map(encode_key, list_items("nodes", nodes))
    return schema.WriteBans(nodes=keys, banned=banned, reason=encode_key(reason), reference=encode_key(reference))


def encode_time(time: datetime) -> int:
    if time.utcoffset() is None:
        raise ValueError(f"time={time} must have a time zone")
    return (time - datetime.fromtimestamp(0, timezone.utc)) // timedelta(milliseconds=1)


def encode_read_mode(max_lag_millis: int | None, version: int | None) -> schema.ReadMode:
    if max_lag_millis is not None and version is not None:
        raise ValueError(f"max_lag_millis={max_lag_millis} and version={version} exclude each other")
    return schema.ReadMode(max_lag_millis=max_lag_millis, version=version)


def encode_limits(limits: SearchLimits) -> schema.SearchLimits:
    edge_types = None if limits.edge_types is None else list_items("edge_types", limits.edge_types)
    if edge_types == []:
        raise ValueError("edge_types must have at least one type, or be None for all types")
    return schema.SearchLimits(
        max_hops=limits.max_hops,
        max_degree=limits.max_degree,
        edge_types=map(encode_key, edge_types or ()),
        max_visited=limits.max_visited,
    )


def decode_keys(keys: Iterable[bytes]) -> list[str]:
    return [key.decode() for key in keys]


def decode_lag(
    result: schema.Connected | schema.Components | schema.PathResult | schema.MemberPage | schema.EdgePage,
) -> int | None:
    return result.lag_millis if result.HasField("lag_millis") else None


def decode_components(nodes: Sequence[str], states: Sequence[schema.NodeState]) -> list[Component]:
    return [
        Component(node, state.banned, state.component_id or None, state.size, state.banned_count, _decode_search(state))
        for node, state in zip(nodes, states, strict=True)
    ]


def decode_path_result(result: schema.PathResult) -> PathResult:
    return PathResult(**_decode_path_fields(result.path), version=result.version, lag_millis=decode_lag(result))


def decode_member_page(page: schema.MemberPage) -> MemberPage:
    members = decode_keys(page.members)
    return MemberPage(
        members, page.component_id or None, page.size, page.next_cursor or None, page.version, decode_lag(page)
    )


def decode_edge_page(page: schema.EdgePage) -> EdgePage:
    edges = list(map(_decode_path_edge, page.edges))
    return EdgePage(
        edges, page.component_id or None, page.size, page.next_cursor or None, page.version, decode_lag(page)
    )


def decode_change_page(page: schema.ChangePage) -> ChangePage:
    events = list(map(_decode_change_event, page.events))
    return ChangePage(events, page.resolved_version, page.latest_version, page.next_cursor)


def _decode_change_event(event: schema.ChangeEvent) -> ChangeEvent:
    if event.kind == "flagged":
        return ChangeEvent(
            event.kind, event.version, event.previous_component_id, event.previous_size, event.component_id
        )
    if event.kind == "ban":
        return ChangeEvent(event.kind, event.version, node=event.node.decode(), banned=event.banned)
    return ChangeEvent(event.kind, event.version)


def _decode_search(state: schema.NodeState) -> NearestBan | StitchgraphError | None:
    search = state.nearest_ban
    if search.HasField("error"):
        return StitchgraphError(search.error.code, search.error.message)
    if search.HasField("path"):
        path_fields = _decode_path_fields(search.path)
        return NearestBan(**path_fields, edge_version=search.edge_version, lag_millis=search.lag_millis)
    return None


def _decode_path_fields(path: schema.Path) -> dict[str, Any]:
    return {
        "found": path.found,
        "nodes": decode_keys(path.nodes),
        "edges": list(map(_decode_path_edge, path.edges)),
        "skipped_hub_count": path.skipped_hub_count,
        "reason": path.reason or None,
        "reference": path.reference or None,
    }


def _decode_path_edge(edge: schema.PathEdge) -> PathEdge:
    version = edge.version if edge.HasField("version") else None
    return PathEdge(edge.source.decode(), edge.target.decode(), edge.type.decode(), version)
