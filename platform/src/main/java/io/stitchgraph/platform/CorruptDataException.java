package io.stitchgraph.platform;

/** Bytes from a file or a peer failed a checksum, do not follow their format, or cannot be read from the device. */
public final class CorruptDataException extends RuntimeException {
    public CorruptDataException(String message) {
        super(message);
    }
}
