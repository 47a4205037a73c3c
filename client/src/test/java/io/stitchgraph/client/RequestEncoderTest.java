package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestEncoderTest {
    private static final int MAX_BODY_BYTES = 16 << 20;

    /** Each value has 4 bytes of UTF-8. */
    @ParameterizedTest
    @ValueSource(strings = {"\uD83D\uDE00", "\"\"\\\\"})
    void fitsTheLargestValidWriteIntoOneBody(String text) {
        String key = text.repeat(64);

        byte[] body = RequestEncoder.encodeEdges(
                Collections.nCopies(10_000, new Edge(key, key, text.repeat(16))),
                Collections.nCopies(1_000, key),
                SkipMode.PLACEHOLDERS,
                json -> {});

        assertThat(body.length).isLessThanOrEqualTo(MAX_BODY_BYTES);
    }

    /** The server refuses an unpaired surrogate, so it must not become another character. */
    @ParameterizedTest
    @ValueSource(strings = {"a\uD83D\uDE00b", "a\uD800", "\uD800b", "\uDC00\uD800", "\uD800\uD800\uDC00", "\uDC00b"})
    void keepsEverySurrogate(String key) {
        assertThat(JsonObject.parse(RequestEncoder.encodeNodes(List.of(key))).getValues("nodes", String.class))
                .containsExactly(key);
    }
}
