package io.stitchgraph.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.TestCluster;
import io.stitchgraph.replication.message.Heartbeat;
import io.stitchgraph.replication.message.LogFrame;
import io.stitchgraph.replication.message.Message;
import io.stitchgraph.replication.message.Message.AppendKind;
import io.stitchgraph.replication.message.Message.AppendRequest;
import io.stitchgraph.replication.message.Message.AppendResponse;
import io.stitchgraph.replication.message.Message.Chunk;
import io.stitchgraph.replication.message.Message.ChunkRequest;
import io.stitchgraph.replication.message.Message.FileInfo;
import io.stitchgraph.replication.message.Message.Manifest;
import io.stitchgraph.replication.message.Message.ManifestRequest;
import io.stitchgraph.replication.message.Message.TimeoutNow;
import io.stitchgraph.replication.message.Message.VoteKind;
import io.stitchgraph.replication.message.Message.VoteRequest;
import io.stitchgraph.replication.message.Message.VoteResponse;
import io.stitchgraph.replication.message.MessageCodec;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A decoder either accepts its input or throws {@link CorruptDataException}. */
class DecoderFuzzTest {
    private static final int MUTATION_COUNT = 20_000;
    private static final LogPosition POSITION = new LogPosition(3, 1000);
    private static final Membership MEMBERSHIP = new Membership(List.of(0, 1, 2), List.of(300));
    private static final DiskGenerations GENERATIONS =
            DiskGenerations.NONE.withGeneration(0, 1).withGeneration(2, 1000);
    private static final Checkpoint CHECKPOINT =
            new Checkpoint("group-1", POSITION, MEMBERSHIP, List.of(LogPosition.NONE));
    private static final FileChecksums CHECKSUMS =
            new FileChecksums.Builder().addBytes(new byte[12], 0, 12).build();
    private static final List<Entry> ENTRIES =
            List.of(new Entry(3, new byte[] {1, 2}, null), new Entry(4, null, null), new Entry(4, null, MEMBERSHIP));

    private final Random random = new Random(1);

    @Test
    void decodesOrRejectsMutatedMessages() {
        List<Message> messages = List.of(
                new AppendRequest(AppendKind.ENTRIES, 4, 77, POSITION, 999, ENTRIES),
                new AppendResponse(4, 77, true, 1003, POSITION, 990, 5000, true, false, -5),
                new Message.ChainedRequest(
                        2, List.of(3, 4), new AppendRequest(AppendKind.ENTRIES, 4, 77, POSITION, 999, ENTRIES)),
                new VoteRequest(VoteKind.TRANSFER_VOTE, 4, POSITION, -5),
                new VoteResponse(true, 4, false, -5),
                new TimeoutNow(4, POSITION),
                new Message.FramesRequest(-9, 4, 990, 1000, 1 << 18),
                new Message.FramesResponse(-9, 1000, List.of(LogFrame.compressEntries(POSITION, ENTRIES))),
                new ManifestRequest(-9, 1000, "group-1"),
                new Manifest(-9, 4, CHECKPOINT, List.of(new FileInfo("state", CHECKSUMS))),
                new ChunkRequest(-9, "group-1", 2, 1 << 18),
                new Chunk(-9, 2, 1 << 18, new byte[] {1, 2, 3}));
        for (Message message : messages) {
            byte[] encoded = TestCluster.encodeMessage(7, message);
            assertThat(TestCluster.decodeMessage(encoded))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
            fuzzDecoder(encoded, TestCluster::decodeMessage);
        }
    }

    @Test
    void decodesOrRejectsMutatedHeartbeats() {
        var report = new Heartbeat.ReplicaState(
                7,
                4,
                2,
                true,
                false,
                DiskState.LOST,
                POSITION,
                POSITION,
                LogPosition.NONE,
                MEMBERSHIP,
                MEMBERSHIP,
                GENERATIONS,
                1,
                -3,
                5,
                990,
                true);
        var heartbeat =
                new Heartbeat(new Heartbeat.Stamp(1, -2), Heartbeat.Stamp.NONE, true, 500, true, List.of(report));
        var writer = new ByteWriter();
        heartbeat.encode(writer);
        assertThat(Heartbeat.decode(new ByteReader(writer.toByteArray()))).isEqualTo(heartbeat);
        fuzzDecoder(MessageCodec.encodeHeartbeat(heartbeat).toByteArray(), TestCluster::decodeMessage);
    }

    @Test
    void decodesOrRejectsMutatedLogRecords() {
        List<LogRecord> records = List.of(
                new LogRecord.Host(-1, true),
                new LogRecord.Stop(3, 2),
                new LogRecord.State(
                        7,
                        true,
                        DiskState.UNVERIFIED,
                        4,
                        GroupLog.NO_VOTE,
                        CHECKPOINT,
                        1001,
                        1003,
                        POSITION,
                        GENERATIONS),
                new LogRecord.Entries(7, 999, 1001, ENTRIES));
        for (LogRecord record : records) {
            var writer = new ByteWriter();
            record.encode(writer);
            assertThat(LogRecord.decode(new ByteReader(writer.toByteArray())))
                    .usingRecursiveComparison()
                    .isEqualTo(record);
            fuzzDecoder(writer.toByteArray(), bytes -> LogRecord.decode(new ByteReader(bytes)));
        }
    }

    @Test
    void rejectsBatchWithAnyBitFlipped() {
        var writer = new ByteWriter();
        LogBatch.begin(writer);
        new LogRecord.Entries(7, 999, 1001, ENTRIES).encode(writer);
        int length = writer.getLength();
        byte[] segment = LogBatch.seal(writer, 42, 7, 9).array();
        assertThat(LogBatch.findBatches(segment, 42))
                .extracting(LogBatch::sequence)
                .containsExactly(9L);
        assertThat(LogBatch.findBatches(segment, 43))
                .as("batches from before recycling")
                .isEmpty();
        for (int bitIndex = 0; bitIndex < length * Byte.SIZE; bitIndex++) {
            byte[] damaged = segment.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            assertThat(LogBatch.findBatches(damaged, 42)).isEmpty();
            assertThat(LogBatch.findBatches(Arrays.copyOf(segment, bitIndex / Byte.SIZE), 42))
                    .isEmpty();
        }
    }

    @Test
    void rejectsFileNameOutsideCheckpoint() {
        for (String name : List.of("", ".", "..", "../log", "a/b")) {
            byte[] encoded = TestCluster.encodeMessage(
                    7, new Manifest(1, 4, CHECKPOINT, List.of(new FileInfo(name, CHECKSUMS))));
            assertThatThrownBy(() -> TestCluster.decodeMessage(encoded)).isInstanceOf(CorruptDataException.class);
        }
    }

    private void fuzzDecoder(byte[] valid, Consumer<byte[]> decoder) {
        int rejectedCount = 0;
        for (int mutationIndex = 0; mutationIndex < MUTATION_COUNT; mutationIndex++) {
            byte[] mutated =
                    Arrays.copyOf(valid, random.nextBoolean() ? valid.length : 1 + random.nextInt(2 * valid.length));
            for (int count = random.nextInt(4); count >= 0; count--) {
                mutated[random.nextInt(mutated.length)] = (byte) (random.nextBoolean() ? random.nextInt() : 0xFF);
            }
            try {
                decoder.accept(mutated);
            } catch (CorruptDataException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(1, MUTATION_COUNT - 1);
    }
}
