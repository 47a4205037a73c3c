package io.stitchgraph.storage;

import static io.stitchgraph.storage.StoreFixture.PARTITIONER;

import io.stitchgraph.core.Edge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.storage.StoreFixture.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Writes an edge store's checkpoint in the format of release 0.3.0. ReleasedDataIT covers the release's own files. */
final class LegacyCheckpointWriter {
    private static final int EDGES_PER_BLOCK = 50;
    private static final int MAX_TYPE_INDEX = 31;
    private static final long BASE_VERSION = 1;

    private LegacyCheckpointWriter() {}

    /** Each of runs has distinct edges. */
    static void writeCheckpoint(Directory directory, List<List<Row>> runs) {
        var manifest = new ByteWriter().writeVarint(runs.size());
        for (int index = 0; index < runs.size(); index++) {
            writeRun(directory, "shared-legacy-" + index, runs.get(index), manifest);
        }
        CheckedFiles.writeFile(directory, Checkpoints.MANIFEST_NAME, 1, manifest.toByteArray());
    }

    private static void writeRun(Directory directory, String name, List<Row> rows, ByteWriter manifest) {
        List<EdgeView> edges = rows.stream()
                .map(LegacyCheckpointWriter::createView)
                .sorted(EdgeView::compareEdge)
                .toList();
        var output = new ByteWriter();
        var index = new ByteWriter().writeVarint(edges.size()).writeVarint(edges.size());
        index.writeVarint(BASE_VERSION).writeBytes(new byte[256]).writeVarint(1).writeLong(-1);
        index.writeVarint(Math.ceilDiv(edges.size(), EDGES_PER_BLOCK));
        for (int first = 0; first < edges.size(); first += EDGES_PER_BLOCK) {
            int start = output.getLength();
            encodeBlock(edges.subList(first, Math.min(first + EDGES_PER_BLOCK, edges.size())), output);
            Checksums.appendChecksum(output, start, RunFile.getChecksumAddress(name, start));
            index.writeLong(edges.get(first).sortKey).writeVarint(output.getLength() - start);
        }
        int indexPosition = output.getLength();
        output.writeRaw(index.getArray(), 0, index.getLength());
        Checksums.appendChecksum(output, indexPosition, RunFile.getChecksumAddress(name, indexPosition));
        try (DiskFile file = directory.openFile(name)) {
            file.write(0, ByteBuffer.wrap(output.toByteArray()));
            file.sync();
        }
        manifest.writeString(name).writeVarint(indexPosition).writeVarint(output.getLength());
    }

    private static void encodeBlock(List<EdgeView> edges, ByteWriter output) {
        var control = new ByteWriter();
        var text = new ByteWriter();
        List<ByteBuffer> types = new ArrayList<>();
        byte[] source = {};
        int targetLength = -1;
        for (EdgeView view : edges) {
            Edge edge = view.copyEdge().edge();
            int knownIndex = types.indexOf(ByteBuffer.wrap(edge.type()));
            boolean hasSource = !view.hasSource(source, 0, source.length);
            boolean hasSourceLength = edge.source().length != source.length;
            boolean hasTargetLength = edge.target().length != targetLength;
            source = edge.source();
            targetLength = edge.target().length;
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
            text.writeRaw(source, 0, hasSource ? source.length : 0).writeRaw(edge.target(), 0, targetLength);
            if (knownIndex < 0) {
                control.writeVarint(edge.type().length);
                text.writeRaw(edge.type(), 0, edge.type().length);
                if (types.size() < MAX_TYPE_INDEX) {
                    types.add(ByteBuffer.wrap(edge.type()));
                }
            }
            control.writeVarint(view.version - BASE_VERSION);
        }
        output.writeBytes(control.toByteArray()).writeRaw(text.getArray(), 0, text.getLength());
    }

    private static EdgeView createView(Row row) {
        var writer = new ByteWriter();
        Edge edge = row.edge().toEdge();
        edge.encode(writer);
        var view = new EdgeView();
        view.parseRecord(new ByteReader(writer.toByteArray()));
        view.updateSortKey(EdgeView.getSourceHash(PARTITIONER.hashKey(edge.source())), PARTITIONER);
        view.version = row.version();
        return view;
    }
}
