package io.stitchgraph.importer.file;

import java.io.IOException;

/** The rest of one input cannot be read. The message names the line and, if there is one, the option that helps. */
public final class InputException extends IOException {
    private final long lineNumber;

    public InputException(long lineNumber, String message) {
        super(message);
        this.lineNumber = lineNumber;
    }

    public static InputException createFormatError(long lineNumber, String formatName) {
        return new InputException(
                lineNumber,
                "the file is " + formatName + ", which import does not read; convert it to CSV with the header"
                        + " source,target and one edge in each row");
    }

    long getLineNumber() {
        return lineNumber;
    }
}
