package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import io.stitchgraph.protocol.api.ServerStatus;

/** Encodes a {@link RestoreStep}. */
final class RestoreCodec {
    private static final int BEGIN = 0;
    private static final int FINISH_FILES = 1;
    private static final int END = 2;

    private RestoreCodec() {}

    static RestoreStep decodeStep(ByteReader reader) {
        return switch (reader.readVarintBelow(END + 1)) {
            case BEGIN ->
                new RestoreStep.Begin(
                        reader.readVarint(), reader.readString(), reader.readVarint(), reader.readBoolean());
            case FINISH_FILES ->
                new RestoreStep.FinishFiles(reader.readVarint(), reader.readList(RestoreCodec::decodeFile));
            default -> new RestoreStep.End();
        };
    }

    static void encodeStep(RestoreStep step, ByteWriter writer) {
        switch (step) {
            case RestoreStep.Begin begin ->
                writer.writeVarint(BEGIN)
                        .writeVarint(begin.basedOnVersion())
                        .writeString(begin.clusterId())
                        .writeVarint(begin.exportVersion())
                        .writeBoolean(begin.isForced());
            case RestoreStep.FinishFiles finish ->
                writer.writeVarint(FINISH_FILES)
                        .writeVarint(finish.restoreId())
                        .writeList(finish.files(), RestoreCodec::encodeFile);
            case RestoreStep.End _ -> writer.writeVarint(END);
        }
    }

    private static LoadedFile decodeFile(ByteReader reader) {
        String clusterId = reader.readString();
        long version = reader.readVarint();
        int shardCount = reader.readVarintBelow(ServerStatus.ROOT_GROUP_ID + 1);
        return new LoadedFile(
                clusterId, version, reader.readBoolean() ? reader.readVarintBelow(shardCount) : null, shardCount);
    }

    private static void encodeFile(LoadedFile file, ByteWriter writer) {
        writer.writeString(file.clusterId()).writeVarint(file.version());
        writer.writeVarint(file.shardCount()).writeBoolean(file.shardId() != null);
        if (file.shardId() != null) {
            writer.writeVarint(file.shardId());
        }
    }
}
