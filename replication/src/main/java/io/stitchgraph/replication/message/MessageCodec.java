package io.stitchgraph.replication.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.log.Entry;
import io.stitchgraph.replication.message.Message.AppendKind;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.AppendResponse;
import io.stitchgraph.replication.message.Message.ChainedRequest;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.ChunkRequest;
import io.stitchgraph.replication.message.Message.FileInfo;
import io.stitchgraph.replication.message.Message.FramesRequest;
import io.stitchgraph.replication.message.Message.FramesResponse;
import io.stitchgraph.replication.message.Message.Manifest;
import io.stitchgraph.replication.message.Message.ManifestRequest;
import io.stitchgraph.replication.message.Message.RepairRequest;
import io.stitchgraph.replication.message.Message.RepairResponse;
import io.stitchgraph.replication.message.Message.TimeoutNow;
import io.stitchgraph.replication.message.Message.VoteKind;
import io.stitchgraph.replication.message.Message.VoteRequest;
import io.stitchgraph.replication.message.Message.VoteResponse;
import java.util.List;

/**
 * The wire format: a version, a type and then either a {@link Heartbeat} or a group id and a {@link Message}. Decoding
 * throws {@link CorruptDataException} and has no side effect.
 */
public final class MessageCodec {
    private static final int FORMAT_VERSION = 3;
    private static final List<AppendKind> APPEND_KINDS = List.of(AppendKind.values());
    private static final List<VoteKind> VOTE_KINDS = List.of(VoteKind.values());
    private static final List<Type> TYPES = List.of(Type.values());

    private enum Type {
        HEARTBEAT,
        APPEND_REQUEST,
        APPEND_RESPONSE,
        VOTE_REQUEST,
        VOTE_RESPONSE,
        TIMEOUT_NOW,
        MANIFEST_REQUEST,
        MANIFEST,
        CHUNK_REQUEST,
        CHUNK,
        CHAINED_REQUEST,
        FRAMES_REQUEST,
        FRAMES_RESPONSE,
        REPAIR_REQUEST,
        REPAIR_RESPONSE
    }

    /** Receives what was decoded. */
    public interface Handler {
        void handleHeartbeat(int senderId, Heartbeat heartbeat);

        void handleGroupMessage(int senderId, int groupId, Message message);
    }

    private MessageCodec() {}

    public static ByteWriter encodeHeartbeat(Heartbeat heartbeat) {
        ByteWriter writer = beginMessage(Type.HEARTBEAT, new ByteWriter());
        heartbeat.encode(writer);
        return writer;
    }

    /** Replaces the content of writer, and returns it. */
    public static ByteWriter encodeMessage(int groupId, Message message, ByteWriter writer) {
        return switch (message) {
            case AppendRequest request -> encodeAppendRequest(Type.APPEND_REQUEST, groupId, request, writer);
            case ChainedRequest chained ->
                encodeAppendRequest(Type.CHAINED_REQUEST, groupId, chained.request(), writer)
                        .writeVarint(chained.leaderId())
                        .writeList(chained.nextIds(), (id, target) -> target.writeVarint(id));
            case AppendResponse response -> {
                ByteWriter body = beginMessage(Type.APPEND_RESPONSE, writer).writeVarint(groupId);
                body.writeVarint(response.term()).writeVarint(response.requestId());
                body.writeBoolean(response.isAccepted()).writeVarint(response.index());
                response.committed().encode(body);
                body.writeVarint(response.appliedIndex()).writeVarint(response.appliedBytes());
                body.writeBoolean(response.hasSlowCheckpoints());
                yield body.writeBoolean(response.isVerified()).writeLong(response.token());
            }
            case VoteRequest request -> {
                ByteWriter body = beginMessage(Type.VOTE_REQUEST, writer).writeVarint(groupId);
                request.last().encode(body.writeVarint(request.kind().ordinal()).writeVarint(request.term()));
                yield body.writeLong(request.receiverToken());
            }
            case VoteResponse response -> {
                ByteWriter body = beginMessage(Type.VOTE_RESPONSE, writer).writeVarint(groupId);
                body.writeBoolean(response.isPreVote()).writeVarint(response.term());
                yield body.writeBoolean(response.isGranted()).writeLong(response.token());
            }
            case TimeoutNow request -> {
                ByteWriter body = beginMessage(Type.TIMEOUT_NOW, writer).writeVarint(groupId);
                request.last().encode(body.writeVarint(request.term()));
                yield body;
            }
            case FramesRequest request -> {
                ByteWriter body = beginMessage(Type.FRAMES_REQUEST, writer).writeVarint(groupId);
                body.writeLong(request.requestId()).writeVarint(request.term()).writeVarint(request.commitIndex());
                yield body.writeVarint(request.lastIndex()).writeVarint(request.maxBytes());
            }
            case FramesResponse response -> {
                ByteWriter body = beginMessage(Type.FRAMES_RESPONSE, writer).writeVarint(groupId);
                body.writeLong(response.requestId()).writeVarint(response.waitMillis());
                yield body.writeList(response.frames(), LogFrame::encode);
            }
            case ManifestRequest request -> {
                ByteWriter body = beginMessage(Type.MANIFEST_REQUEST, writer).writeVarint(groupId);
                body.writeLong(request.transferId()).writeVarint(request.minIndex());
                yield body.writeString(request.rejectedName());
            }
            case Manifest manifest -> {
                ByteWriter body = beginMessage(Type.MANIFEST, writer).writeVarint(groupId);
                manifest.checkpoint()
                        .encode(body.writeLong(manifest.transferId()).writeVarint(manifest.term()));
                yield body.writeList(manifest.files(), FileInfo::encode);
            }
            case ChunkRequest request -> {
                ByteWriter body = beginMessage(Type.CHUNK_REQUEST, writer).writeVarint(groupId);
                body.writeLong(request.transferId()).writeString(request.checkpointName());
                yield body.writeVarint(request.fileIndex()).writeVarint(request.offset());
            }
            case RepairRequest request -> {
                ByteWriter body = beginMessage(Type.REPAIR_REQUEST, writer).writeVarint(groupId);
                body.writeLong(request.requestId()).writeVarint(request.minIndex());
                yield body.writeBytes(request.content());
            }
            case RepairResponse response -> {
                ByteWriter body = beginMessage(Type.REPAIR_RESPONSE, writer).writeVarint(groupId);
                response.checkpoint().encode(body.writeLong(response.requestId()));
                yield body.writeBytes(response.content());
            }
            case Chunk chunk -> {
                ByteWriter body = beginMessage(Type.CHUNK, writer).writeVarint(groupId);
                body.writeLong(chunk.transferId())
                        .writeVarint(chunk.fileIndex())
                        .writeVarint(chunk.offset());
                yield body.writeBytes(chunk.bytes());
            }
        };
    }

