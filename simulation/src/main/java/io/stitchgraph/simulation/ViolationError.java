package io.stitchgraph.simulation;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** The cluster broke a promise. */
final class ViolationError extends AssertionError {
    ViolationError(String message) {
        super(message);
    }

    @FormatMethod
    static void checkThat(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw new ViolationError(format.formatted(arguments));
        }
    }
}
