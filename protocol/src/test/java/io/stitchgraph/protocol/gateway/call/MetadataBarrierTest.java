package io.stitchgraph.protocol.gateway.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.protocol.metadata.ClusterMetadata;
import io.stitchgraph.protocol.metadata.RecoveryEpochs;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataBarrierTest {
    @Test
    void refusesWithheldVersionWithMetadataFromBeforeGap() {
        var server = new RecordingServer(0, 3, 25, 0);
        ClusterView view = server.context.view();
        server.runTask(() -> new RootLink(server.context, _ -> {}, () -> {})
                .handleMetadata(new StreamMessage.Metadata(1, ClusterMetadata.EMPTY)));
        view.observeVersion(20);
        view.setRecoveryEpochs(new RecoveryEpochs(List.of(new RecoveryEpochs.Gap(new VersionGap(10, 1L << 45), 20))));
        List<String> results = new ArrayList<>();
        for (long version : List.of(10L, 11L)) {
            var request = new Request<String>(Callback.create(results::add, (_, message) -> results.add(message))) {
                @Override
                public void start() {}
            };
            new MetadataBarrier(view).runIfReadable(request, version, () -> request.complete("served"));
        }

        assertThat(results).hasSize(2).startsWith("served");
        assertThat(results.getLast()).startsWith("version=11 was skipped");
    }
}
