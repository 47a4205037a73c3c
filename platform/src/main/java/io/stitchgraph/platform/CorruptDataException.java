package io.stitchgraph.platform;

/** Bytes from a file or a peer failed a checksum or do not follow their format. */
public final class CorruptDataException extends RuntimeException {
    public CorruptDataException(String message) {
        super(message);
    }
}
