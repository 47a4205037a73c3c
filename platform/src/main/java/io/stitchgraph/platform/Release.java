package io.stitchgraph.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The release of this build. The build copies it from the project's version. */
public final class Release {
    /** For example "1.2.0". */
    public static final String NAME = readName();

    private Release() {}

    private static String readName() {
        try (InputStream input = requireNonNull(Release.class.getResourceAsStream("release.txt"))) {
            return new String(input.readAllBytes(), UTF_8).strip();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
