package io.stitchgraph.simulation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.link.FrameRouter;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.RecoveryEpochsMessage;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.Message.AppendRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Counts frames by message type. A frame with several types counts for each of them in equal parts. */
final class FrameCounts {
    private final Map<String, Double> countsByType = new TreeMap<>();
    private final Map<Long, String> typesByCallId = new HashMap<>();

    private long messageCount;
    private long rootLogBytes;
    private long rootDeltaBytes;
    private long rootDigestBytes;

    /** Does not count the stamp that begins each frame. */
    long getMessageCount() {
        return messageCount;
    }

    double getFrameCount(String type) {
        return countsByType.getOrDefault(type, 0.0);
    }

    void addFrame(byte[] frame) {
        if (FrameRouter.isIndirectFrame(frame, frame.length)) {
            countsByType.merge("Indirect", 1.0, Double::sum);
            return;
        }
        var reader = new ByteReader(frame);
        reader.readByte(); // The wire version.
        Set<String> types = new TreeSet<>();
        while (reader.hasRemaining()) {
            Message message = MessageCodec.decode(reader, Message.class);
            if (!(message instanceof RecoveryEpochsMessage.Stamp)) {
                messageCount++;
                addType(message, types);
            }
        }
        types.forEach(type -> countsByType.merge(type, 1.0 / types.size(), Double::sum));
    }

    /** Counts the bytes of a frame that the root's leader sends. */
    void addRootBytes(byte[] frame) {
        var reader = new ByteReader(frame);
        reader.readByte(); // The wire version.
        while (reader.hasRemaining()) {
            switch (MessageCodec.decode(reader, Message.class)) {
                case Message.Replication replication ->
                    rootLogBytes += replication.payload().length();
                case StreamMessage.VersionUpdate update -> {
                    rootDigestBytes += update.digest().length();
                    rootDeltaBytes += update.shardUpdates().stream()
                            .flatMap(shardUpdate -> shardUpdate.blocks().stream())
                            .mapToLong(block -> block.deltas().length)
                            .sum();
                }
                default -> {}
            }
        }
    }

    /** Returns a line with the frames per second of each type, and one with the bytes of the root's leader. */
    String formatRates(Duration duration) {
        return countsByType.entrySet().stream()
                        .map(entry ->
                                "%9.0f %s".formatted(entry.getValue() * 1000 / duration.toMillis(), entry.getKey()))
                        .collect(Collectors.joining("\n"))
                + "%nroot's leader, kB/s: Raft %d, deltas %d, digests %d"
                        .formatted(
                                rootLogBytes / duration.toMillis(),
                                rootDeltaBytes / duration.toMillis(),
                                rootDigestBytes / duration.toMillis());
    }

    private void addType(Message message, Set<String> types) {
        switch (message) {
            case CallRequest request -> {
                String type = request.groupRequest() instanceof GroupRequest.Lookup lookup && lookup.isSummary()
                        ? "SummaryLookup"
                        : request.groupRequest().getClass().getSimpleName();
                typesByCallId.put(request.callId(), type);
                types.add(type);
            }
            case CallResponse response -> types.add(typesByCallId.getOrDefault(response.callId(), "Call") + "Response");
            case StreamMessage.Forward forward -> addType(forward.command(), types);
            case Message.Replication replication -> addRaftType(replication, types);
            default -> types.add(message.getClass().getSimpleName());
        }
    }

    private static void addRaftType(Message.Replication replication, Set<String> types) {
        io.stitchgraph.replication.message.MessageCodec.decodeMessage(
                0, replication.payload().openReader(), new io.stitchgraph.replication.message.MessageCodec.Handler() {
                    @Override
                    public void handleHeartbeat(int senderId, Heartbeat heartbeat) {
                        types.add("Raft Heartbeat");
                    }

                    @Override
                    public void handleGroupMessage(
                            int senderId, int groupId, io.stitchgraph.replication.message.Message message) {
                        types.add("Raft "
                                + (message instanceof AppendRequest request
                                        ? request.kind()
                                        : message.getClass().getSimpleName()));
                    }
                });
    }
}
