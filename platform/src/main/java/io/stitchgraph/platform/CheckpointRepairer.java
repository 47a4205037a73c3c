package io.stitchgraph.platform;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the files of one damaged checkpoint with parts of peers' checkpoints, which may be damaged elsewhere. Calls
 * block, come from one serial worker, keep no file open, and throw {@link CorruptDataException} if they cannot succeed.
 */
public interface CheckpointRepairer {
    /**
     * Finds the damage in directory, which has hard links to the checkpoint's files. Those are replaced and never modified.
     *
     * @param checksumsByName what each file had when it was written
     * @return false if no file has damage that this repairer handles
     */
    boolean startRepair(Directory directory, Map<String, FileChecksums> checksumsByName);

    /** Returns the request for the next missing part, or null if none is missing. */
    byte @Nullable [] createRequest();

    /** Stores a peer's response to the current request. */
    void storeResponse(byte[] response);

    /** Completes the directory, and returns the checksums of at least all of its files. */
    Map<String, FileChecksums> finishRepair();

    /** Answers a request from checkpoint, which must be at least as new as the requester's. Needs no {@link #startRepair}. */
    byte[] answerRequest(Directory checkpoint, byte[] request);
}
