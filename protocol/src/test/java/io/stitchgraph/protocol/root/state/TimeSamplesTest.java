package io.stitchgraph.protocol.root.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.VersionTime;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimeSamplesTest {
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    @Test
    void roundsTimesUpByTheResolutionOfTheirAge() {
        var random = new Random(1);
        var samples = new TimeSamples();
        var commitMillis = new long[3_000_000];
        long nowMillis = 1_800_000_000_000L;
        for (int version = 0; version < commitMillis.length; version++) {
            nowMillis += random.nextInt(version < 2_500_000 && version % 5000 == 0 ? 170_000_000 : 150);
            commitMillis[version] = nowMillis;
            samples.addSample(new VersionTime(version, nowMillis));
        }
        var writer = new ByteWriter();
        samples.encode(writer);
        TimeSamples restored = TimeSamples.decode(new ByteReader(writer.toByteArray()));

        assertThat(writer.getLength()).as("bytes after thinning").isLessThan(1_000_000);
        for (int version = 0; version < commitMillis.length; version += 997) {
            long ageDays = (nowMillis - commitMillis[version]) / DAY_MILLIS;
            long resolutionMillis = ageDays < 1 ? 100 : ageDays < 7 ? 1000 : ageDays < 400 ? 60_000 : 3_600_000;
            long timeMillis = restored.findTime(version).epochMillis();
            assertThat(timeMillis - commitMillis[version]).isBetween(0L, resolutionMillis);
            assertThat(restored.findVersion(timeMillis).version()).isGreaterThanOrEqualTo(version);
            VersionTime earlier = restored.findVersion(commitMillis[version] - 1);
            assertThat(earlier == null ? -1 : earlier.version()).isLessThan(version);
        }
        assertThat(restored.findTime(commitMillis.length)).isNull();
    }

    @Test
    void clampsTimesAcrossChunksWithoutChangingACopy() {
        var samples = new TimeSamples();
        for (int version = 0; version < 5000; version++) {
            samples.addSample(new VersionTime(version, version * 100L));
        }
        TimeSamples copy = samples.copy();

        samples.clampTimes(150_050);
        samples.addSample(new VersionTime(5000, 160_000));

        assertThat(samples.findVersion(150_049)).isEqualTo(new VersionTime(1500, 150_000));
        assertThat(samples.findTime(1501)).isEqualTo(new VersionTime(4999, 150_050));
        assertThat(samples.getLast()).isEqualTo(new VersionTime(5000, 160_000));
        assertThat(copy.findTime(4000)).isEqualTo(new VersionTime(4000, 400_000));
    }
}
