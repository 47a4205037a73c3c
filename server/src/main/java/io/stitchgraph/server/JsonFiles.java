package io.stitchgraph.server;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.server.platform.FileDirectory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Records as JSON files. An unknown, missing or repeated field is an error that names the file and the line. */
public final class JsonFiles {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .addMixIn(ClusterSettings.class, OptionalSettings.class)
            .build();

    /** The settings that an older configuration lacks. */
    private interface OptionalSettings {
        @JsonSetter(nulls = Nulls.SET)
        int dedicatedThreshold();
    }

    private JsonFiles() {}

    public static <T> T readFile(Path file, Class<T> type) throws IOException {
        try {
            T value = MAPPER.readValue(Files.readAllBytes(file), type);
            if (value == null) {
                throw new IOException(file + " must contain a JSON object");
            }
            return value;
        } catch (ValueInstantiationException exception) {
            Throwable cause = exception.getCause();
            throw new IOException(file + ": " + (cause == null ? exception : cause).getMessage(), exception);
        } catch (JsonProcessingException exception) {
            String reason = switch (exception) {
                case InvalidNullException missing -> "field " + missing.getPropertyName() + " is missing or null";
                case UnrecognizedPropertyException unknown -> "field " + unknown.getPropertyName() + " is unknown";
                default -> exception.getOriginalMessage();
            };
            JsonLocation location = exception.getLocation();
            throw new IOException(
                    file + (location == null ? "" : ":" + location.getLineNr()) + ": " + reason, exception);
        }
    }

    /** Creates or replaces the file atomically and durably. */
    public static void writeFile(Path file, Object value) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.writeString(
                temporaryFile,
                formatJson(value),
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.DSYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileDirectory.open(file.resolveSibling(".")).sync();
    }

    /** Reuses the blocks of an existing file. Unlike {@link #writeFile}, it is not atomic. */
    public static void overwriteFile(Path file, Object value) throws IOException {
        byte[] content = formatJson(value).getBytes(StandardCharsets.UTF_8);
        try (var output = new RandomAccessFile(file.toFile(), "rwd")) {
            output.write(content);
            output.setLength(content.length);
        }
    }

    public static String formatJson(Object value) throws IOException {
        return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    }
}
