package io.stitchgraph.protocol.gateway.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.LookupResult;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.ChangeDigest;
import io.stitchgraph.platform.Knobs;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.ShippingStatus;
import io.stitchgraph.protocol.message.StreamMessage;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Facts may cross only versions whose digests are at hand. */
class RecentChangesTest {
    private static final Bytes DIGEST = Bytes.wrap(ChangeDigest.encode(List.of(), new Partitioner(1, 1)));

    private final RecentChanges changes = new RecentChanges(Knobs.DEFAULTS);

    @Test
    void advancesFactsOnlyForwardAndUpToTheLastVersion() {
        sendVersions(1, 3);

        assertThat(canAdvance(0, 3)).isTrue();
        assertThat(canAdvance(1, 2)).isTrue();
        assertThat(canAdvance(4, 4)).isTrue();
        assertThat(canAdvance(3, 2)).isFalse();
        assertThat(canAdvance(3, 4)).isFalse();
    }

    @Test
    void stopsAtGapInStream() {
        sendVersions(1, 2);
        sendVersions(4, 5);

        assertThat(canAdvance(3, 5)).isTrue();
        assertThat(canAdvance(2, 5)).isFalse();
    }

    @Test
    void stopsAtVersionWithoutDigest() {
        sendVersions(1, 2);
        sendVersionUpdate(2, 3, Bytes.EMPTY);
        sendVersions(4, 4);

        assertThat(canAdvance(3, 4)).isTrue();
        assertThat(canAdvance(2, 4)).isFalse();
    }

    @Test
    void stopsAtHeartbeatOnlyIfItRevealsMissedVersion() {
        sendVersions(1, 2);
        sendVersionUpdate(2, 2, Bytes.EMPTY);
        assertThat(canAdvance(0, 2)).isTrue();

        sendVersionUpdate(3, 3, Bytes.EMPTY);
        assertThat(canAdvance(2, 3)).isFalse();
    }

    @Test
    void expectsNoDigestsFromALargeVersionUntilASmallOneOrAHeartbeat() {
        sendVersionUpdate(0, 1, Bytes.EMPTY);
        assertThat(changes.expectsDigests()).isFalse();
        sendVersions(2, 2);
        assertThat(changes.expectsDigests()).isTrue();

        sendVersionUpdate(2, 3, Bytes.EMPTY);
        sendVersionUpdate(3, 3, Bytes.EMPTY);
        assertThat(changes.expectsDigests()).isTrue();
    }

    @Test
    void stopsAtEvictedVersions() {
        sendVersions(1, 257);

        assertThat(canAdvance(128, 257)).isTrue();
        assertThat(canAdvance(127, 257)).isFalse();
    }

    private void sendVersions(long firstVersion, long lastVersion) {
        LongStream.rangeClosed(firstVersion, lastVersion)
                .forEach(version -> sendVersionUpdate(version - 1, version, DIGEST));
    }

    private void sendVersionUpdate(long previousVersion, long version, Bytes digest) {
        changes.handleVersionUpdate(new StreamMessage.VersionUpdate(
                0, 1, previousVersion, version, List.of(), digest, null, ShippingStatus.NONE, 0, List.of()));
    }

    private boolean canAdvance(long fromVersion, long toVersion) {
        var facts = new LookupResult(1);
        facts.version = fromVersion;
        return changes.advanceFacts(facts, toVersion);
    }
}
