package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class QueryTest {
    private static final List<String> FRAGMENTS =
            List.of("a", "b", "a=", "&b=", "%61", "=", "&", "+", "%", "%3A", "%fF", "%2B", "%26", "%g1", "?", ";", "é");

    @Test
    void decodesRandomQueryStringsLikeNetty() {
        var random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            var builder = new StringBuilder("/v1/connected?");
            random.ints(random.nextInt(7), 0, FRAGMENTS.size()).forEach(index -> builder.append(FRAGMENTS.get(index)));
            String target = builder.toString();
            Optional<Map<String, List<String>>> expected = decodeValidParameters(target);
            if (expected.isEmpty()) {
                assertThatThrownBy(() -> new Query(target, Route.CONNECTED), target)
                        .isInstanceOf(ApiException.class);
                continue;
            }
            acceptedCount++;
            var query = new Query(target, Route.CONNECTED);
            for (String name : List.of("a", "b")) {
                assertThat(query.hasParameter(name) ? List.of(query.getString(name)) : null)
                        .as(target)
                        .isEqualTo(expected.get().get(name));
            }
        }
        assertThat(acceptedCount).isBetween(5000, 15_000);
    }

    private static Optional<Map<String, List<String>>> decodeValidParameters(String target) {
        try {
            return Optional.of(new QueryStringDecoder(target, ISO_8859_1, true, 1024, true).parameters())
                    .filter(parameters -> Route.CONNECTED.parameterNames.containsAll(parameters.keySet()))
                    .filter(parameters -> parameters.values().stream().allMatch(values -> values.size() == 1));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
