package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stitchgraph.schema.ProtobufWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufWriterTest {
    /** The lengths of the nested messages take one, two and three bytes. */
    @ParameterizedTest
    @CsvSource({"1, 1", "1, 58", "1, 59", "3, 128", "100, 128"})
    void writesTheBytesOfTheGeneratedEncoder(int edgeCount, int characterCount) {
        String key = "é".repeat(characterCount);
        var write = new Operations.WriteEdges<>(
                Collections.nCopies(edgeCount, new Edge(key, "b😀", "t")),
                List.of(key),
                SkipMode.PLACEHOLDERS,
                false,
                Function.identity());
        var edge = io.stitchgraph.schema.Edge.newBuilder()
                .setSource(ByteString.copyFromUtf8(key))
                .setTarget(ByteString.copyFromUtf8("b😀"))
                .setType(ByteString.copyFromUtf8("t"))
                .build();
        var expected = io.stitchgraph.schema.Request.newBuilder()
                .setRequestId("r1")
                .setWriteEdges(io.stitchgraph.schema.WriteEdges.newBuilder()
                        .addAllEdges(Collections.nCopies(edgeCount, edge))
                        .addCheck(ByteString.copyFromUtf8(key))
                        .setSkipPlaceholders(true));

        ProtobufWriter writer = MessageCodec.encodeCall(write, "r1");

        assertThat(Arrays.copyOf(writer.getArray(), writer.getLength()))
                .isEqualTo(expected.build().toByteArray());
    }
}
