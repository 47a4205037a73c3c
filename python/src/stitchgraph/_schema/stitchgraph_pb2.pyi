from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Request(_message.Message):
    __slots__ = ("id", "timeout_millis", "request_id", "write_edges", "write_bans", "read_connected", "read_components", "find_path", "find_version", "read_changes", "list_members", "list_neighbors")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    WRITE_EDGES_FIELD_NUMBER: _ClassVar[int]
    WRITE_BANS_FIELD_NUMBER: _ClassVar[int]
    READ_CONNECTED_FIELD_NUMBER: _ClassVar[int]
    READ_COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    FIND_PATH_FIELD_NUMBER: _ClassVar[int]
    FIND_VERSION_FIELD_NUMBER: _ClassVar[int]
    READ_CHANGES_FIELD_NUMBER: _ClassVar[int]
    LIST_MEMBERS_FIELD_NUMBER: _ClassVar[int]
    LIST_NEIGHBORS_FIELD_NUMBER: _ClassVar[int]
    id: int
    timeout_millis: int
    request_id: str
    write_edges: WriteEdges
    write_bans: WriteBans
    read_connected: ReadConnected
    read_components: ReadComponents
    find_path: FindPath
    find_version: FindVersion
    read_changes: ReadChanges
    list_members: ListMembers
    list_neighbors: ListNeighbors
    def __init__(self, id: _Optional[int] = ..., timeout_millis: _Optional[int] = ..., request_id: _Optional[str] = ..., write_edges: _Optional[_Union[WriteEdges, _Mapping]] = ..., write_bans: _Optional[_Union[WriteBans, _Mapping]] = ..., read_connected: _Optional[_Union[ReadConnected, _Mapping]] = ..., read_components: _Optional[_Union[ReadComponents, _Mapping]] = ..., find_path: _Optional[_Union[FindPath, _Mapping]] = ..., find_version: _Optional[_Union[FindVersion, _Mapping]] = ..., read_changes: _Optional[_Union[ReadChanges, _Mapping]] = ..., list_members: _Optional[_Union[ListMembers, _Mapping]] = ..., list_neighbors: _Optional[_Union[ListNeighbors, _Mapping]] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ("id", "error", "edges_written", "bans_written", "connected", "components", "routing", "path_result", "version_time", "change_page", "member_page", "edge_page")
    ID_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    EDGES_WRITTEN_FIELD_NUMBER: _ClassVar[int]
    BANS_WRITTEN_FIELD_NUMBER: _ClassVar[int]
    CONNECTED_FIELD_NUMBER: _ClassVar[int]
    COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    ROUTING_FIELD_NUMBER: _ClassVar[int]
    PATH_RESULT_FIELD_NUMBER: _ClassVar[int]
    VERSION_TIME_FIELD_NUMBER: _ClassVar[int]
    CHANGE_PAGE_FIELD_NUMBER: _ClassVar[int]
    MEMBER_PAGE_FIELD_NUMBER: _ClassVar[int]
    EDGE_PAGE_FIELD_NUMBER: _ClassVar[int]
    id: int
    error: Error
    edges_written: EdgesWritten
    bans_written: BansWritten
    connected: Connected
    components: Components
    routing: Routing
    path_result: PathResult
    version_time: VersionTime
    change_page: ChangePage
    member_page: MemberPage
    edge_page: EdgePage
    def __init__(self, id: _Optional[int] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., edges_written: _Optional[_Union[EdgesWritten, _Mapping]] = ..., bans_written: _Optional[_Union[BansWritten, _Mapping]] = ..., connected: _Optional[_Union[Connected, _Mapping]] = ..., components: _Optional[_Union[Components, _Mapping]] = ..., routing: _Optional[_Union[Routing, _Mapping]] = ..., path_result: _Optional[_Union[PathResult, _Mapping]] = ..., version_time: _Optional[_Union[VersionTime, _Mapping]] = ..., change_page: _Optional[_Union[ChangePage, _Mapping]] = ..., member_page: _Optional[_Union[MemberPage, _Mapping]] = ..., edge_page: _Optional[_Union[EdgePage, _Mapping]] = ...) -> None: ...

class Edge(_message.Message):
    __slots__ = ("source", "target", "type")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    source: bytes
    target: bytes
    type: bytes
    def __init__(self, source: _Optional[bytes] = ..., target: _Optional[bytes] = ..., type: _Optional[bytes] = ...) -> None: ...

class WriteEdges(_message.Message):
    __slots__ = ("edges", "check", "skip_placeholders", "skip_invalid", "nearest_ban")
    EDGES_FIELD_NUMBER: _ClassVar[int]
    CHECK_FIELD_NUMBER: _ClassVar[int]
    SKIP_PLACEHOLDERS_FIELD_NUMBER: _ClassVar[int]
    SKIP_INVALID_FIELD_NUMBER: _ClassVar[int]
    NEAREST_BAN_FIELD_NUMBER: _ClassVar[int]
    edges: _containers.RepeatedCompositeFieldContainer[Edge]
    check: _containers.RepeatedScalarFieldContainer[bytes]
    skip_placeholders: bool
    skip_invalid: bool
    nearest_ban: NearestBanQuery
    def __init__(self, edges: _Optional[_Iterable[_Union[Edge, _Mapping]]] = ..., check: _Optional[_Iterable[bytes]] = ..., skip_placeholders: _Optional[bool] = ..., skip_invalid: _Optional[bool] = ..., nearest_ban: _Optional[_Union[NearestBanQuery, _Mapping]] = ...) -> None: ...

class EdgesWritten(_message.Message):
    __slots__ = ("version", "components", "skipped_edges")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_EDGES_FIELD_NUMBER: _ClassVar[int]
    version: int
    components: _containers.RepeatedCompositeFieldContainer[NodeState]
    skipped_edges: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, version: _Optional[int] = ..., components: _Optional[_Iterable[_Union[NodeState, _Mapping]]] = ..., skipped_edges: _Optional[_Iterable[int]] = ...) -> None: ...

