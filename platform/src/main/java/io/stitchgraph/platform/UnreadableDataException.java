package io.stitchgraph.platform;

/** The device has failed a read. Unlike a wrong checksum, that may be transient, and so does not prove that the bytes are lost. */
public final class UnreadableDataException extends CorruptDataException {
    public UnreadableDataException(String message) {
        super(message);
    }
}
