package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.job.model.Assignment;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.job.model.WorkerReport;
import java.util.List;

/** A message of one job. Barriers count from 0, and step N is the work between barriers N - 1 and N. */
public record JobMessage(long jobId, Body body) implements Message {
    private static final int TYPE_COUNT = 9;

    public sealed interface Body {}

    /** Creates a server's workers, which then wait at barrier 0. */
    public record Start(JobKind kind, List<Assignment> assignments, byte[] parameters) implements Body {}

    /** Asks for a {@link Status}, with values unless the coordinator has those of the server's barrier. */
    public record Poll(boolean needsValues) implements Body {}

    /** Ends barrier, with the next command or with the values of all workers. */
    public record Release(int barrier, boolean isCommand, byte[] payload) implements Body {}

    public record Stop() implements Body {}

    /**
     * The state of a server's workers.
     *
     * @param incarnation differs each time that the server creates them
     * @param barrier the barrier that they approach or wait at
     * @param values one for each worker if all wait, and otherwise none
     * @param isResult whether values are the results of a command
     */
    public record Status(
            long incarnation, int barrier, boolean isResult, List<byte[]> values, List<WorkerReport> reports)
            implements Body {}

    public record Failure(JobFailure failure) implements Body {}

    /** Identifies a block by its workers, its step and its position among all blocks of its sender. */
    public record BlockId(int senderId, int receiverId, int step, int sequence) {
        static BlockId decode(ByteReader reader) {
            return new BlockId(
                    reader.readVarint32(), reader.readVarint32(), reader.readVarint32(), reader.readVarint32());
        }

        ByteWriter encode(ByteWriter writer) {
            return writer.writeVarint(senderId)
                    .writeVarint(receiverId)
                    .writeVarint(step)
                    .writeVarint(sequence);
        }
    }

    /** The sender has the replies to all of its blocks below firstUnanswered. */
    public record Block(BlockId id, int firstUnanswered, Bytes records) implements Body {}

    /** Asks what has become of a block. */
    public record Probe(BlockId id) implements Body {}

    public enum BlockState {
        MISSING,
        QUEUED,
        HANDLED
    }

    public record Reply(BlockId id, BlockState state, Bytes reply) implements Body {}

    public static JobMessage decode(ByteReader reader) {
        return new JobMessage(reader.readLong(), decodeBody(reader));
    }

    @Override
    public void encode(ByteWriter writer) {
        writer.writeLong(jobId);
        switch (body) {
            case Start start ->
                writer.writeByte(0)
                        .writeByte(start.kind().ordinal())
                        .writeList(start.assignments(), Assignment::encode)
                        .writeBytes(start.parameters());
            case Poll poll -> writer.writeByte(1).writeBoolean(poll.needsValues());
            case Release release ->
                writer.writeByte(2)
                        .writeVarint(release.barrier())
                        .writeBoolean(release.isCommand())
                        .writeBytes(release.payload());
            case Stop _ -> writer.writeByte(3);
            case Status status ->
                writer.writeByte(4)
                        .writeLong(status.incarnation())
                        .writeVarint(status.barrier())
                        .writeBoolean(status.isResult())
                        .writeList(status.values(), (value, out) -> out.writeBytes(value))
                        .writeList(status.reports(), WorkerReport::encode);
            case Failure failure -> failure.failure().encode(writer.writeByte(5));
            case Block block ->
                block.records().encode(block.id().encode(writer.writeByte(6)).writeVarint(block.firstUnanswered()));
            case Probe probe -> probe.id().encode(writer.writeByte(7));
            case Reply reply ->
                reply.reply()
                        .encode(reply.id()
                                .encode(writer.writeByte(8))
                                .writeByte(reply.state().ordinal()));
        }
    }

    private static Body decodeBody(ByteReader reader) {
        return switch (reader.readVarintBelow(TYPE_COUNT)) {
            case 0 ->
                new Start(
                        JobKind.values()[reader.readVarintBelow(JobKind.values().length)],
                        reader.readList(Assignment::decode),
                        reader.readBytes());
            case 1 -> new Poll(reader.readBoolean());
            case 2 -> new Release(reader.readVarint32(), reader.readBoolean(), reader.readBytes());
            case 3 -> new Stop();
            case 4 ->
                new Status(
                        reader.readLong(),
                        reader.readVarint32(),
                        reader.readBoolean(),
                        reader.readList(ByteReader::readBytes),
                        reader.readList(WorkerReport::decode));
            case 5 -> new Failure(JobFailure.decode(reader));
            case 6 -> new Block(BlockId.decode(reader), reader.readVarint32(), Bytes.decode(reader));
            case 7 -> new Probe(BlockId.decode(reader));
            default ->
                new Reply(
                        BlockId.decode(reader),
                        BlockState.values()[reader.readVarintBelow(BlockState.values().length)],
                        Bytes.decode(reader));
        };
    }
}
