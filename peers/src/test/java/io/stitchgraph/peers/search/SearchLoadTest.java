package io.stitchgraph.peers.search;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.peers.search.SearchGraph.Query;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SearchLoadTest {
    private final List<Query> queries = new SearchGraph(100_000).drawQueries(5000);

    @Test
    void drawsQueriesWithEachDistanceBetweenAccounts() {
        assertThat(queries).extracting(Query::expectedHops).containsOnly(SearchGraph.NOT_FOUND, 0, 2, 4);
    }

    @Test
    void failsOnAWrongAnswer() {
        var load = new SearchLoad(queries, Duration.ofMinutes(1));
        assertThatThrownBy(() -> load.runSearches(_ -> completedFuture(SearchGraph.NOT_FOUND), 4))
                .hasMessageContaining("was answered with hops=-1");
    }
}
