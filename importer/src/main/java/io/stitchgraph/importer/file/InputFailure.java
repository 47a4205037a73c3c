package io.stitchgraph.importer.file;

import io.stitchgraph.platform.TerminalText;
import java.io.IOException;
import java.util.Objects;

/** A failure whose message already names its input, and is safe to print. */
public final class InputFailure extends IOException {
    private static final int MAX_MESSAGE_LENGTH = 6_000;

    public InputFailure(String location, String reason) {
        super(sanitizeMessage(location + ": " + reason));
    }

    /** Returns cause with the name of the input, unless it has that of an archive's member. */
    static InputFailure addLocation(String name, Exception cause) {
        if (cause instanceof InputFailure failure) {
            return failure;
        }
        InputFailure failure = new InputFailure(
                cause instanceof InputException exception ? name + ":" + exception.getLineNumber() : name,
                Objects.requireNonNullElse(cause.getMessage(), "unexpected end of input"));
        failure.initCause(cause);
        return failure;
    }

    /** A message may quote a whole row. Its start names the line and its end names the option, so both are kept. */
    public static String sanitizeMessage(String message) {
        int halfLength = MAX_MESSAGE_LENGTH / 2;
        return TerminalText.escapeText(
                message.length() <= MAX_MESSAGE_LENGTH
                        ? message
                        : message.substring(0, halfLength) + "..." + message.substring(message.length() - halfLength));
    }
}
