package io.stitchgraph.http.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.Edge;
import io.stitchgraph.http.call.GraphCalls;
import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.http.request.EdgeItems;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.SearchRequests;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.ChangeQuery;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.schema.FindPath;
import io.stitchgraph.schema.FindVersion;
import io.stitchgraph.schema.ListMembers;
import io.stitchgraph.schema.ReadChanges;
import io.stitchgraph.schema.ReadComponents;
import io.stitchgraph.schema.ReadConnected;
import io.stitchgraph.schema.Request;
import io.stitchgraph.schema.SearchLimits;
import io.stitchgraph.schema.WriteBans;
import io.stitchgraph.schema.WriteEdges;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Decodes and validates one Request of the schema: first its envelope, then its call. Like {@code JsonReader} it
 * refuses unknown and duplicate fields, and stops at the first item above a limit. The generated parser would allocate
 * millions of items before any limit applies, and copy each key twice. Used by one thread at a time.
 */
final class ProtobufRequest {
    private static final int TAG_TYPE_BITS = 3;
    private static final int ID_TAG = Request.ID_FIELD_NUMBER << TAG_TYPE_BITS | WIRETYPE_VARINT;
    private static final int NO_INDEX = -1;
    private static final byte[] NO_BYTES = {};

    /** The keys and the mode of a read. */
    record KeyRead(List<byte[]> keys, ReadMode mode) {}

    record PathRead(PathQuery query, ReadMode mode) {}

    record PageRead(Function<ReadMode, ListingStart> start, int limit, ReadMode mode) {}

    private interface Decoder<T> {
        T decode() throws IOException;
    }

    private final byte[] message;
    private CodedInputStream input;
    private int tag;

    /** A bit for each field number that the current message has had. */
    private int seenFields;

    private long id;
    private long timeoutMillis;
    private String requestId = "";
    private int callNumber;
    private int callOffset;
    private int callLength;

    ProtobufRequest(byte[] message) {
        this.message = message;
        input = CodedInputStream.newInstance(message);
    }

    /** Returns the id if it is the first field in the next length bytes of buffer, or else 0. */
    static long peekId(ByteBuf buffer, int length) {
        int start = buffer.readerIndex();
        if (length < 2 || buffer.getByte(start) != ID_TAG) {
            return 0;
        }
        long value = 0;
        for (int index = 1; index < length; index++) {
            byte part = buffer.getByte(start + index);
            value |= (part & 0x7fL) << (7 * (index - 1));
            if (part >= 0) {
                return value;
            }
        }
        return 0;
    }

    long getId() {
        return id;
    }

    long getTimeoutMillis() {
        return timeoutMillis == 0 ? Query.DEFAULT_TIMEOUT_MILLIS : timeoutMillis;
    }

    String getRequestId() {
        return requestId;
    }

    /** Returns the field number of the call, or 0 if there is none. */
    int getCallNumber() {
        return callNumber;
    }

