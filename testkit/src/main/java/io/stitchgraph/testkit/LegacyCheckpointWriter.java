package io.stitchgraph.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Writes an edge store's checkpoint in the format of release 0.3.0. ReleasedDataIT covers the release's own files. */
public final class LegacyCheckpointWriter {
    public static final String MANIFEST_NAME = "edges";

    private static final int EDGES_PER_BLOCK = 50;
    private static final int MAX_TYPE_INDEX = 31;
    private static final long BASE_VERSION = 1;

    private final ToLongFunction<byte[]> hashKey;

    /** An edge with the first version that has it. */
    public record StoredEdge(String source, String target, String type, long version) {}

    private record Entry(long sortKey, byte[] source, byte[] target, byte[] type, long version) {}

    /** @param hashKey the cluster's hash of a key */
    public LegacyCheckpointWriter(ToLongFunction<byte[]> hashKey) {
        this.hashKey = hashKey;
    }

    /** Each of runs has distinct edges, and at least one. Its file's name is namePrefix and its index. */
    public void writeCheckpoint(Directory directory, String namePrefix, List<List<StoredEdge>> runs) {
        var manifest = new ByteWriter().writeVarint(runs.size());
        for (int index = 0; index < runs.size(); index++) {
            writeRun(directory, namePrefix + index, runs.get(index), manifest);
        }
        CheckedFiles.writeFile(directory, MANIFEST_NAME, 1, manifest.toByteArray());
    }

    private void writeRun(Directory directory, String name, List<StoredEdge> edges, ByteWriter manifest) {
        List<Entry> entries = edges.stream()
                .map(this::createEntry)
                .sorted(Comparator.comparingLong(Entry::sortKey)
                        .thenComparing(Entry::source, Arrays::compareUnsigned)
                        .thenComparing(Entry::target, Arrays::compareUnsigned)
                        .thenComparing(Entry::type, Arrays::compareUnsigned))
                .toList();
        var output = new ByteWriter();
        var index = new ByteWriter().writeVarint(entries.size()).writeVarint(entries.size());
        index.writeVarint(BASE_VERSION).writeBytes(new byte[256]).writeVarint(1).writeLong(-1);
        index.writeVarint(Math.ceilDiv(entries.size(), EDGES_PER_BLOCK));
        for (int first = 0; first < entries.size(); first += EDGES_PER_BLOCK) {
            int start = output.getLength();
            encodeBlock(entries.subList(first, Math.min(first + EDGES_PER_BLOCK, entries.size())), output);
            appendChecksum(output, start, name);
            index.writeLong(entries.get(first).sortKey()).writeVarint(output.getLength() - start);
        }
        int indexPosition = output.getLength();
        output.writeRaw(index.getArray(), 0, index.getLength());
        appendChecksum(output, indexPosition, name);
        try (DiskFile file = directory.openFile(name)) {
            file.write(0, ByteBuffer.wrap(output.toByteArray()));
            file.sync();
        }
        manifest.writeString(name).writeVarint(indexPosition).writeVarint(output.getLength());
    }

    private static void appendChecksum(ByteWriter output, int start, String name) {
        output.writeInt(CheckedFiles.computeChecksum(output.getArray(), start, output.getLength() - start)
                ^ Long.hashCode(name.hashCode() + (long) start));
    }

    private static void encodeBlock(List<Entry> entries, ByteWriter output) {
        var control = new ByteWriter();
        var text = new ByteWriter();
        List<ByteBuffer> types = new ArrayList<>();
        byte[] source = {};
        int targetLength = -1;
        for (Entry entry : entries) {
            int knownIndex = types.indexOf(ByteBuffer.wrap(entry.type()));
            boolean hasSource = !Arrays.equals(entry.source(), source);
            boolean hasSourceLength = entry.source().length != source.length;
            boolean hasTargetLength = entry.target().length != targetLength;
            source = entry.source();
            targetLength = entry.target().length;
            control.writeByte((knownIndex < 0 ? types.size() : knownIndex) << 3
                    | (hasSource ? 1 : 0)
                    | (hasSourceLength ? 2 : 0)
                    | (hasTargetLength ? 4 : 0));
            if (hasSourceLength) {
                control.writeVarint(source.length);
            }
            if (hasTargetLength) {
                control.writeVarint(targetLength);
            }
            text.writeRaw(source, 0, hasSource ? source.length : 0).writeRaw(entry.target(), 0, targetLength);
            if (knownIndex < 0) {
                control.writeVarint(entry.type().length);
                text.writeRaw(entry.type(), 0, entry.type().length);
                if (types.size() < MAX_TYPE_INDEX) {
                    types.add(ByteBuffer.wrap(entry.type()));
                }
            }
            control.writeVarint(entry.version() - BASE_VERSION);
        }
        output.writeBytes(control.toByteArray()).writeRaw(text.getArray(), 0, text.getLength());
    }

    private Entry createEntry(StoredEdge edge) {
        byte[] source = edge.source().getBytes(UTF_8);
        byte[] target = edge.target().getBytes(UTF_8);
        byte[] type = edge.type().getBytes(UTF_8);
        long lowHalf = (hashKey.applyAsLong(target) >>> Integer.SIZE) ^ (hashKey.applyAsLong(type) & 0xFFFFFFFFL);
        return new Entry(
                (hashKey.applyAsLong(source) & -1L << Integer.SIZE) | lowHalf, source, target, type, edge.version());
    }
}
