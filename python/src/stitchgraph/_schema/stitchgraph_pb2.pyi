from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class BansWritten(_message.Message):
    __slots__ = ["blocked_nodes", "skipped_nodes", "version"]
    BLOCKED_NODES_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_NODES_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    blocked_nodes: _containers.RepeatedScalarFieldContainer[bytes]
    skipped_nodes: _containers.RepeatedScalarFieldContainer[bytes]
    version: int
    def __init__(self, version: _Optional[int] = ..., skipped_nodes: _Optional[_Iterable[bytes]] = ..., blocked_nodes: _Optional[_Iterable[bytes]] = ...) -> None: ...

class ChangeEvent(_message.Message):
    __slots__ = ["banned", "component_id", "kind", "node", "previous_component_id", "previous_size", "version"]
    BANNED_FIELD_NUMBER: _ClassVar[int]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_SIZE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    banned: bool
    component_id: str
    kind: str
    node: bytes
    previous_component_id: str
    previous_size: int
    version: int
    def __init__(self, kind: _Optional[str] = ..., version: _Optional[int] = ..., previous_component_id: _Optional[str] = ..., previous_size: _Optional[int] = ..., component_id: _Optional[str] = ..., node: _Optional[bytes] = ..., banned: bool = ...) -> None: ...

class ChangePage(_message.Message):
    __slots__ = ["events", "latest_version", "next_cursor", "resolved_version"]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    LATEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    RESOLVED_VERSION_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[ChangeEvent]
    latest_version: int
    next_cursor: str
    resolved_version: int
    def __init__(self, events: _Optional[_Iterable[_Union[ChangeEvent, _Mapping]]] = ..., resolved_version: _Optional[int] = ..., latest_version: _Optional[int] = ..., next_cursor: _Optional[str] = ...) -> None: ...

