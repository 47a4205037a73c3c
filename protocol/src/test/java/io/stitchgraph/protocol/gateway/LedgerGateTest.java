package io.stitchgraph.protocol.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.cluster.ClusterView;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.cluster.RootLink;
import io.stitchgraph.protocol.message.Lineage;
import io.stitchgraph.protocol.message.RootCommand.SkipVersions;
import io.stitchgraph.protocol.message.RootLedger;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerGateTest {
    @Test
    void refusesWithheldVersionWithLedgerFromBeforeGap() {
        var server = new RecordingServer(0, 3, 25, 0);
        ClusterView view = server.context.view();
        server.runTask(() -> new RootLink(server.context, _ -> {}, () -> {})
                .handleLedger(new StreamMessage.Ledger(1, RootLedger.EMPTY)));
        view.observeVersion(20);
        view.setLineage(new Lineage(List.of(new Lineage.Gap(new SkipVersions(10, 1L << 45), 20))));
        List<String> results = new ArrayList<>();
        for (long version : List.of(10L, 11L)) {
            var request = new Request<String>(Callback.create(results::add, (_, message) -> results.add(message))) {
                @Override
                void start() {}
            };
            new LedgerGate(view).runIfReadable(request, version, () -> request.complete("served"));
        }

        assertThat(results).hasSize(2).startsWith("served");
        assertThat(results.getLast()).startsWith("version=11 was skipped");
    }
}
