package io.stitchgraph.simulation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.storage.edge.RunDecoder;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.HeapMemory;
import io.stitchgraph.testkit.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/** Decodes every file of a data directory, and searches it for a key. A search of the bytes would miss packed and compressed keys. */
public final class KeyFinder {
    private static final Pattern MANIFEST_PATH = Pattern.compile("raft/checkpoints/([^/]+)/(edges|bans)");
    private static final Pattern RUN_PATH = Pattern.compile(".*/(shared-(?!labels-|backlog-)[^/]+)");
    private static final int DEFLATED_BATCH_FORMAT = 3;

    private KeyFinder() {}

    /** Returns the paths of the files that have key, and of the compressed ones that cannot be decoded. */
    public static List<String> findPaths(SimulatedDisk disk, String key) {
        var editor = new DiskEditor(disk);
        Map<String, byte[]> runsByName = new HashMap<>();
        for (String path : editor.listPaths(".*")) {
            Matcher manifest = MANIFEST_PATH.matcher(path);
            if (manifest.matches()) {
                Directory checkpoint = disk.openRoot()
                        .openDirectory("raft")
                        .openDirectory("checkpoints")
                        .openDirectory(manifest.group(1));
                runsByName.putAll(RunDecoder.decodeRuns(checkpoint, manifest.group(2), new HeapMemory()));
            }
        }
        return editor.listPaths(".*").stream()
                .filter(path -> {
                    byte[] bytes = editor.readFile(path);
                    byte[] decoded = decodeFile(path, bytes, runsByName);
                    return decoded == null || containsKey(bytes, key) || containsKey(decoded, key);
                })
                .toList();
    }

    private static byte @Nullable [] decodeFile(String path, byte[] bytes, Map<String, byte[]> runsByName) {
        Matcher run = RUN_PATH.matcher(path);
        if (run.matches()) {
            return runsByName.get(run.group(1));
        }
        if (path.matches("history/\\d+/deltas.*")) {
            return inflateBatches(bytes);
        }
        return path.startsWith("raft/archive/") ? null : bytes;
    }

    /** A batch is its format, the length of its payload, a checksum and the payload. */
    private static byte @Nullable [] inflateBatches(byte[] bytes) {
        var content = new ByteWriter();
        try {
            for (var reader = new ByteReader(bytes); reader.hasRemaining(); ) {
                int format = reader.readByte();
                int payloadBytes = reader.readInt();
                reader.readInt();
                var payload = new ByteReader(bytes, reader.skipBytes(payloadBytes), payloadBytes);
                if (format == DEFLATED_BATCH_FORMAT) {
                    byte[] inflated = new byte[payload.readVarint32()];
                    try (var inflater = new Inflater(/* nowrap= */ true)) {
                        inflater.setInput(bytes, payload.getPosition(), payload.getRemaining());
                        content.writeRaw(inflated, 0, inflater.inflate(inflated));
                    }
                }
            }
        } catch (CorruptDataException | DataFormatException _) {
            return null;
        }
        return content.toByteArray();
    }

    private static boolean containsKey(byte[] bytes, String key) {
        return new String(bytes, StandardCharsets.ISO_8859_1).contains(key);
    }
}
