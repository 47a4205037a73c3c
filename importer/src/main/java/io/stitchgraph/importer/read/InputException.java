package io.stitchgraph.importer.read;

import java.io.IOException;

/** The rest of one input cannot be read. The message names the line and, if there is one, the option that helps. */
final class InputException extends IOException {
    private final long lineNumber;

    InputException(long lineNumber, String message) {
        super(message);
        this.lineNumber = lineNumber;
    }

    long getLineNumber() {
        return lineNumber;
    }
}
