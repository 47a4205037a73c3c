package io.stitchgraph.protocol.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.LookupResult;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.message.WriteBatch;
import org.junit.jupiter.api.Test;

class WriteBatchBuilderTest {
    @Test
    void givesARedundantEdgeNoPairButTheVersionOfItsOlderLookup() {
        var builder = new WriteBatchBuilder();
        var edge = new Edge(new byte[] {'a'}, new byte[] {'b'}, new byte[] {'t'});

        builder.addEdge(edge, createLookupResult(9), createLookupResult(7));
        WriteBatch batch = builder.buildBatch(new RecordingServer(0, 3, 25, 0).context);

        assertThat(batch.changes().length()).isZero();
        assertThat(batch.resolvedVersion()).isEqualTo(7);
    }

    private static LookupResult createLookupResult(long version) {
        var result = new LookupResult(version);
        result.label = 4096;
        result.version = version;
        return result;
    }
}