class WriteBans(_message.Message):
    __slots__ = ("nodes", "banned", "based_on_version", "idempotency_key", "reason", "reference")
    NODES_FIELD_NUMBER: _ClassVar[int]
    BANNED_FIELD_NUMBER: _ClassVar[int]
    BASED_ON_VERSION_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    banned: bool
    based_on_version: int
    idempotency_key: str
    reason: bytes
    reference: bytes
    def __init__(self, nodes: _Optional[_Iterable[bytes]] = ..., banned: _Optional[bool] = ..., based_on_version: _Optional[int] = ..., idempotency_key: _Optional[str] = ..., reason: _Optional[bytes] = ..., reference: _Optional[bytes] = ...) -> None: ...

class BansWritten(_message.Message):
    __slots__ = ("version", "skipped_nodes", "blocked_nodes")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_NODES_FIELD_NUMBER: _ClassVar[int]
    BLOCKED_NODES_FIELD_NUMBER: _ClassVar[int]
    version: int
    skipped_nodes: _containers.RepeatedScalarFieldContainer[bytes]
    blocked_nodes: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, version: _Optional[int] = ..., skipped_nodes: _Optional[_Iterable[bytes]] = ..., blocked_nodes: _Optional[_Iterable[bytes]] = ...) -> None: ...

