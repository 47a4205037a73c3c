package io.stitchgraph.importer.write;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The progress of one part of a bulk load: a prefix of the edges of each source is acknowledged. Thread-safe. */
public final class BulkCheckpoint {
    /** @param digest a hash of the first edgeCount edges, which a resumed import recomputes */
    record Prefix(long edgeCount, long digest) {}

    private static final String HEADER = "stitchgraph-bulk-checkpoint format=";
    /** Format 1 has no lines of SENT. */
    private static final int FORMAT_VERSION = 2;

    private static final String SOURCE = "source=([0-9]{1,9}) edgeCount=([0-9]{1,18}) digest=([0-9a-f]{16})\n";
    private static final String SENT = "sent=([0-9]{1,9}) edgeCount=([0-9]{1,18}) digest=([0-9a-f]{16})\n";
    private static final String BLOCKED = "blockedCount=([0-9]{1,18})\n";
    private static final String RECEIPT = "receipt=([0-9]{1,18}) count=([0-9]{1,18})\n";
    private static final Pattern HEADER_PATTERN = Pattern.compile(HEADER + "[12] name=(\\S+) operationId=(\\S*)\n");
    private static final int MAX_FILE_BYTES = 64 << 20;

    private final @Nullable Path file;
    private final Map<Integer, Prefix> prefixes = new TreeMap<>();
    /** By source: the longer prefixes that may have been sent, in ascending order. Only pipes have them. */
    private final Map<Integer, List<Prefix>> sentPrefixes = new TreeMap<>();

    private final Map<Long, Long> receipts = new TreeMap<>();
    private String defaultName = "import-" + UUID.randomUUID();
    private String operationId = "";

    /** The edges of the prefixes that the cluster has skipped for a blocked node. */
    private long blockedCount;

    /** Reads file if it exists, and otherwise creates it. Without a file nothing is saved. */
    public BulkCheckpoint(@Nullable Path file) throws IOException {
        this.file = file;
        if (file != null && Files.exists(file)) {
            readFile(file);
        }
        saveFile();
    }

    boolean isEnabled() {
        return file != null;
    }

    /** Returns the load's name for a user who gave none. It is random, and so identifies this checkpoint. */
    public String getDefaultName() {
        return defaultName;
    }

    /** Forgets the progress of any other operation, whose edges are gone. Returns the edges that need no upload. */
    synchronized long bindOperation(String newOperationId) {
        if (!operationId.equals(newOperationId)) {
            operationId = newOperationId;
            prefixes.clear();
            sentPrefixes.clear();
            receipts.clear();
            blockedCount = 0;
            saveFile();
        }
        return prefixes.values().stream().mapToLong(Prefix::edgeCount).sum();
    }

    synchronized Prefix getPrefix(int sourceIndex) {
        return prefixes.getOrDefault(sourceIndex, new Prefix(0, 0));
    }

    synchronized List<Prefix> getSentPrefixes(int sourceIndex) {
        return List.copyOf(sentPrefixes.getOrDefault(sourceIndex, List.of()));
    }

    /** Must precede the upload of the edges that prefix adds. */
    synchronized void saveSentPrefix(int sourceIndex, Prefix prefix) {
        sentPrefixes.computeIfAbsent(sourceIndex, _ -> new ArrayList<>()).add(prefix);
        saveFile();
    }

    synchronized Map<Long, Long> getReceipts() {
        return Map.copyOf(receipts);
    }

    synchronized long getBlockedCount() {
        return blockedCount;
    }

    /** newReceipts must include those of every batch of prefix. addedBlockedCount is for the edges that prefix adds. */
    synchronized void savePrefix(int sourceIndex, Prefix prefix, Map<Long, Long> newReceipts, long addedBlockedCount) {
        blockedCount += addedBlockedCount;
        newReceipts.forEach((id, count) -> receipts.merge(id, count, Math::max));
        prefixes.put(sourceIndex, prefix);
        sentPrefixes
                .getOrDefault(sourceIndex, new ArrayList<>())
                .removeIf(sent -> sent.edgeCount() <= prefix.edgeCount());
        saveFile();
    }

    public void deleteFile() throws IOException {
        if (file != null) {
            Files.deleteIfExists(file);
        }
    }

    IllegalStateException createMismatchError() {
        return new IllegalStateException("the input differs from the edges that --checkpoint " + file
                + " records; to start again, cancel operation " + operationId + " and delete that file");
    }

    private void readFile(Path path) throws IOException {
        String text;
        try (InputStream stream = Files.newInputStream(path)) {
            text = new String(stream.readNBytes(MAX_FILE_BYTES), StandardCharsets.US_ASCII);
        }
        Matcher header = HEADER_PATTERN.matcher(text);
        if (!header.lookingAt()) {
            throw new IOException(
                    "--checkpoint " + path + " exists and is not the checkpoint of a bulk load; name another file");
        }
        defaultName = header.group(1);
        operationId = header.group(2);
        Matcher blocked = Pattern.compile(BLOCKED).matcher(text);
        blockedCount = blocked.find() ? Long.parseLong(blocked.group(1)) : 0;
        for (Matcher source = Pattern.compile(SOURCE).matcher(text); source.find(); ) {
            prefixes.put(Integer.valueOf(source.group(1)), parsePrefix(source));
        }
        for (Matcher sent = Pattern.compile(SENT).matcher(text); sent.find(); ) {
            sentPrefixes
                    .computeIfAbsent(Integer.valueOf(sent.group(1)), _ -> new ArrayList<>())
                    .add(parsePrefix(sent));
        }
        for (Matcher receipt = Pattern.compile(RECEIPT).matcher(text); receipt.find(); ) {
            receipts.put(Long.valueOf(receipt.group(1)), Long.valueOf(receipt.group(2)));
        }
    }

    private static Prefix parsePrefix(Matcher line) {
        return new Prefix(Long.parseLong(line.group(2)), HexFormat.fromHexDigitsToLong(line.group(3)));
    }

    private static String formatPrefix(String key, int sourceIndex, Prefix prefix) {
        return String.format(
                Locale.ROOT,
                "%s=%d edgeCount=%d digest=%016x\n",
                key,
                sourceIndex,
                prefix.edgeCount(),
                prefix.digest());
    }

    private void saveFile() {
        if (file == null) {
            return;
        }
        var text = new StringBuilder(
                HEADER + FORMAT_VERSION + " name=" + defaultName + " operationId=" + operationId + "\n");
        prefixes.forEach((index, prefix) -> text.append(formatPrefix("source", index, prefix)));
        sentPrefixes.forEach((index, sent) -> sent.forEach(prefix -> text.append(formatPrefix("sent", index, prefix))));
        receipts.forEach((id, count) -> text.append("receipt=" + id + " count=" + count + "\n"));
        if (blockedCount > 0) {
            text.append("blockedCount=" + blockedCount + "\n");
        }
        try {
            Checkpoint.replaceFile(file, text.toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
