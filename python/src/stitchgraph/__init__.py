"""The Python client of Stitchgraph. docs/python.md describes it."""

from stitchgraph._async_client import AsyncClient
from stitchgraph._client import Client
from stitchgraph._errors import SkippedNodesError, StitchgraphError, UnknownOutcomeError
from stitchgraph._model import (
    ChangeEvent,
    ChangePage,
    Component,
    ComponentsResult,
    ConnectedResult,
    Edge,
    EdgePage,
    MemberPage,
    NearestBan,
    Path,
    PathEdge,
    PathResult,
    SearchLimits,
    WriteResult,
)
from stitchgraph._options import ClientOptions

__all__ = [
    "AsyncClient",
    "ChangeEvent",
    "ChangePage",
    "Client",
    "ClientOptions",
    "Component",
    "ComponentsResult",
    "ConnectedResult",
    "Edge",
    "EdgePage",
    "MemberPage",
    "NearestBan",
    "Path",
    "PathEdge",
    "PathResult",
    "SearchLimits",
    "SkippedNodesError",
    "StitchgraphError",
    "UnknownOutcomeError",
    "WriteResult",
]