    void readEnvelope() {
        try {
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (field) {
                    case Request.ID_FIELD_NUMBER -> id = readVarint("id");
                    case Request.TIMEOUT_MILLIS_FIELD_NUMBER ->
                        timeoutMillis = readNumber("timeout_millis", 0, Integer.MAX_VALUE);
                    case Request.REQUEST_ID_FIELD_NUMBER -> requestId = new String(readBytes("request_id"), ISO_8859_1);
                    case Request.WRITE_EDGES_FIELD_NUMBER,
                            Request.WRITE_BANS_FIELD_NUMBER,
                            Request.READ_CONNECTED_FIELD_NUMBER,
                            Request.READ_COMPONENTS_FIELD_NUMBER,
                            Request.FIND_VERSION_FIELD_NUMBER,
                            Request.FIND_PATH_FIELD_NUMBER,
                            Request.READ_CHANGES_FIELD_NUMBER,
                            Request.LIST_MEMBERS_FIELD_NUMBER,
                            Request.LIST_NEIGHBORS_FIELD_NUMBER -> skipCall(field);
                    default -> throw createUnknownFieldRefusal("the request");
                }
            }
        } catch (IOException e) {
            throw createMalformedRefusal(e);
        }
        if (id == 0) {
            throw ApiException.createInvalidArgument("id must be above 0");
        }
    }

    private void skipCall(int field) throws IOException {
        if (callNumber != 0) {
            throw ApiException.createInvalidArgument("call is given twice");
        }
        expectType(WIRETYPE_LENGTH_DELIMITED, "call");
        callNumber = field;
        callLength = input.readRawVarint32();
        callOffset = input.getTotalBytesRead();
        input.skipRawBytes(callLength);
    }

    GraphRequests.EdgeWrite readEdgeWrite(GraphRequests requests) {
        GraphRequests.EdgeWrite write = EdgeMessageScanner.scanWrite(requests, message, callOffset, callLength);
        return write != null ? write : decodeEdgeWrite(requests);
    }

    GraphRequests.EdgeWrite decodeEdgeWrite(GraphRequests requests) {
        return decodeCall(() -> {
            List<Edge> edges = new ArrayList<>();
            List<byte[]> checkKeys = new ArrayList<>();
            boolean skipPlaceholders = false;
            boolean skipInvalid = false;
            var items = new EdgeItems();
            NearestBanQuery nearestBan = null;
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (field) {
                    case WriteEdges.EDGES_FIELD_NUMBER -> {
                        checkCount("edges", edges.size() + 1, 1, GraphRequests.MAX_ITEM_COUNT);
                        edges.add(readEdge(edges.size(), items));
                    }
                    case WriteEdges.CHECK_FIELD_NUMBER -> addKey("check", checkKeys, 0, GraphRequests.MAX_CHECK_COUNT);
                    case WriteEdges.SKIP_PLACEHOLDERS_FIELD_NUMBER ->
                        skipPlaceholders = readVarint("skip_placeholders") != 0;
                    case WriteEdges.SKIP_INVALID_FIELD_NUMBER -> skipInvalid = readVarint("skip_invalid") != 0;
                    case WriteEdges.NEAREST_BAN_FIELD_NUMBER -> nearestBan = readNearestBanQuery();
                    default -> throw createUnknownFieldRefusal("write_edges");
                }
            }
            checkCount("edges", edges.size(), 1, GraphRequests.MAX_ITEM_COUNT);
            return requests.createEdgeWrite(
                            edges, items, checkKeys, EdgeItems.Skip.select(skipPlaceholders, skipInvalid))
                    .withNearestBan(nearestBan);
        });
    }

    private Edge readEdge(int index, EdgeItems items) throws IOException {
        int outerFields = seenFields;
        int outerLimit = enterMessage("edges");
        byte[] source = NO_BYTES;
        byte[] target = NO_BYTES;
        byte[] type = NO_BYTES;
        for (int field = nextField(); field != 0; field = nextField()) {
            switch (field) {
                case io.stitchgraph.schema.Edge.SOURCE_FIELD_NUMBER -> source = readBytes("source");
                case io.stitchgraph.schema.Edge.TARGET_FIELD_NUMBER -> target = readBytes("target");
                case io.stitchgraph.schema.Edge.TYPE_FIELD_NUMBER -> type = readBytes("type");
                default -> throw createUnknownFieldRefusal("edges[" + index + "]");
            }
        }
        input.popLimit(outerLimit);
        seenFields = outerFields;
        try {
            return new Edge(
                    source.length == 0
                            ? source
                            : checkText(source, KeyValidator.MAX_KEY_BYTES, "edges", index, ".source"),
                    target.length == 0
                            ? target
                            : checkText(target, KeyValidator.MAX_KEY_BYTES, "edges", index, ".target"),
                    type.length == 0
                            ? GraphRequests.DEFAULT_TYPE
                            : checkText(type, KeyValidator.MAX_TYPE_BYTES, "edges", index, ".type"));
        } catch (ApiException refusal) {
            return new Edge(items.deferRefusal(refusal), NO_BYTES, NO_BYTES);
        }
    }

    GraphRequests.BanWrite readBanWrite() {
        return decodeCall(() -> {
            List<byte[]> keys = new ArrayList<>();
            Boolean banned = null;
            OptionalLong basedOnVersion = OptionalLong.empty();
            String idempotencyKey = "";
            String reason = "";
            String reference = "";
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (field) {
                    case WriteBans.NODES_FIELD_NUMBER -> addKey("nodes", keys, 1, GraphRequests.MAX_ITEM_COUNT);
                    case WriteBans.BANNED_FIELD_NUMBER -> banned = readVarint("banned") != 0;
                    case WriteBans.BASED_ON_VERSION_FIELD_NUMBER ->
                        basedOnVersion = OptionalLong.of(readNumber("based_on_version", 0, Query.MAX_VERSION));
                    case WriteBans.REASON_FIELD_NUMBER -> reason = readNoteText("reason");
                    case WriteBans.REFERENCE_FIELD_NUMBER -> reference = readNoteText("reference");
                    case WriteBans.IDEMPOTENCY_KEY_FIELD_NUMBER ->
                        idempotencyKey = new String(readBytes("idempotency_key"), ISO_8859_1);
                    default -> throw createUnknownFieldRefusal("write_bans");
                }
            }
            checkCount("nodes", keys.size(), 1, GraphRequests.MAX_ITEM_COUNT);
            if (banned == null) {
                throw ApiException.createInvalidArgument("banned is required");
            }
            return new GraphRequests.BanWrite(
                            keys, banned, basedOnVersion, idempotencyKey, reason, reference, BanNote.NO_TIME, "")
                    .requireVersionOfUnban("based_on_version");
        });
    }

    private String readNoteText(String name) throws IOException {
        byte[] text = readBytes(name);
        try {
            return text.length == 0 ? "" : new String(KeyValidator.checkText(text, BanNote.MAX_TEXT_BYTES), UTF_8);
        } catch (KeyValidator.InvalidTextException e) {
            throw ApiException.createInvalidArgument(name + " " + e.getReason());
        }
    }

    /** Returns the time of a FindVersion, in epoch milliseconds. */
    long readVersionTime() {
        return decodeCall(() -> {
            long epochMillis = 0;
            for (int field = nextField(); field != 0; field = nextField()) {
                if (field != FindVersion.EPOCH_MILLIS_FIELD_NUMBER) {
                    throw createUnknownFieldRefusal("find_version");
                }
                epochMillis = readVarint("epoch_millis");
            }
            return epochMillis;
        });
    }

    KeyRead readConnectedRead() {
        return decodeCall(() -> {
            byte[] first = NO_BYTES;
            byte[] second = NO_BYTES;
            ReadMode mode = ReadMode.FRESH;
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (field) {
                    case ReadConnected.A_FIELD_NUMBER -> first = readBytes("a");
                    case ReadConnected.B_FIELD_NUMBER -> second = readBytes("b");
                    case ReadConnected.MODE_FIELD_NUMBER -> mode = readMode();
                    default -> throw createUnknownFieldRefusal("read_connected");
                }
            }
            return new KeyRead(
                    List.of(
                            checkText(first, KeyValidator.MAX_KEY_BYTES, "a", NO_INDEX, ""),
                            checkText(second, KeyValidator.MAX_KEY_BYTES, "b", NO_INDEX, "")),
                    mode);
        });
    }

    KeyRead readComponentsRead() {
        return decodeCall(() -> {
            List<byte[]> keys = new ArrayList<>();
            ReadMode mode = ReadMode.FRESH;
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (field) {
                    case ReadComponents.NODES_FIELD_NUMBER -> addKey("nodes", keys, 0, GraphRequests.MAX_ITEM_COUNT);
                    case ReadComponents.MODE_FIELD_NUMBER -> mode = readMode();
                    default -> throw createUnknownFieldRefusal("read_components");
                }
            }
            return new KeyRead(keys, mode);
        });
    }

    PathRead readPathRead() {
        return decodeCall(() -> {
            List<byte[]> keys = new ArrayList<>();
            byte[] target = null;
            var limits = SearchRequests.LimitsBuilder.createForPath();
            ReadMode mode = ReadMode.FRESH;
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (field) {
                    case FindPath.NODES_FIELD_NUMBER -> addKey("nodes", keys, 1, SearchRequests.MAX_START_COUNT);
                    case FindPath.TARGET_FIELD_NUMBER ->
                        target = checkText(readBytes("target"), KeyValidator.MAX_KEY_BYTES, "target", NO_INDEX, "");
                    case FindPath.LIMITS_FIELD_NUMBER -> readSearchLimits(limits);
                    case FindPath.MODE_FIELD_NUMBER -> mode = readMode();
                    default -> throw createUnknownFieldRefusal("find_path");
                }
            }
            checkCount("nodes", keys.size(), 1, SearchRequests.MAX_START_COUNT);
            return new PathRead(new PathQuery(keys, target, limits.build()), mode);
        });
    }

    ChangeQuery readChangeQuery() {
        return decodeCall(() -> {
            Long afterVersion = null;
            String cursor = null;
            long limit = ChangeQuery.DEFAULT_LIMIT;
            long waitMillis = 0;
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (field) {
                    case ReadChanges.AFTER_VERSION_FIELD_NUMBER ->
                        afterVersion = readNumber("after_version", 0, Query.MAX_VERSION);
                    case ReadChanges.CURSOR_FIELD_NUMBER -> cursor = new String(readBytes("cursor"), ISO_8859_1);
                    case ReadChanges.LIMIT_FIELD_NUMBER -> limit = readNumber("limit", 1, ChangeQuery.MAX_LIMIT);
                    case ReadChanges.WAIT_MILLIS_FIELD_NUMBER ->
                        waitMillis = readNumber("wait_millis", 0, ChangeQuery.MAX_WAIT_MILLIS);
                    default -> throw createUnknownFieldRefusal("read_changes");
                }
            }
            if (afterVersion != null && cursor != null) {
                throw ApiException.createInvalidArgument("cursor cannot be combined with after_version");
            }
            return new ChangeQuery(afterVersion, cursor, (int) limit, waitMillis);
        });
    }

    /** Reads the call of any listing. Each has the fields of ListMembers that schema has, with the same numbers. */
    PageRead readPageRead(String callName, Descriptors.Descriptor schema) {
        return decodeCall(() -> {
            List<BiFunction<Boolean, ReadMode, ListingStart>> starts = new ArrayList<>();
            long limit = GraphCalls.DEFAULT_PAGE_LIMIT;
            boolean bannedOnly = false;
            ReadMode mode = ReadMode.FRESH;
            for (int field = nextField(); field != 0; field = nextField()) {
                switch (schema.findFieldByNumber(field) == null ? 0 : field) {
                    case ListMembers.NODE_FIELD_NUMBER -> {
                        byte[] key = checkText(readBytes("node"), KeyValidator.MAX_KEY_BYTES, "node", NO_INDEX, "");
                        starts.add((filter, readMode) -> new ListingStart.Node(key, filter, readMode));
                    }
                    case ListMembers.COMPONENT_ID_FIELD_NUMBER -> {
                        String componentId = new String(readBytes("component_id"), ISO_8859_1);
                        starts.add((filter, readMode) -> new ListingStart.ComponentId(componentId, filter, readMode));
                    }
                    case ListMembers.CURSOR_FIELD_NUMBER -> {
                        var cursor = new ListingStart.Cursor(new String(readBytes("cursor"), ISO_8859_1));
                        starts.add((_, _) -> cursor);
                    }
                    case ListMembers.LIMIT_FIELD_NUMBER -> limit = readNumber("limit", 1, GraphCalls.MAX_PAGE_LIMIT);
                    case ListMembers.BANNED_ONLY_FIELD_NUMBER -> bannedOnly = readVarint("banned_only") != 0;
                    case ListMembers.MODE_FIELD_NUMBER -> mode = readMode();
                    default -> throw createUnknownFieldRefusal(callName);
                }
            }
            if (starts.size() != 1) {
                throw ApiException.createInvalidArgument(callName + " must have exactly one of "
                        + schema.getOneofs().getFirst().getFields().stream()
                                .map(Descriptors.FieldDescriptor::getName)
                                .collect(Collectors.joining(", ")));
            }
            boolean filter = bannedOnly;
            Function<ReadMode, ListingStart> start =
                    readMode -> starts.getFirst().apply(filter, readMode);
            if (start.apply(mode) instanceof ListingStart.Cursor && (bannedOnly || !(mode instanceof ReadMode.Fresh))) {
                throw ApiException.createInvalidArgument(
                        "cursor cannot be combined with " + (bannedOnly ? "banned_only" : "mode"));
            }
            return new PageRead(start, (int) limit, mode);
        });
    }

    private NearestBanQuery readNearestBanQuery() throws IOException {
        requireFirst("nearest_ban");
        int outerFields = seenFields;
        int outerLimit = enterMessage("nearest_ban");
        var limits = SearchRequests.LimitsBuilder.createForCheck();
        ReadMode mode = ReadMode.FRESH;
        for (int field = nextField(); field != 0; field = nextField()) {
            switch (field) {
                case io.stitchgraph.schema.NearestBanQuery.LIMITS_FIELD_NUMBER -> readSearchLimits(limits);
                case io.stitchgraph.schema.NearestBanQuery.MAX_LAG_MILLIS_FIELD_NUMBER ->
                    mode = SearchRequests.createStaleMode("max_lag_millis", readVarint("max_lag_millis"));
                default -> throw createUnknownFieldRefusal("nearest_ban");
            }
        }
        input.popLimit(outerLimit);
        seenFields = outerFields;
        return limits.buildNearestBanQuery("nearest_ban.limits.max_degree", mode);
    }

    private void readSearchLimits(SearchRequests.LimitsBuilder limits) throws IOException {
        requireFirst("limits");
        int outerFields = seenFields;
        int outerLimit = enterMessage("limits");
        List<byte[]> types = new ArrayList<>();
        for (int field = nextField(); field != 0; field = nextField()) {
            switch (field) {
                case SearchLimits.MAX_HOPS_FIELD_NUMBER -> limits.setMaxHops("max_hops", readVarint("max_hops"));
                case SearchLimits.MAX_DEGREE_FIELD_NUMBER ->
                    limits.setMaxDegree("max_degree", readVarint("max_degree"));
                case SearchLimits.MAX_VISITED_FIELD_NUMBER ->
                    limits.setMaxVisited("max_visited", readVarint("max_visited"));
                case SearchLimits.EDGE_TYPES_FIELD_NUMBER -> {
                    expectType(WIRETYPE_LENGTH_DELIMITED, "edge_types");
                    checkCount("edge_types", types.size() + 1, 0, SearchRequests.MAX_EDGE_TYPE_COUNT);
                    types.add(checkText(
                            input.readByteArray(), KeyValidator.MAX_TYPE_BYTES, "edge_types", types.size(), ""));
                }
                default -> throw createUnknownFieldRefusal("limits");
            }
        }
        limits.setEdgeTypes(types);
        input.popLimit(outerLimit);
        seenFields = outerFields;
    }

    private ReadMode readMode() throws IOException {
        requireFirst("mode");
        int outerFields = seenFields;
        int outerLimit = enterMessage("mode");
        ReadMode mode = ReadMode.FRESH;
        for (int field = nextField(); field != 0; field = nextField()) {
            if (!(mode instanceof ReadMode.Fresh)) {
                throw ApiException.createInvalidArgument("mode must have only one field");
            }
            mode = switch (field) {
                case io.stitchgraph.schema.ReadMode.MAX_LAG_MILLIS_FIELD_NUMBER ->
                    new ReadMode.Stale(readNumber("max_lag_millis", 1, Query.MAX_LAG_MILLIS));
                case io.stitchgraph.schema.ReadMode.VERSION_FIELD_NUMBER ->
                    new ReadMode.Pinned(readNumber("version", 0, Query.MAX_VERSION));
                default -> throw createUnknownFieldRefusal("mode");
            };
        }
        input.popLimit(outerLimit);
        seenFields = outerFields;
        return mode;
    }

    private <T> T decodeCall(Decoder<T> decoder) {
        input = CodedInputStream.newInstance(message, callOffset, callLength);
        seenFields = 0;
        try {
            return decoder.decode();
        } catch (IOException e) {
            throw createMalformedRefusal(e);
        }
    }

    /** Returns the number of the next field, or 0 at the end of the current message. */
    private int nextField() throws IOException {
        tag = input.readTag();
        return WireFormat.getTagFieldNumber(tag);
    }

    /** Returns the limit of the enclosing message. */
    private int enterMessage(String name) throws IOException {
        expectType(WIRETYPE_LENGTH_DELIMITED, name);
        seenFields = 0;
        return input.pushLimit(input.readRawVarint32());
    }

    private void addKey(String name, List<byte[]> keys, int minCount, int maxCount) throws IOException {
        expectType(WIRETYPE_LENGTH_DELIMITED, name);
        checkCount(name, keys.size() + 1, minCount, maxCount);
        keys.add(checkText(input.readByteArray(), KeyValidator.MAX_KEY_BYTES, name, keys.size(), ""));
    }

    private byte[] readBytes(String name) throws IOException {
        requireFirst(name);
        expectType(WIRETYPE_LENGTH_DELIMITED, name);
        return input.readByteArray();
    }

    private long readVarint(String name) throws IOException {
        requireFirst(name);
        expectType(WIRETYPE_VARINT, name);
        return input.readUInt64();
    }

    private long readNumber(String name, long min, long max) throws IOException {
        return Query.checkRange(name, readVarint(name), min, max);
    }

    private void requireFirst(String name) {
        int bit = 1 << WireFormat.getTagFieldNumber(tag);
        if ((seenFields & bit) != 0) {
            throw ApiException.createInvalidArgument(name + " is given twice");
        }
        seenFields |= bit;
    }

    private void expectType(int wireType, String name) {
        if (WireFormat.getTagWireType(tag) != wireType) {
            throw ApiException.createInvalidArgument(name + " must have the wire type " + wireType);
        }
    }

    private static void checkCount(String name, int count, int minCount, int maxCount) {
        if (count < minCount || count > maxCount) {
            throw ApiException.createInvalidArgument(name + " must have " + minCount + " to " + maxCount + " items");
        }
    }

    private static byte[] checkText(byte[] text, int maxBytes, String name, int index, String suffix) {
        try {
            return KeyValidator.checkText(text, maxBytes);
        } catch (KeyValidator.InvalidTextException e) {
            throw ApiException.createInvalidArgument(
                    name + (index == NO_INDEX ? "" : "[" + index + "]") + suffix + " " + e.getReason());
        }
    }

    private ApiException createUnknownFieldRefusal(String name) {
        return ApiException.createInvalidArgument(
                name + " has the unknown field number " + WireFormat.getTagFieldNumber(tag));
    }

    private static ApiException createMalformedRefusal(IOException cause) {
        return ApiException.createInvalidArgument("the request is not a valid message: " + cause.getMessage());
    }
}
