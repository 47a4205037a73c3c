package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.storage.edge.PartialRun.KeyRange;
import io.stitchgraph.storage.file.Checksums;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All edges of a checkpoint from a requested sort key up to {@link #lastKey}, for a {@link RunRepairer}.
 *
 * <pre>
 * page = lastKey:long marks:VersionMarks entry* checksum      entries of {@link EdgeView#parseEntry}
 * </pre>
 *
 * The checksum is bound to the requested key.
 */
final class RangePage {
    final long lastKey;
    /** The entries may be newer than the requester's checkpoint, whose merges then need these before its log has them. */
    final VersionMarks marks;

    private final ByteReader reader;
    private final EdgeView edge = new EdgeView();

    RangePage(byte[] bytes, long minKey) {
        reader = Checksums.verifyChecksum(new ByteReader(bytes), minKey);
        lastKey = reader.readLong();
        marks = VersionMarks.decode(reader);
    }

    /**
     * Encodes a prefix of range that is intact in every run, of at most about maxBytes. Blocks.
     *
     * @throws CorruptDataException if there is no such prefix
     */
    static byte[] readPage(
            Directory checkpoint,
            RunManifest manifest,
            KeyRange range,
            int maxBytes,
            Partitioner partitioner,
            Memory memory) {
        List<PartialRun> openRuns = new ArrayList<>();
        try {
            var start = new EdgeView();
            start.sortKey = range.minKey();
            long maxKey = range.maxKey();
            List<RunCursor> cursors = new ArrayList<>();
            for (RunManifest.RunEntry entry : manifest.runs()) {
                PartialRun run = PartialRun.openFiles(checkpoint, entry.files(), memory);
                openRuns.add(run);
                for (KeyRange lost : run.lostRanges()) {
                    if (lost.maxKey() >= range.minKey()) {
                        maxKey = Math.min(maxKey, getKeyBefore(lost.minKey(), range));
                    }
                }
                RunCursor cursor =
                        new FileRun(run.files(), entry.versionOffset(), partitioner).openCursor(0, Long.MAX_VALUE);
                if (cursor.seekEdge(start, maxKey)) {
                    cursors.add(cursor);
                }
            }
            return encodePage(
                    new MergeIterator(cursors), new KeyRange(range.minKey(), maxKey), manifest.marks(), maxBytes);
        } finally {
            openRuns.forEach(PartialRun::close);
        }
    }

    /** Returns a view that is valid until the next call, or null at the end. */
    @Nullable
    EdgeView readNextEdge() {
        if (!reader.hasRemaining()) {
            return null;
        }
        edge.parseEntry(reader);
        return edge;
    }

    private static byte[] encodePage(MergeIterator edges, KeyRange range, VersionMarks marks, int maxBytes) {
        var records = new ByteWriter();
        long lastKey = range.maxKey();
        long currentKey = range.minKey();
        int currentKeyOffset = 0;
        try {
            for (EdgeView next = edges.readNextEdge();
                    next != null && next.sortKey <= lastKey;
                    next = edges.readNextEdge()) {
                if (next.sortKey != currentKey) {
                    if (records.getLength() >= maxBytes) {
                        lastKey = next.sortKey - 1;
                        break;
                    }
                    currentKey = next.sortKey;
                    currentKeyOffset = records.getLength();
                }
                next.writeEntry(records);
            }
        } catch (CorruptDataException _) {
            // The damaged block may have further edges with currentKey.
            lastKey = getKeyBefore(currentKey, range);
            records.truncate(currentKeyOffset);
        }
        ByteWriter page = new ByteWriter().writeLong(lastKey);
        marks.encode(page);
        page.writeRaw(records.getArray(), 0, records.getLength());
        Checksums.appendChecksum(page, 0, range.minKey());
        return page.toByteArray();
    }

    private static long getKeyBefore(long damagedKey, KeyRange range) {
        if (damagedKey <= range.minKey()) {
            throw new CorruptDataException("the edges at sortKey=" + range.minKey() + " are damaged");
        }
        return damagedKey - 1;
    }
}
