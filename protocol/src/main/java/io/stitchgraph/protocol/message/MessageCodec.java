package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Encodes a message as a type byte and its fields. The order of the types is part of the wire and log formats. */
public final class MessageCodec {
    private record Type<T extends Message>(Class<T> messageClass, Function<ByteReader, T> decoder) {}

    private static final List<Type<?>> TYPES = List.of(
            new Type<>(RootCommand.Report.class, RootCommand.Report::decode),
            new Type<>(RootCommand.ShardProgress.class, RootCommand.ShardProgress::decode),
            new Type<>(RootCommand.SetPlacement.class, RootCommand.SetPlacement::decode),
            new Type<>(Message.Replication.class, Message.Replication::decode),
            new Type<>(CallRequest.class, CallRequest::decode),
            new Type<>(CallResponse.class, CallResponse::decode),
            new Type<>(Operation.Lookup.class, Operation.Lookup::decode),
            new Type<>(Operation.Append.class, Operation.Append::decode),
            new Type<>(Operation.Scan.class, Operation.Scan::decode),
            new Type<>(Operation.ChangePlacement.class, Operation.ChangePlacement::decode),
            new Type<>(ShardUpdate.class, ShardUpdate::decode),
            new Type<>(StreamMessage.Subscribe.class, StreamMessage.Subscribe::decode),
            new Type<>(StreamMessage.Frame.class, StreamMessage.Frame::decode),
            new Type<>(StreamMessage.ClusterSummary.class, StreamMessage.ClusterSummary::decode),
            new Type<>(StreamMessage.Forward.class, StreamMessage.Forward::decode),
            new Type<>(StreamMessage.FetchPlacement.class, StreamMessage.FetchPlacement::decode),
            new Type<>(ReplicaMessage.FetchDeltas.class, ReplicaMessage.FetchDeltas::decode),
            new Type<>(ReplicaMessage.FetchedDeltas.class, ReplicaMessage.FetchedDeltas::decode),
            new Type<>(ReplicaMessage.HistoryProgress.class, ReplicaMessage.HistoryProgress::decode),
            new Type<>(AuditMessage.Suspension.class, AuditMessage.Suspension::decode),
            new Type<>(AuditMessage.FetchOutcomes.class, AuditMessage.FetchOutcomes::decode),
            new Type<>(AuditMessage.Outcomes.class, AuditMessage.Outcomes::decode),
            new Type<>(AuditMessage.FetchPositions.class, AuditMessage.FetchPositions::decode),
            new Type<>(AuditMessage.Positions.class, AuditMessage.Positions::decode),
            new Type<>(ReadVersionMessage.Query.class, ReadVersionMessage.Query::decode),
            new Type<>(ReadVersionMessage.Vote.class, ReadVersionMessage.Vote::decode),
            new Type<>(ReadVersionMessage.Confirmed.class, ReadVersionMessage.Confirmed::decode),
            new Type<>(StreamMessage.Deliver.class, StreamMessage.Deliver::decode),
            new Type<>(RootCommand.SkipVersions.class, RootCommand.SkipVersions::decode),
            new Type<>(AuditMessage.FetchGaps.class, _ -> new AuditMessage.FetchGaps()),
            new Type<>(AuditMessage.Gaps.class, AuditMessage.Gaps::decode));

    private static final IdentityHashMap<Class<?>, Integer> TYPE_IDS = new IdentityHashMap<>();

    static {
        TYPES.forEach(type -> TYPE_IDS.put(type.messageClass(), TYPE_IDS.size()));
    }

    private MessageCodec() {}

    public static void encode(Message message, ByteWriter writer) {
        message.encode(writer.writeByte(Objects.requireNonNull(TYPE_IDS.get(message.getClass()))));
    }

    /** Checks the type before it decodes the fields, which bounds the nesting depth. */
    public static <T extends Message> T decode(ByteReader reader, Class<T> expectedClass) {
        Type<?> type = TYPES.get(reader.readVarintBelow(TYPES.size()));
        if (!expectedClass.isAssignableFrom(type.messageClass())) {
            throw new CorruptDataException("found " + type.messageClass() + ", expected " + expectedClass);
        }
        return expectedClass.cast(type.decoder().apply(reader));
    }

    static void encodeIds(List<Integer> ids, ByteWriter writer) {
        writer.writeList(ids, (id, out) -> out.writeVarint(id));
    }

    static List<Integer> decodeIds(ByteReader reader) {
        return reader.readList(ByteReader::readVarint32);
    }
}
