package io.stitchgraph.platform;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A file or directory is missing, has the wrong type, or is unreadable on the device. Any other {@link
 * UncheckedIOException}, as for a lack of descriptors, memory or permission, says nothing about the stored bytes, and must
 * not make its caller discard them.
 */
public final class DamagedEntryException extends UncheckedIOException {
    public DamagedEntryException(String message, IOException cause) {
        super(message, cause);
    }
}