class ReadMode(_message.Message):
    __slots__ = ("max_lag_millis", "version")
    MAX_LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    max_lag_millis: int
    version: int
    def __init__(self, max_lag_millis: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class ReadConnected(_message.Message):
    __slots__ = ("a", "b", "mode")
    A_FIELD_NUMBER: _ClassVar[int]
    B_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    a: bytes
    b: bytes
    mode: ReadMode
    def __init__(self, a: _Optional[bytes] = ..., b: _Optional[bytes] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class Connected(_message.Message):
    __slots__ = ("connected", "version", "lag_millis")
    CONNECTED_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    connected: bool
    version: int
    lag_millis: int
    def __init__(self, connected: _Optional[bool] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class ReadComponents(_message.Message):
    __slots__ = ("nodes", "mode")
    NODES_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    mode: ReadMode
    def __init__(self, nodes: _Optional[_Iterable[bytes]] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class Components(_message.Message):
    __slots__ = ("components", "version", "lag_millis")
    COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    components: _containers.RepeatedCompositeFieldContainer[NodeState]
    version: int
    lag_millis: int
    def __init__(self, components: _Optional[_Iterable[_Union[NodeState, _Mapping]]] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class NodeState(_message.Message):
    __slots__ = ("component_id", "banned", "size", "banned_count", "nearest_ban")
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    BANNED_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    BANNED_COUNT_FIELD_NUMBER: _ClassVar[int]
    NEAREST_BAN_FIELD_NUMBER: _ClassVar[int]
    component_id: str
    banned: bool
    size: int
    banned_count: int
    nearest_ban: NearestBan
    def __init__(self, component_id: _Optional[str] = ..., banned: _Optional[bool] = ..., size: _Optional[int] = ..., banned_count: _Optional[int] = ..., nearest_ban: _Optional[_Union[NearestBan, _Mapping]] = ...) -> None: ...

class SearchLimits(_message.Message):
    __slots__ = ("max_hops", "max_degree", "edge_types", "max_visited")
    MAX_HOPS_FIELD_NUMBER: _ClassVar[int]
    MAX_DEGREE_FIELD_NUMBER: _ClassVar[int]
    EDGE_TYPES_FIELD_NUMBER: _ClassVar[int]
    MAX_VISITED_FIELD_NUMBER: _ClassVar[int]
    max_hops: int
    max_degree: int
    edge_types: _containers.RepeatedScalarFieldContainer[bytes]
    max_visited: int
    def __init__(self, max_hops: _Optional[int] = ..., max_degree: _Optional[int] = ..., edge_types: _Optional[_Iterable[bytes]] = ..., max_visited: _Optional[int] = ...) -> None: ...

class FindPath(_message.Message):
    __slots__ = ("nodes", "target", "limits", "mode")
    NODES_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    LIMITS_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    target: bytes
    limits: SearchLimits
    mode: ReadMode
    def __init__(self, nodes: _Optional[_Iterable[bytes]] = ..., target: _Optional[bytes] = ..., limits: _Optional[_Union[SearchLimits, _Mapping]] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class PathResult(_message.Message):
    __slots__ = ("path", "version", "lag_millis")
    PATH_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    path: Path
    version: int
    lag_millis: int
    def __init__(self, path: _Optional[_Union[Path, _Mapping]] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class Path(_message.Message):
    __slots__ = ("found", "nodes", "edges", "skipped_hub_count", "reason", "reference")
    FOUND_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    EDGES_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_HUB_COUNT_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    found: bool
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    edges: _containers.RepeatedCompositeFieldContainer[PathEdge]
    skipped_hub_count: int
    reason: str
    reference: str
    def __init__(self, found: _Optional[bool] = ..., nodes: _Optional[_Iterable[bytes]] = ..., edges: _Optional[_Iterable[_Union[PathEdge, _Mapping]]] = ..., skipped_hub_count: _Optional[int] = ..., reason: _Optional[str] = ..., reference: _Optional[str] = ...) -> None: ...

class PathEdge(_message.Message):
    __slots__ = ("source", "target", "type", "version")
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    source: bytes
    target: bytes
    type: bytes
    version: int
    def __init__(self, source: _Optional[bytes] = ..., target: _Optional[bytes] = ..., type: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class NearestBanQuery(_message.Message):
    __slots__ = ("limits", "max_lag_millis")
    LIMITS_FIELD_NUMBER: _ClassVar[int]
    MAX_LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    limits: SearchLimits
    max_lag_millis: int
    def __init__(self, limits: _Optional[_Union[SearchLimits, _Mapping]] = ..., max_lag_millis: _Optional[int] = ...) -> None: ...

class NearestBan(_message.Message):
    __slots__ = ("path", "error", "edge_version", "lag_millis")
    PATH_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    EDGE_VERSION_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    path: Path
    error: Error
    edge_version: int
    lag_millis: int
    def __init__(self, path: _Optional[_Union[Path, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., edge_version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class FindVersion(_message.Message):
    __slots__ = ("epoch_millis",)
    EPOCH_MILLIS_FIELD_NUMBER: _ClassVar[int]
    epoch_millis: int
    def __init__(self, epoch_millis: _Optional[int] = ...) -> None: ...

class VersionTime(_message.Message):
    __slots__ = ("version", "epoch_millis")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    EPOCH_MILLIS_FIELD_NUMBER: _ClassVar[int]
    version: int
    epoch_millis: int
    def __init__(self, version: _Optional[int] = ..., epoch_millis: _Optional[int] = ...) -> None: ...

class ReadChanges(_message.Message):
    __slots__ = ("after_version", "cursor", "limit", "wait_millis")
    AFTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    after_version: int
    cursor: str
    limit: int
    wait_millis: int
    def __init__(self, after_version: _Optional[int] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., wait_millis: _Optional[int] = ...) -> None: ...

class ChangePage(_message.Message):
    __slots__ = ("events", "resolved_version", "latest_version", "next_cursor")
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_VERSION_FIELD_NUMBER: _ClassVar[int]
    LATEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[ChangeEvent]
    resolved_version: int
    latest_version: int
    next_cursor: str
    def __init__(self, events: _Optional[_Iterable[_Union[ChangeEvent, _Mapping]]] = ..., resolved_version: _Optional[int] = ..., latest_version: _Optional[int] = ..., next_cursor: _Optional[str] = ...) -> None: ...

class ChangeEvent(_message.Message):
    __slots__ = ("kind", "version", "previous_component_id", "previous_size", "component_id", "node", "banned")
    KIND_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_SIZE_FIELD_NUMBER: _ClassVar[int]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    BANNED_FIELD_NUMBER: _ClassVar[int]
    kind: str
    version: int
    previous_component_id: str
    previous_size: int
    component_id: str
    node: bytes
    banned: bool
    def __init__(self, kind: _Optional[str] = ..., version: _Optional[int] = ..., previous_component_id: _Optional[str] = ..., previous_size: _Optional[int] = ..., component_id: _Optional[str] = ..., node: _Optional[bytes] = ..., banned: _Optional[bool] = ...) -> None: ...

class ListMembers(_message.Message):
    __slots__ = ("node", "component_id", "cursor", "limit", "banned_only", "mode")
    NODE_FIELD_NUMBER: _ClassVar[int]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    BANNED_ONLY_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    node: bytes
    component_id: str
    cursor: str
    limit: int
    banned_only: bool
    mode: ReadMode
    def __init__(self, node: _Optional[bytes] = ..., component_id: _Optional[str] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., banned_only: _Optional[bool] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class MemberPage(_message.Message):
    __slots__ = ("members", "component_id", "size", "next_cursor", "version", "lag_millis")
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    members: _containers.RepeatedScalarFieldContainer[bytes]
    component_id: str
    size: int
    next_cursor: str
    version: int
    lag_millis: int
    def __init__(self, members: _Optional[_Iterable[bytes]] = ..., component_id: _Optional[str] = ..., size: _Optional[int] = ..., next_cursor: _Optional[str] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class ListNeighbors(_message.Message):
    __slots__ = ("node", "cursor", "limit", "mode")
    NODE_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    node: bytes
    cursor: str
    limit: int
    mode: ReadMode
    def __init__(self, node: _Optional[bytes] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class EdgePage(_message.Message):
    __slots__ = ("edges", "component_id", "size", "next_cursor", "version", "lag_millis")
    EDGES_FIELD_NUMBER: _ClassVar[int]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    edges: _containers.RepeatedCompositeFieldContainer[PathEdge]
    component_id: str
    size: int
    next_cursor: str
    version: int
    lag_millis: int
    def __init__(self, edges: _Optional[_Iterable[_Union[PathEdge, _Mapping]]] = ..., component_id: _Optional[str] = ..., size: _Optional[int] = ..., next_cursor: _Optional[str] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ("code", "message")
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...

class Routing(_message.Message):
    __slots__ = ("cluster_id", "server_id", "hash_seed", "servers", "shards")
    class Server(_message.Message):
        __slots__ = ("id", "url", "avoid", "zone")
        ID_FIELD_NUMBER: _ClassVar[int]
        URL_FIELD_NUMBER: _ClassVar[int]
        AVOID_FIELD_NUMBER: _ClassVar[int]
        ZONE_FIELD_NUMBER: _ClassVar[int]
        id: int
        url: str
        avoid: bool
        zone: str
        def __init__(self, id: _Optional[int] = ..., url: _Optional[str] = ..., avoid: _Optional[bool] = ..., zone: _Optional[str] = ...) -> None: ...
    class Shard(_message.Message):
        __slots__ = ("leader", "replicas")
        LEADER_FIELD_NUMBER: _ClassVar[int]
        REPLICAS_FIELD_NUMBER: _ClassVar[int]
        leader: int
        replicas: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, leader: _Optional[int] = ..., replicas: _Optional[_Iterable[int]] = ...) -> None: ...
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    SERVER_ID_FIELD_NUMBER: _ClassVar[int]
    HASH_SEED_FIELD_NUMBER: _ClassVar[int]
    SERVERS_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    server_id: int
    hash_seed: int
    servers: _containers.RepeatedCompositeFieldContainer[Routing.Server]
    shards: _containers.RepeatedCompositeFieldContainer[Routing.Shard]
    def __init__(self, cluster_id: _Optional[str] = ..., server_id: _Optional[int] = ..., hash_seed: _Optional[int] = ..., servers: _Optional[_Iterable[_Union[Routing.Server, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[Routing.Shard, _Mapping]]] = ...) -> None: ...
