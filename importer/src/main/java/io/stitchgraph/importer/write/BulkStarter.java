package io.stitchgraph.importer.write;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.BulkLoad;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.LoadPart;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.importer.file.InputFiles;

/**
 * Starts or joins a part of a bulk load. Nothing identifies a pipe's content in advance, and staged edges cannot be
 * removed. So only the checkpoint that recorded a pipe's edges may resume its unfinished part.
 */
public final class BulkStarter {
    private static final long ANY_INPUT_ID = 0;

    private BulkStarter() {}

    public static BulkLoad startPart(
            StitchgraphClient client, LoadPart part, int concurrency, InputFiles files, BulkCheckpoint checkpoint) {
        if (files.getTotalSize() > 0) {
            return client.startLoad(part, concurrency);
        }
        LoadPart pipePart = replaceInputId(
                part,
                truncateHash(Hashing.komihash5_0()
                        .hashStream()
                        .putLong(part.inputId())
                        .putString(checkpoint.getDefaultName())
                        .getAsLong()));
        try {
            return client.startLoad(pipePart, concurrency);
        } catch (StitchgraphException e) {
            if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
                throw e;
            }
            OperationStatus known = client.listOperations().reversed().stream()
                    .filter(status ->
                            status.name().equals(part.name()) && status.kind().equals("load"))
                    .findFirst()
                    .filter(status -> status.partCount() == part.partCount())
                    .orElseThrow(() -> e);
            if (known.finishedParts().containsKey(part.number())) {
                return client.startLoad(replaceInputId(part, ANY_INPUT_ID), concurrency); // Its digest is compared.
            }
            if (part.partCount() > 1) {
                throw new StitchgraphException(
                        e.getCode(),
                        e.getMessage()
                                + ". A part from a pipe can be resumed only with the --checkpoint of its first run");
            }
            client.cancelOperation(known.operationId(), "a new run uploads this load again from a pipe");
            return client.startLoad(pipePart, concurrency);
        }
    }

    /** Returns a nonzero value below 2^53, as inputId and digest require. */
    static long truncateHash(long hash) {
        return (hash >>> (Long.SIZE - 53)) | 1;
    }

    private static LoadPart replaceInputId(LoadPart part, long inputId) {
        return new LoadPart(part.name(), part.number(), part.partCount(), inputId, part.byteCount(), part.nodeCount());
    }
}
