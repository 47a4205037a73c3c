package io.stitchgraph.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BenchExportFilterTest {
    @Test
    void removesOnlyTheLinesOfBenchAndCorrectsTheEdgeCount() {
        String benchLines = """
                {"source":"account:1834f13fb54ee571","target":"card:da9842c701e6c7ff005","type":"paid_with","version":1}
                {"node":"account:1834f13fb54ee571da9842c701e6c7ff","banned":true,"version":2}
                """;
        String checkerLines = """
                {"source":"account:12-3","target":"card:da9842c701e6c7ff005","type":"link","version":3}
                {"source":"bulk:9e3779b97f4a7c159e3779b97f4a7c15","target":"giant:1","type":"bulk","version":3}
                {"node":"card:0012-1","banned":true,"version":4}
                """;
        var filter = new BenchExportFilter();

        (benchLines + checkerLines + "{\"end\":true,\"version\":4,\"edgeCount\":3}")
                .lines()
                .forEach(filter::onNext);

        assertThat(filter.getText()).isEqualTo(checkerLines + "{\"end\":true,\"version\":4,\"edgeCount\":2}\n");
    }

    @Test
    void acceptsLinesThatBeginWithSpaces() {
        var filter = new BenchExportFilter();

        filter.onNext(" {\"source\":\"card:0123456789abcdef\"}");
        filter.onNext("  {\"end\":true,\"edgeCount\":1}");

        assertThat(filter.getText()).isEqualTo("{\"end\":true,\"edgeCount\":0}\n");
    }
}
