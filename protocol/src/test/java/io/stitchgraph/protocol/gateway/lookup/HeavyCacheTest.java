package io.stitchgraph.protocol.gateway.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.ShardSet;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeavyCacheTest {
    private static final long LABEL = 7;

    private final HeavyCache cache = new HeavyCache(100, Knobs.DEFAULTS);

    @Test
    void answersOnlyWithinTheVersionsThatItHasSeen() {
        sendVersionUpdate(4, 5, new HeavyUpdate(LABEL, 100, 0));
        sendVersionUpdate(5, 6);
        sendVersionUpdate(6, 7, new HeavyUpdate(LABEL, 120, 1));

        assertThat(cache.findSummary(LABEL, 4)).isNull();
        assertThat(cache.findSummary(LABEL, 6).size()).isEqualTo(100);
        assertThat(cache.findSummary(LABEL, 7).bannedCount()).isEqualTo(1);
        assertThat(cache.findSummary(LABEL, 8)).isNull();
    }

    @Test
    void forgetsEverythingAfterAGap() {
        sendVersionUpdate(4, 5, new HeavyUpdate(LABEL, 100, 0));
        sendVersionUpdate(6, 6);

        assertThat(cache.findSummary(LABEL, 6)).isNull();
    }

    @Test
    void takesAnOfferedSummaryOnlyIfItWouldHaveSeenALaterChange() {
        sendVersionUpdate(10, 10);
        cache.offerSummary(LABEL, 9, new Summary(100, 0, ShardSet.EMPTY));
        cache.offerSummary(LABEL, 10, new Summary(99, 0, ShardSet.EMPTY));
        assertThat(cache.isHeavy(LABEL)).isFalse();

        cache.offerSummary(LABEL, 10, new Summary(101, 0, ShardSet.EMPTY));
        sendVersionUpdate(10, 11);
        assertThat(cache.findSummary(LABEL, 11).size()).isEqualTo(101);
    }

    @Test
    void keepsOneToTwoGenerationsOfChanges() {
        for (int version = 1; version <= 40_000; version++) {
            sendVersionUpdate(version - 1, version, new HeavyUpdate(LABEL, 100 + version, 0));
        }
        assertThat(cache.findSummary(LABEL, 16_383)).isNull();
        assertThat(cache.findSummary(LABEL, 16_384).size()).isEqualTo(16_484);
        assertThat(cache.findSummary(LABEL, 39_999).size()).isEqualTo(40_099);
    }

    private void sendVersionUpdate(long previousVersion, long version, HeavyUpdate... updates) {
        cache.handleVersionUpdate(new StreamMessage.VersionUpdate(
                0,
                1,
                previousVersion,
                version,
                List.of(updates),
                Bytes.EMPTY,
                null,
                ShippingStatus.NONE,
                0,
                List.of()));
    }
}