class Components(_message.Message):
    __slots__ = ["components", "lag_millis", "version"]
    COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    components: _containers.RepeatedCompositeFieldContainer[NodeState]
    lag_millis: int
    version: int
    def __init__(self, components: _Optional[_Iterable[_Union[NodeState, _Mapping]]] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class Connected(_message.Message):
    __slots__ = ["connected", "lag_millis", "version"]
    CONNECTED_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    connected: bool
    lag_millis: int
    version: int
    def __init__(self, connected: bool = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class Edge(_message.Message):
    __slots__ = ["source", "target", "type"]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    source: bytes
    target: bytes
    type: bytes
    def __init__(self, source: _Optional[bytes] = ..., target: _Optional[bytes] = ..., type: _Optional[bytes] = ...) -> None: ...

class EdgePage(_message.Message):
    __slots__ = ["component_id", "edges", "lag_millis", "next_cursor", "size", "version"]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    EDGES_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    component_id: str
    edges: _containers.RepeatedCompositeFieldContainer[PathEdge]
    lag_millis: int
    next_cursor: str
    size: int
    version: int
    def __init__(self, edges: _Optional[_Iterable[_Union[PathEdge, _Mapping]]] = ..., component_id: _Optional[str] = ..., size: _Optional[int] = ..., next_cursor: _Optional[str] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class EdgesWritten(_message.Message):
    __slots__ = ["components", "skipped_edges", "version"]
    COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_EDGES_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    components: _containers.RepeatedCompositeFieldContainer[NodeState]
    skipped_edges: _containers.RepeatedScalarFieldContainer[int]
    version: int
    def __init__(self, version: _Optional[int] = ..., components: _Optional[_Iterable[_Union[NodeState, _Mapping]]] = ..., skipped_edges: _Optional[_Iterable[int]] = ...) -> None: ...

class Error(_message.Message):
    __slots__ = ["code", "message"]
    CODE_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    code: str
    message: str
    def __init__(self, code: _Optional[str] = ..., message: _Optional[str] = ...) -> None: ...

class FindPath(_message.Message):
    __slots__ = ["limits", "mode", "nodes", "target"]
    LIMITS_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    limits: SearchLimits
    mode: ReadMode
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    target: bytes
    def __init__(self, nodes: _Optional[_Iterable[bytes]] = ..., target: _Optional[bytes] = ..., limits: _Optional[_Union[SearchLimits, _Mapping]] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class FindVersion(_message.Message):
    __slots__ = ["epoch_millis"]
    EPOCH_MILLIS_FIELD_NUMBER: _ClassVar[int]
    epoch_millis: int
    def __init__(self, epoch_millis: _Optional[int] = ...) -> None: ...

class ListMembers(_message.Message):
    __slots__ = ["banned_only", "component_id", "cursor", "limit", "mode", "node"]
    BANNED_ONLY_FIELD_NUMBER: _ClassVar[int]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    banned_only: bool
    component_id: str
    cursor: str
    limit: int
    mode: ReadMode
    node: bytes
    def __init__(self, node: _Optional[bytes] = ..., component_id: _Optional[str] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., banned_only: bool = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class ListNeighbors(_message.Message):
    __slots__ = ["cursor", "limit", "mode", "node"]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    cursor: str
    limit: int
    mode: ReadMode
    node: bytes
    def __init__(self, node: _Optional[bytes] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class MemberPage(_message.Message):
    __slots__ = ["component_id", "lag_millis", "members", "next_cursor", "size", "version"]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    MEMBERS_FIELD_NUMBER: _ClassVar[int]
    NEXT_CURSOR_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    component_id: str
    lag_millis: int
    members: _containers.RepeatedScalarFieldContainer[bytes]
    next_cursor: str
    size: int
    version: int
    def __init__(self, members: _Optional[_Iterable[bytes]] = ..., component_id: _Optional[str] = ..., size: _Optional[int] = ..., next_cursor: _Optional[str] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class NearestBan(_message.Message):
    __slots__ = ["edge_version", "error", "lag_millis", "path"]
    EDGE_VERSION_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    edge_version: int
    error: Error
    lag_millis: int
    path: Path
    def __init__(self, path: _Optional[_Union[Path, _Mapping]] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., edge_version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class NearestBanQuery(_message.Message):
    __slots__ = ["limits", "max_lag_millis"]
    LIMITS_FIELD_NUMBER: _ClassVar[int]
    MAX_LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    limits: SearchLimits
    max_lag_millis: int
    def __init__(self, limits: _Optional[_Union[SearchLimits, _Mapping]] = ..., max_lag_millis: _Optional[int] = ...) -> None: ...

class NodeState(_message.Message):
    __slots__ = ["banned", "banned_count", "component_id", "nearest_ban", "size"]
    BANNED_COUNT_FIELD_NUMBER: _ClassVar[int]
    BANNED_FIELD_NUMBER: _ClassVar[int]
    COMPONENT_ID_FIELD_NUMBER: _ClassVar[int]
    NEAREST_BAN_FIELD_NUMBER: _ClassVar[int]
    SIZE_FIELD_NUMBER: _ClassVar[int]
    banned: bool
    banned_count: int
    component_id: str
    nearest_ban: NearestBan
    size: int
    def __init__(self, component_id: _Optional[str] = ..., banned: bool = ..., size: _Optional[int] = ..., banned_count: _Optional[int] = ..., nearest_ban: _Optional[_Union[NearestBan, _Mapping]] = ...) -> None: ...

class Path(_message.Message):
    __slots__ = ["edges", "found", "nodes", "reason", "reference", "skipped_hub_count"]
    EDGES_FIELD_NUMBER: _ClassVar[int]
    FOUND_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_HUB_COUNT_FIELD_NUMBER: _ClassVar[int]
    edges: _containers.RepeatedCompositeFieldContainer[PathEdge]
    found: bool
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    reason: str
    reference: str
    skipped_hub_count: int
    def __init__(self, found: bool = ..., nodes: _Optional[_Iterable[bytes]] = ..., edges: _Optional[_Iterable[_Union[PathEdge, _Mapping]]] = ..., skipped_hub_count: _Optional[int] = ..., reason: _Optional[str] = ..., reference: _Optional[str] = ...) -> None: ...

class PathEdge(_message.Message):
    __slots__ = ["source", "target", "type", "version"]
    SOURCE_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    source: bytes
    target: bytes
    type: bytes
    version: int
    def __init__(self, source: _Optional[bytes] = ..., target: _Optional[bytes] = ..., type: _Optional[bytes] = ..., version: _Optional[int] = ...) -> None: ...

class PathResult(_message.Message):
    __slots__ = ["lag_millis", "path", "version"]
    LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    PATH_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    lag_millis: int
    path: Path
    version: int
    def __init__(self, path: _Optional[_Union[Path, _Mapping]] = ..., version: _Optional[int] = ..., lag_millis: _Optional[int] = ...) -> None: ...

class ReadChanges(_message.Message):
    __slots__ = ["after_version", "cursor", "limit", "wait_millis"]
    AFTER_VERSION_FIELD_NUMBER: _ClassVar[int]
    CURSOR_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    WAIT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    after_version: int
    cursor: str
    limit: int
    wait_millis: int
    def __init__(self, after_version: _Optional[int] = ..., cursor: _Optional[str] = ..., limit: _Optional[int] = ..., wait_millis: _Optional[int] = ...) -> None: ...

class ReadComponents(_message.Message):
    __slots__ = ["mode", "nodes"]
    MODE_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    mode: ReadMode
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    def __init__(self, nodes: _Optional[_Iterable[bytes]] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class ReadConnected(_message.Message):
    __slots__ = ["a", "b", "mode"]
    A_FIELD_NUMBER: _ClassVar[int]
    B_FIELD_NUMBER: _ClassVar[int]
    MODE_FIELD_NUMBER: _ClassVar[int]
    a: bytes
    b: bytes
    mode: ReadMode
    def __init__(self, a: _Optional[bytes] = ..., b: _Optional[bytes] = ..., mode: _Optional[_Union[ReadMode, _Mapping]] = ...) -> None: ...

class ReadMode(_message.Message):
    __slots__ = ["max_lag_millis", "version"]
    MAX_LAG_MILLIS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    max_lag_millis: int
    version: int
    def __init__(self, max_lag_millis: _Optional[int] = ..., version: _Optional[int] = ...) -> None: ...

class Request(_message.Message):
    __slots__ = ["find_path", "find_version", "id", "list_members", "list_neighbors", "read_changes", "read_components", "read_connected", "request_id", "timeout_millis", "write_bans", "write_edges"]
    FIND_PATH_FIELD_NUMBER: _ClassVar[int]
    FIND_VERSION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    LIST_MEMBERS_FIELD_NUMBER: _ClassVar[int]
    LIST_NEIGHBORS_FIELD_NUMBER: _ClassVar[int]
    READ_CHANGES_FIELD_NUMBER: _ClassVar[int]
    READ_COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    READ_CONNECTED_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    WRITE_BANS_FIELD_NUMBER: _ClassVar[int]
    WRITE_EDGES_FIELD_NUMBER: _ClassVar[int]
    find_path: FindPath
    find_version: FindVersion
    id: int
    list_members: ListMembers
    list_neighbors: ListNeighbors
    read_changes: ReadChanges
    read_components: ReadComponents
    read_connected: ReadConnected
    request_id: str
    timeout_millis: int
    write_bans: WriteBans
    write_edges: WriteEdges
    def __init__(self, id: _Optional[int] = ..., timeout_millis: _Optional[int] = ..., request_id: _Optional[str] = ..., write_edges: _Optional[_Union[WriteEdges, _Mapping]] = ..., write_bans: _Optional[_Union[WriteBans, _Mapping]] = ..., read_connected: _Optional[_Union[ReadConnected, _Mapping]] = ..., read_components: _Optional[_Union[ReadComponents, _Mapping]] = ..., find_path: _Optional[_Union[FindPath, _Mapping]] = ..., find_version: _Optional[_Union[FindVersion, _Mapping]] = ..., read_changes: _Optional[_Union[ReadChanges, _Mapping]] = ..., list_members: _Optional[_Union[ListMembers, _Mapping]] = ..., list_neighbors: _Optional[_Union[ListNeighbors, _Mapping]] = ...) -> None: ...

class Response(_message.Message):
    __slots__ = ["bans_written", "change_page", "components", "connected", "edge_page", "edges_written", "error", "id", "member_page", "path_result", "routing", "version_time"]
    BANS_WRITTEN_FIELD_NUMBER: _ClassVar[int]
    CHANGE_PAGE_FIELD_NUMBER: _ClassVar[int]
    COMPONENTS_FIELD_NUMBER: _ClassVar[int]
    CONNECTED_FIELD_NUMBER: _ClassVar[int]
    EDGES_WRITTEN_FIELD_NUMBER: _ClassVar[int]
    EDGE_PAGE_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    MEMBER_PAGE_FIELD_NUMBER: _ClassVar[int]
    PATH_RESULT_FIELD_NUMBER: _ClassVar[int]
    ROUTING_FIELD_NUMBER: _ClassVar[int]
    VERSION_TIME_FIELD_NUMBER: _ClassVar[int]
    bans_written: BansWritten
    change_page: ChangePage
    components: Components
    connected: Connected
    edge_page: EdgePage
    edges_written: EdgesWritten
    error: Error
    id: int
    member_page: MemberPage
    path_result: PathResult
    routing: Routing
    version_time: VersionTime
    def __init__(self, id: _Optional[int] = ..., error: _Optional[_Union[Error, _Mapping]] = ..., edges_written: _Optional[_Union[EdgesWritten, _Mapping]] = ..., bans_written: _Optional[_Union[BansWritten, _Mapping]] = ..., connected: _Optional[_Union[Connected, _Mapping]] = ..., components: _Optional[_Union[Components, _Mapping]] = ..., routing: _Optional[_Union[Routing, _Mapping]] = ..., path_result: _Optional[_Union[PathResult, _Mapping]] = ..., version_time: _Optional[_Union[VersionTime, _Mapping]] = ..., change_page: _Optional[_Union[ChangePage, _Mapping]] = ..., member_page: _Optional[_Union[MemberPage, _Mapping]] = ..., edge_page: _Optional[_Union[EdgePage, _Mapping]] = ...) -> None: ...

class Routing(_message.Message):
    __slots__ = ["cluster_id", "hash_seed", "server_id", "servers", "shards"]
    class Server(_message.Message):
        __slots__ = ["avoid", "id", "url", "zone"]
        AVOID_FIELD_NUMBER: _ClassVar[int]
        ID_FIELD_NUMBER: _ClassVar[int]
        URL_FIELD_NUMBER: _ClassVar[int]
        ZONE_FIELD_NUMBER: _ClassVar[int]
        avoid: bool
        id: int
        url: str
        zone: str
        def __init__(self, id: _Optional[int] = ..., url: _Optional[str] = ..., avoid: bool = ..., zone: _Optional[str] = ...) -> None: ...
    class Shard(_message.Message):
        __slots__ = ["leader", "replicas"]
        LEADER_FIELD_NUMBER: _ClassVar[int]
        REPLICAS_FIELD_NUMBER: _ClassVar[int]
        leader: int
        replicas: _containers.RepeatedScalarFieldContainer[int]
        def __init__(self, leader: _Optional[int] = ..., replicas: _Optional[_Iterable[int]] = ...) -> None: ...
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    HASH_SEED_FIELD_NUMBER: _ClassVar[int]
    SERVERS_FIELD_NUMBER: _ClassVar[int]
    SERVER_ID_FIELD_NUMBER: _ClassVar[int]
    SHARDS_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    hash_seed: int
    server_id: int
    servers: _containers.RepeatedCompositeFieldContainer[Routing.Server]
    shards: _containers.RepeatedCompositeFieldContainer[Routing.Shard]
    def __init__(self, cluster_id: _Optional[str] = ..., server_id: _Optional[int] = ..., hash_seed: _Optional[int] = ..., servers: _Optional[_Iterable[_Union[Routing.Server, _Mapping]]] = ..., shards: _Optional[_Iterable[_Union[Routing.Shard, _Mapping]]] = ...) -> None: ...

class SearchLimits(_message.Message):
    __slots__ = ["edge_types", "max_degree", "max_hops", "max_visited"]
    EDGE_TYPES_FIELD_NUMBER: _ClassVar[int]
    MAX_DEGREE_FIELD_NUMBER: _ClassVar[int]
    MAX_HOPS_FIELD_NUMBER: _ClassVar[int]
    MAX_VISITED_FIELD_NUMBER: _ClassVar[int]
    edge_types: _containers.RepeatedScalarFieldContainer[bytes]
    max_degree: int
    max_hops: int
    max_visited: int
    def __init__(self, max_hops: _Optional[int] = ..., max_degree: _Optional[int] = ..., edge_types: _Optional[_Iterable[bytes]] = ..., max_visited: _Optional[int] = ...) -> None: ...

class VersionTime(_message.Message):
    __slots__ = ["epoch_millis", "version"]
    EPOCH_MILLIS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    epoch_millis: int
    version: int
    def __init__(self, version: _Optional[int] = ..., epoch_millis: _Optional[int] = ...) -> None: ...

class WriteBans(_message.Message):
    __slots__ = ["banned", "based_on_version", "idempotency_key", "nodes", "reason", "reference"]
    BANNED_FIELD_NUMBER: _ClassVar[int]
    BASED_ON_VERSION_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    REFERENCE_FIELD_NUMBER: _ClassVar[int]
    banned: bool
    based_on_version: int
    idempotency_key: str
    nodes: _containers.RepeatedScalarFieldContainer[bytes]
    reason: bytes
    reference: bytes
    def __init__(self, nodes: _Optional[_Iterable[bytes]] = ..., banned: bool = ..., based_on_version: _Optional[int] = ..., idempotency_key: _Optional[str] = ..., reason: _Optional[bytes] = ..., reference: _Optional[bytes] = ...) -> None: ...

class WriteEdges(_message.Message):
    __slots__ = ["check", "edges", "nearest_ban", "skip_invalid", "skip_placeholders"]
    CHECK_FIELD_NUMBER: _ClassVar[int]
    EDGES_FIELD_NUMBER: _ClassVar[int]
    NEAREST_BAN_FIELD_NUMBER: _ClassVar[int]
    SKIP_INVALID_FIELD_NUMBER: _ClassVar[int]
    SKIP_PLACEHOLDERS_FIELD_NUMBER: _ClassVar[int]
    check: _containers.RepeatedScalarFieldContainer[bytes]
    edges: _containers.RepeatedCompositeFieldContainer[Edge]
    nearest_ban: NearestBanQuery
    skip_invalid: bool
    skip_placeholders: bool
    def __init__(self, edges: _Optional[_Iterable[_Union[Edge, _Mapping]]] = ..., check: _Optional[_Iterable[bytes]] = ..., skip_placeholders: bool = ..., skip_invalid: bool = ..., nearest_ban: _Optional[_Union[NearestBanQuery, _Mapping]] = ...) -> None: ...
