package io.stitchgraph.protocol.gateway.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.metadata.RecoveryEpochs.Gap;
import io.stitchgraph.protocol.metadata.VersionGap;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RangeReadsTest {
    private static final List<Gap> GAPS = List.of(
            new Gap(new VersionGap(0, 100_000_000), 0), new Gap(new VersionGap(100_000_050, 900_000_000), 100_000_050));

    @ParameterizedTest
    @CsvSource(textBlock = """
            1, true
            2, false
            100000000, true
            100000051, true
            500000000, false
            899999000, true
            900000300, true
            1799590579000000, false
            9007199254740991, true
            """)
    void acceptsOnlyBoundNearVersionOfCluster(long bound, boolean isValid) {
        assertThat(RangeReads.findError("toVersion", bound, GAPS, 900_000_010) == null)
                .isEqualTo(isValid);
    }
}
