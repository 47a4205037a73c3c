package io.stitchgraph.platform;

/** Bytes from a file or a peer failed a checksum, do not follow their format, or cannot be read from the device. */
public sealed class CorruptDataException extends RuntimeException permits UnreadableDataException {
    public CorruptDataException(String message) {
        super(message);
    }
}
