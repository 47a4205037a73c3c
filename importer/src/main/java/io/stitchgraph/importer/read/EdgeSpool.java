package io.stitchgraph.importer.read;

import io.stitchgraph.client.Edge;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Edges that wait in a temporary file. The file has no name, so it disappears with the process. */
final class EdgeSpool {
    private final FileChannel channel;
    private final DataOutputStream output;
    private long edgeCount;

    EdgeSpool() throws IOException {
        channel = openUnlinkedFile();
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
    }

    /** On Linux, DELETE_ON_CLOSE removes the name at once. */
    static FileChannel openUnlinkedFile() throws IOException {
        return FileChannel.open(
                Files.createTempFile("stitchgraph-import", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
    }

    void addEdge(Edge edge) throws IOException {
        output.writeUTF(edge.source());
        output.writeUTF(edge.target());
        output.writeUTF(edge.type());
        edgeCount++;
    }

    /** Passes on all edges in order, and closes the file. */
    void drainTo(RecordSink.EdgeConsumer consumer) throws IOException {
        output.flush();
        try (var input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel.position(0))))) {
            for (long index = 0; index < edgeCount; index++) {
                consumer.acceptEdge(new Edge(input.readUTF(), input.readUTF(), input.readUTF()));
            }
        }
    }
}
