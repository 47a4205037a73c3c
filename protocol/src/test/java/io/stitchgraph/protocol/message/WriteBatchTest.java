package io.stitchgraph.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteWriter;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class WriteBatchTest {
    @Test
    void estimatesAtLeastEncodedSizeOfLargestBanWrite() {
        var banWrite = new WriteBatch.BanWrite(-1, true, Collections.nCopies(10_000, new byte[256]));
        var batch = new WriteBatch(WriteBatch.NO_LOOKUPS, Bytes.wrap(new byte[3 << 20]), Bytes.EMPTY, banWrite);
        var writer = new ByteWriter();

        batch.encode(writer);

        assertThat(batch.estimateByteCount()).isBetween(writer.getLength(), writer.getLength() + 32);
    }
}
