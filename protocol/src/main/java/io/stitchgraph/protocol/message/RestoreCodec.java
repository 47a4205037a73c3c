package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.RestoreStep;
import io.stitchgraph.protocol.api.RestoreStep.LoadedFile;
import io.stitchgraph.protocol.api.ServerStatus;

/** Encodes a {@link RestoreStep}. */
final class RestoreCodec {
    private static final int BEGIN_FILE = 0;
    private static final int FINISH_FILES = 1;
    private static final int BEGIN_BANS = 2;
    private static final int END = 3;

    private RestoreCodec() {}

    static RestoreStep decodeStep(ByteReader reader) {
        return switch (reader.readVarintBelow(END + 1)) {
            case BEGIN_FILE ->
                new RestoreStep.BeginFile(reader.readVarint(), reader.readString(), reader.readBoolean());
            case BEGIN_BANS -> new RestoreStep.BeginBans(reader.readVarint());
            case FINISH_FILES ->
                new RestoreStep.FinishFiles(reader.readVarint(), reader.readList(RestoreCodec::decodeFile));
            default -> new RestoreStep.End();
        };
    }

    static void encodeStep(RestoreStep step, ByteWriter writer) {
        switch (step) {
            case RestoreStep.BeginFile begin ->
                writer.writeVarint(BEGIN_FILE)
                        .writeVarint(begin.fileId())
                        .writeString(begin.clusterId())
                        .writeBoolean(begin.isForeign());
            case RestoreStep.BeginBans bans -> writer.writeVarint(BEGIN_BANS).writeVarint(bans.exportVersion());

            case RestoreStep.FinishFiles finish ->
                writer.writeVarint(FINISH_FILES)
                        .writeVarint(finish.restoreId())
                        .writeList(finish.files(), RestoreCodec::encodeFile);
            case RestoreStep.End _ -> writer.writeVarint(END);
        }
    }

    private static LoadedFile decodeFile(ByteReader reader) {
        long fileId = reader.readVarint();
        String clusterId = reader.readString();
        long version = reader.readVarint();
        int shardCount = reader.readVarintBelow(ServerStatus.ROOT_GROUP_ID + 1);
        return new LoadedFile(
                fileId,
                clusterId,
                version,
                reader.readBoolean() ? reader.readVarintBelow(shardCount) : null,
                shardCount);
    }

    private static void encodeFile(LoadedFile file, ByteWriter writer) {
        writer.writeVarint(file.fileId()).writeString(file.clusterId()).writeVarint(file.version());
        writer.writeVarint(file.shardCount()).writeBoolean(file.shardId() != null);
        if (file.shardId() != null) {
            writer.writeVarint(file.shardId());
        }
    }
}
