package io.stitchgraph.protocol.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.cluster.RecordingServer;
import io.stitchgraph.protocol.message.StreamMessage.ClusterOverview;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FinalizationMessageTest {
    /** The first answerCount of three servers report the range from minVersion to 7, and then all are silent. */
    @ParameterizedTest
    @CsvSource({"2, 6, not finalized", "3, 6, partly finalized", "2, 7, partly finalized"})
    void saysWhetherRollbackIsStillPossible(int answerCount, int minVersion, String expectedText) {
        var server = new RecordingServer(0, 3, 49, 100);
        List<String> messages = new ArrayList<>();
        server.runTask(() -> {
            server.context.view().setOverview(new ClusterOverview(1, List.of(), 0, 0, List.of(), 0, 6, 0));
            Callback<Integer> callback =
                    Callback.create(_ -> messages.add("success"), (_, message) -> messages.add(message));
            var finalization = new Finalization(server.context, null, 1, 1000, callback, () -> {});
            for (int serverId = 0; serverId < answerCount; serverId++) {
                finalization.handleRange(serverId, new ClusterVersionRange(minVersion, 7));
            }
            finalization.pollServers();
        });

        server.runForMillis(1000);

        assertThat(messages).singleElement().asString().contains(expectedText, "do not answer");
    }
}