    public static void decodeMessage(int senderId, ByteReader reader, Handler handler) {
        int formatVersion = reader.readByte();
        if (formatVersion != FORMAT_VERSION) {
            throw new CorruptDataException(
                    "Raft message has formatVersion=%d, expected %d".formatted(formatVersion, FORMAT_VERSION));
        }
        Type type = readElement(reader, TYPES);
        if (type == Type.HEARTBEAT) {
            handler.handleHeartbeat(senderId, Heartbeat.decode(reader));
        } else {
            handler.handleGroupMessage(senderId, reader.readVarint32(), decodeBody(type, reader));
        }
    }

    private static Message decodeBody(Type type, ByteReader reader) {
        return switch (type) {
            case HEARTBEAT -> throw new IllegalArgumentException("a heartbeat belongs to no group");
            case APPEND_REQUEST -> decodeAppendRequest(reader);
            case CHAINED_REQUEST -> {
                AppendRequest request = decodeAppendRequest(reader);
                yield new ChainedRequest(reader.readVarint32(), reader.readList(ByteReader::readVarint32), request);
            }
            case APPEND_RESPONSE ->
                new AppendResponse(
                        reader.readVarint32(),
                        reader.readVarint(),
                        reader.readBoolean(),
                        LogPosition.readIndex(reader),
                        LogPosition.decode(reader),
                        LogPosition.readIndex(reader),
                        reader.readVarint(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readLong());
            case VOTE_REQUEST ->
                new VoteRequest(
                        readElement(reader, VOTE_KINDS),
                        reader.readVarint32(),
                        LogPosition.decode(reader),
                        reader.readLong());
            case VOTE_RESPONSE ->
                new VoteResponse(reader.readBoolean(), reader.readVarint32(), reader.readBoolean(), reader.readLong());
            case TIMEOUT_NOW -> new TimeoutNow(reader.readVarint32(), LogPosition.decode(reader));
            case FRAMES_REQUEST ->
                new FramesRequest(
                        reader.readLong(),
                        reader.readVarint32(),
                        LogPosition.readIndex(reader),
                        LogPosition.readIndex(reader),
                        reader.readVarint32());
            case FRAMES_RESPONSE ->
                new FramesResponse(reader.readLong(), reader.readVarint32(), reader.readList(LogFrame::decode));
            case MANIFEST_REQUEST ->
                new ManifestRequest(reader.readLong(), LogPosition.readIndex(reader), reader.readString());
            case MANIFEST ->
                new Manifest(
                        reader.readLong(),
                        reader.readVarint32(),
                        Checkpoint.decode(reader),
                        reader.readList(FileInfo::decode));
            case CHUNK_REQUEST ->
                new ChunkRequest(
                        reader.readLong(), reader.readString(), reader.readVarint32(), LogPosition.readIndex(reader));
            case REPAIR_REQUEST ->
                new RepairRequest(reader.readLong(), LogPosition.readIndex(reader), reader.readBytes());
            case REPAIR_RESPONSE ->
                new RepairResponse(reader.readLong(), Checkpoint.decode(reader), reader.readBytes());
            case CHUNK ->
                new Chunk(reader.readLong(), reader.readVarint32(), LogPosition.readIndex(reader), reader.readBytes());
        };
    }

    private static ByteWriter encodeAppendRequest(Type type, int groupId, AppendRequest request, ByteWriter writer) {
        beginMessage(type, writer).writeVarint(groupId);
        writer.writeVarint(request.kind().ordinal()).writeVarint(request.term()).writeVarint(request.requestId());
        request.previous().encode(writer);
        return writer.writeVarint(request.commitIndex()).writeList(request.entries(), Entry::encode);
    }

    private static AppendRequest decodeAppendRequest(ByteReader reader) {
        var request = new AppendRequest(
                readElement(reader, APPEND_KINDS),
                reader.readVarint32(),
                reader.readVarint(),
                LogPosition.decode(reader),
                LogPosition.readIndex(reader),
                reader.readList(Entry::decode));
        int previousTerm = request.previous().term();
        for (Entry entry : request.entries()) {
            if (entry.term() < previousTerm || entry.term() > request.term()) {
                throw new CorruptDataException(
                        "entry term=%d must be from %d to %d".formatted(entry.term(), previousTerm, request.term()));
            }
            previousTerm = entry.term();
        }
        return request;
    }

    private static ByteWriter beginMessage(Type type, ByteWriter writer) {
        writer.truncate(0);
        return writer.writeByte(FORMAT_VERSION).writeVarint(type.ordinal());
    }

    private static <T> T readElement(ByteReader reader, List<T> elements) {
        return elements.get(reader.readVarintBelow(elements.size()));
    }
}
