package io.stitchgraph.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.SearchOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The queries of the shipped Grafana dashboard, evaluated by a Prometheus that scrapes real servers. */
@Timeout(300)
@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have only one loopback address")
class DashboardIT {
    private static final Pattern LEGEND_LABEL = Pattern.compile("\\{\\{(\\w+)}}");
    private static final Pattern SELECTOR = Pattern.compile("\\w+\\{.*?}");
    private static final Pattern LABEL_VALUES = Pattern.compile("label_values\\((.*), (\\w+)\\)");

    @Test
    void hasValueForEveryQueryAndShowsDeadServer(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path path)
            throws Exception {
        JsonNode dashboard = new ObjectMapper().readTree(new File("../deploy/grafana-dashboard.json"));
        Map<String, JsonNode> targetsByName = new LinkedHashMap<>();
        for (JsonNode panel : dashboard.get("panels")) {
            panel.path("targets")
                    .forEach(target -> targetsByName.put(
                            panel.get("title").asText() + "/"
                                    + target.get("refId").asText(),
                            target));
        }
        try (var cluster = new ScrapedCluster(path)) {
            cluster.startProcesses("groups: []");
            Set<String> namesWithoutValue = new TreeSet<>(targetsByName.keySet());
            try (var client = new StitchgraphClient(new ClientOptions(
                            List.of(URI.create("https://" + cluster.getHost(0))))
                    .setCaFile(path.resolve("ca.pem"))
                    .setToken(Files.readString(path.resolve("write.token")).strip())
                    .setTimeout(Duration.ofSeconds(30)))) {
                client.writeBans(List.of("device:1"), true);
                Instant deadline = Instant.now().plusSeconds(60);
                for (int index = 0;
                        !namesWithoutValue.isEmpty() && Instant.now().isBefore(deadline);
                        index++) {
                    String account = "account:" + index;
                    client.writeEdges(
                            List.of(new Edge(account, "device:1")),
                            List.of(account),
                            SearchOptions.DEFAULT.withMaxDegree(1000),
                            ReadMode.FRESH);
                    client.readComponent(account, ReadMode.FRESH);
                    namesWithoutValue.removeIf(name -> hasValue(cluster, targetsByName.get(name)));
                    Thread.sleep(200);
                }
            }
            assertThat(namesWithoutValue).isEmpty();

            // A default in a query must not hide a misspelled metric.
            for (JsonNode target : targetsByName.values()) {
                SELECTOR.matcher(getQuery(target))
                        .results()
                        .forEach(selector -> assertThat(cluster.runQuery(selector.group()))
                                .as(selector.group())
                                .isNotEmpty());
            }
            assertThat(LABEL_VALUES
                            .matcher(String.join(
                                    "\n", dashboard.get("templating").findValuesAsText("query")))
                            .results()
                            .map(query -> cluster.runQuery("group by (" + query.group(2) + ") ("
                                            + replaceVariables(query.group(1)) + ")")
                                    .size()))
                    .as("the number of jobs and of servers")
                    .containsExactly(1, 3);

            cluster.waitForResult("(" + getQuery(targetsByName.get("Share of flagged checks/A")) + ") == 1");
            String unreadyCountQuery = "(" + getQuery(targetsByName.get("Servers not ready/A")) + ")";
            cluster.waitForResult(unreadyCountQuery + " == 0");
            cluster.killServer(2);
            cluster.waitForResult(unreadyCountQuery + " == 1");
        }
    }

    /** Returns true if the query has a finite value with every label that its legend names. */
    private static boolean hasValue(ScrapedCluster cluster, JsonNode target) {
        return cluster.runQuery(getQuery(target))
                .valueStream()
                .anyMatch(series -> !series.get("value").get(1).asText().matches("NaN|.Inf")
                        && LEGEND_LABEL
                                .matcher(target.path("legendFormat").asText())
                                .results()
                                .allMatch(label -> series.get("metric").has(label.group(1))));
    }

    private static String getQuery(JsonNode target) {
        return replaceVariables(target.get("expr").asText());
    }

    private static String replaceVariables(String query) {
        return query.replace("$job", "stitchgraph").replace("$instance", ".+").replace("$__rate_interval", "1m");
    }
}
