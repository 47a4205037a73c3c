package io.stitchgraph.importer.write;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.Edge;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The durable progress of an import: its first edgeCount edges are acknowledged.
 *
 * @param digest a hash of those edges in order. A resumed import recomputes it, so it is also the file's checksum.
 * @param restoreId the restore that those edges are part of; format 1 has none
 * @param version a version that contains those edges; 0 before format 3
 * @param startVersion the version at which the first run began; null before format 3, and if no run has begun
 * @param blockedCount how many of those edges the cluster has skipped for a blocked node
 */
public record Checkpoint(
        long edgeCount,
        long digest,
        long restoreId,
        long version,
        @Nullable Long startVersion,
        long blockedCount) {
    private static final Hasher64 HASHER = Hashing.komihash5_0();
    private static final String PREFIX = "stitchgraph-import-checkpoint format=";
    private static final Pattern PATTERN = Pattern.compile(PREFIX
            + "[123] edgeCount=([0-9]{1,18}) digest=([0-9a-f]{16})(?: restoreId=([0-9]{1,18}))?(?: version=([0-9]{1,18}))?"
            + "(?: startVersion=([0-9]{1,18}))?(?: blockedCount=([0-9]{1,18}))?\n");
    private static final int MAX_FILE_BYTES = 256;

    /** Returns the file's checkpoint, or that of no edges if the file does not exist. */
    public static Checkpoint read(Path file) throws IOException {
        if (Files.notExists(file)) {
            return new Checkpoint(0, 0, RestoreSession.NO_RESTORE, 0, null, 0);
        }
        try (InputStream stream = Files.newInputStream(file)) {
            Matcher matcher = PATTERN.matcher(new String(stream.readNBytes(MAX_FILE_BYTES), StandardCharsets.US_ASCII));
            if (!matcher.matches()) {
                throw new IOException("--checkpoint " + file + " exists and is not a checkpoint; name another file");
            }
            return new Checkpoint(
                    Long.parseLong(matcher.group(1)),
                    HexFormat.fromHexDigitsToLong(matcher.group(2)),
                    matcher.group(3) == null ? RestoreSession.NO_RESTORE : Long.parseLong(matcher.group(3)),
                    matcher.group(4) == null ? 0 : Long.parseLong(matcher.group(4)),
                    matcher.group(5) == null ? null : Long.valueOf(matcher.group(5)),
                    matcher.group(6) == null ? 0 : Long.parseLong(matcher.group(6)));
        }
    }

    /** Returns the digest of the edges of digest, followed by edge. */
    static long extendDigest(long digest, Edge edge) {
        return HASHER.hashLongLongLongToLong(
                digest,
                HASHER.hashLongLongToLong(HASHER.hashCharsToLong(edge.source()), HASHER.hashCharsToLong(edge.target())),
                HASHER.hashCharsToLong(edge.type()));
    }

    Checkpoint withResult(long newVersion, long newBlockedCount) {
        return new Checkpoint(edgeCount, digest, restoreId, newVersion, startVersion, newBlockedCount);
    }

    public Checkpoint withStartVersion(long newStartVersion) {
        return new Checkpoint(edgeCount, digest, restoreId, version, newStartVersion, blockedCount);
    }

    public void write(Path file) throws IOException {
        replaceFile(
                file,
                String.format(
                        Locale.ROOT,
                        "%s3 edgeCount=%d digest=%016x restoreId=%d version=%d%s%s\n",
                        PREFIX,
                        edgeCount,
                        digest,
                        restoreId,
                        version,
                        startVersion == null ? "" : " startVersion=" + startVersion,
                        blockedCount == 0 ? "" : " blockedCount=" + blockedCount));
    }

    public static Path getTemporaryFile(Path file) {
        return file.resolveSibling(file.getFileName() + ".partial");
    }

    /** Durable and atomic. */
    static void replaceFile(Path file, String content) throws IOException {
        Path temporaryFile = getTemporaryFile(file);
        Files.writeString(
                temporaryFile,
                content,
                StandardOpenOption.CREATE,
                StandardOpenOption.TRUNCATE_EXISTING,
                StandardOpenOption.DSYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        try (FileChannel directory = FileChannel.open(file.resolveSibling("."))) {
            directory.force(true);
        }
    }
}
