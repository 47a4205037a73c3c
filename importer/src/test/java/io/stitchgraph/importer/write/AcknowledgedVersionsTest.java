package io.stitchgraph.importer.write;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AcknowledgedVersionsTest {
    @Test
    void hasNoCheckpointVersionUntilRangeBeforeGapIsVerified() {
        var versions = new AcknowledgedVersions(_ -> true, () -> {});
        versions.addVersion(7);
        versions.addVersion(5);
        assertThat(versions.findOnlyVersion()).isEqualTo(7);

        versions.addVersion(1L << 49);
        assertThat(versions.findOnlyVersion()).isNull();

        versions.verifyEarlierRanges();
        assertThat(versions.findOnlyVersion()).isEqualTo(1L << 49);
    }
}
