package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks of a component whose home shard, shard 0, has no majority. A component of 8 nodes is heavy here. */
class GiantAvailabilityTest {
    private static final int GATEWAY_ID = 6;

    private final ScriptedCluster script = new ScriptedCluster(1, 12, 4);
    private final String giantKey = script.findKey("giant", 1);
    private final String smallKey = script.findKey("small", 1);

    @BeforeEach
    void loseHomeShard() {
        String hub = script.findKey("hub", 0);
        for (int index = 0; index < 10; index++) {
            script.writeEdge(GATEWAY_ID, hub, script.findKey("spoke" + index, 0));
        }
        script.writeEdge(GATEWAY_ID, hub, giantKey);
        script.writeEdge(GATEWAY_ID, script.findKey("first", 0), script.findKey("second", 0));
        script.writeEdge(GATEWAY_ID, script.findKey("first", 0), smallKey);
        script.runFor(Duration.ofSeconds(1));
        script.getReplicaIds(0).forEach(id -> script.getServer(id).crash());
        script.runFor(Duration.ofSeconds(3));
    }

    @Test
    void answersForGiantAndRefusesSmallComponent() {
        assertThat(script.readNode(GATEWAY_ID, giantKey).size()).isEqualTo(12);
        script.writeEdge(GATEWAY_ID, giantKey, script.findKey("card", 2));
        assertThat(script.readNode(GATEWAY_ID, giantKey).size()).isEqualTo(13);

        assertThat(script.client
                        .waitForCall(script.sendFreshRead(GATEWAY_ID, smallKey))
                        .describeFailure())
                .startsWith("UNAVAILABLE")
                .contains("shard 0");
        script.recoverAndAudit();
    }

    @Test
    void answersForUnchangedGiantOnGatewayThatHasLostItsCache() {
        script.getServer(GATEWAY_ID).crash();
        script.cluster.startServer(GATEWAY_ID);
        script.runFor(Duration.ofSeconds(3));
        for (int index = 0; index < 128; index++) {
            String key = script.findKey("other" + index, 3);
            script.writeEdge(GATEWAY_ID, key, key);
        }

        assertThat(script.readNode(GATEWAY_ID, giantKey).size()).isEqualTo(12);
        script.writeEdge(GATEWAY_ID, giantKey, script.findKey("card", 2));
        assertThat(script.readNode(GATEWAY_ID, giantKey).size()).isEqualTo(13);
        script.recoverAndAudit();
    }
}
