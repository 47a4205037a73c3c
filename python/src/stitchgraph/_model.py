"""The arguments and results of calls."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from stitchgraph._errors import StitchgraphError


class Edge(NamedTuple):
    """An edge to write. A key of None is invalid, so `skip_invalid` skips its edge. An empty type is "link"."""

    source: str | None
    target: str | None
    type: str = "link"


@dataclass(frozen=True, kw_only=True)
class SearchLimits:
    """The limits of a search. None stands for the server's default, and a check requires `max_degree`."""

    max_hops: int | None = None
    max_degree: int | None = None
    edge_types: Sequence[str] | None = None
    max_visited: int | None = None


class PathEdge(NamedTuple):
    """An edge of a path or a page, as it was written. `version` is None if only the check itself has written it."""

    source: str
    target: str
    type: str
    version: int | None


@dataclass(frozen=True)
class Path:
    """A shortest path, or with `found` False the proof that there is none. Its truth value is `found`.

    `reason` and `reference` are those of the ban at the end of a path without a target.
    """

    found: bool
    nodes: Sequence[str]
    edges: Sequence[PathEdge]
    skipped_hub_count: int
    reason: str | None = field(default=None, kw_only=True)
    reference: str | None = field(default=None, kw_only=True)

    def __bool__(self) -> bool:
        return self.found

    @property
    def hops(self) -> int | None:
        return len(self.edges) if self.found else None


@dataclass(frozen=True)
class PathResult(Path):
    """A path at `version`. `lag_millis` is None in a pinned read."""

    version: int
    lag_millis: int | None


@dataclass(frozen=True)
class NearestBan(Path):
    """A path to a ban through the edges of `edge_version` and those of the check."""

    edge_version: int
    lag_millis: int


@dataclass(frozen=True)
class Component:
    """The state of `node` and of its component. `component_id` is None if the node does not exist."""

    node: str
    banned: bool
    component_id: str | None
    size: int
    banned_count: int
    search_outcome: NearestBan | StitchgraphError | None = None

    @property
    def nearest_ban(self) -> NearestBan:
        """The result of the check's search. A failed search raises its error, so it cannot pass for "not found"."""
        if self.search_outcome is None:
            raise ValueError(f"node={self.node!r} was not read by write_edges with nearest_ban")
        if isinstance(self.search_outcome, StitchgraphError):
            raise self.search_outcome
        return self.search_outcome


@dataclass(frozen=True)
class WriteResult:
    """`components` has an item for each key of `check`, and `skipped_edges` has indexes into the edges."""

    version: int
    components: Sequence[Component]
    skipped_edges: Sequence[int]


@dataclass(frozen=True)
class ComponentsResult:
    """`components` has an item for each requested node. `lag_millis` is None in a pinned read."""

    components: Sequence[Component]
    version: int
    lag_millis: int | None


@dataclass(frozen=True)
class MemberPage:
    """Only a `next_cursor` of None ends a listing. `component_id` is None if the component does not exist."""

    members: Sequence[str]
    component_id: str | None
    size: int
    next_cursor: str | None
    version: int
    lag_millis: int | None


@dataclass(frozen=True)
class EdgePage:
    """Like a MemberPage, with the edges of one node. `component_id` and `size` are those of its component."""

    edges: Sequence[PathEdge]
    component_id: str | None
    size: int
    next_cursor: str | None
    version: int
    lag_millis: int | None


@dataclass(frozen=True)
class ChangeEvent:
    """`kind` is "flagged" with the ids and `previous_size`, "ban" with `node` and `banned`, "loaded" or "removed"."""

    kind: str
    version: int
    previous_component_id: str | None = None
    previous_size: int | None = None
    component_id: str | None = None
    node: str | None = None
    banned: bool | None = None


@dataclass(frozen=True)
class ChangePage:
    """Every event up to `resolved_version` is in this page or an earlier one. `latest_version` was fresh."""

    events: Sequence[ChangeEvent]
    resolved_version: int
    latest_version: int
    next_cursor: str


@dataclass(frozen=True)
class ConnectedResult:
    """Its truth value is `connected`. `lag_millis` is None in a pinned read."""

    connected: bool
    version: int
    lag_millis: int | None

    def __bool__(self) -> bool:
        return self.connected
