package io.stitchgraph.replication.log;

import io.stitchgraph.platform.ByteReader;
import java.util.List;

/** What is known about whether a replica's disk still holds every vote and entry that the replica has confirmed. */
public enum DiskState {
    /** It does, unless the server has run on another disk since. */
    VERIFIED,
    /** The disk looks intact, but may be an old copy. */
    UNVERIFIED,
    /** The disk is known to be empty, old or damaged. */
    LOST;

    private static final List<DiskState> VALUES = List.of(values());

    public static DiskState decode(ByteReader reader) {
        return VALUES.get(reader.readVarintBelow(VALUES.size()));
    }
}
