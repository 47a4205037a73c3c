package io.stitchgraph.protocol.api;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** A change to the {@link ImportState}. Repeating one changes nothing. */
public sealed interface ImportStep {
    /**
     * Precedes the first write of the increment (afterVersion, version] of cluster clusterId. From then on the cluster takes
     * only the writes that name importId.
     *
     * @param isStandby true if the cluster stays a standby after the increment
     * @param readTimeMillis a time of this cluster at which version was not yet selected as a fresh one, or 0
     */
    record Begin(
            long importId, String clusterId, long afterVersion, long version, boolean isStandby, long readTimeMillis)
            implements ImportStep {}

    /**
     * States that every record of the increment is stored.
     *
     * @param continues true if another increment follows, so that the cluster takes no other write in between
     * @param sourceOldestVersion replaces that of the state unless it is lower
     */
    record Finish(long importId, boolean continues, long sourceOldestVersion) implements ImportStep {
        /** The root's own step in a restore. It finishes no import, and only expires the writes that were resolved before it. */
        public static final Finish FENCE = new Finish(ImportState.NO_IMPORT, false, 0);
    }

    /** Ends a standby or an import. Unless isForced, it needs a complete copy of some version of the source. */
    record Promote(boolean isForced) implements ImportStep {}

    /**
     * The root's own step at the end of a restore that has a whole export.
     *
     * @param isExact true if the cluster was empty and has taken no other write. False needs cluster version 7.
     */
    record RecordRestore(String clusterId, long version, boolean isExact) implements ImportStep {}

    static ImportStep decode(ByteReader reader) {
        return switch (reader.readVarintBelow(5)) {
            case 0 ->
                new Begin(
                        reader.readVarint(),
                        reader.readString(),
                        reader.readVarint(),
                        reader.readVarint(),
                        reader.readBoolean(),
                        reader.readVarint());
            case 1 -> new Finish(reader.readVarint(), reader.readBoolean(), reader.readVarint());
            case 2 -> new Promote(reader.readBoolean());
            case 3 -> new RecordRestore(reader.readString(), reader.readVarint(), /* isExact= */ true);
            default -> new RecordRestore(reader.readString(), reader.readVarint(), /* isExact= */ false);
        };
    }

    default void encode(ByteWriter writer) {
        switch (this) {
            case Begin begin ->
                writer.writeVarint(0)
                        .writeVarint(begin.importId())
                        .writeString(begin.clusterId())
                        .writeVarint(begin.afterVersion())
                        .writeVarint(begin.version())
                        .writeBoolean(begin.isStandby())
                        .writeVarint(begin.readTimeMillis());
            case Finish finish ->
                writer.writeVarint(1)
                        .writeVarint(finish.importId())
                        .writeBoolean(finish.continues())
                        .writeVarint(finish.sourceOldestVersion());
            case Promote promote -> writer.writeVarint(2).writeBoolean(promote.isForced());
            case RecordRestore restore ->
                writer.writeVarint(restore.isExact() ? 3 : 4)
                        .writeString(restore.clusterId())
                        .writeVarint(restore.version());
        }
    }
}
