package io.stitchgraph.cli.cluster;

import static io.stitchgraph.cli.cluster.Commands.runProcess;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shipped alert rules, evaluated by Prometheus. */
@Timeout(300)
@EnabledOnOs(value = OS.LINUX, disabledReason = "other systems have only one loopback address")
class AlertRulesIT {
    private static final Path RULES_FILE =
            Path.of("../deploy/prometheus-alerts.yml").toAbsolutePath();

    /** A series, with its values for each minute in promtool's notation: healthy for an hour, and then not. */
    private record Series(String selector, String values) {}

    private static final Map<String, List<Series>> SERIES_BY_ALERT = Map.ofEntries(
            createCase("ClusterDown", "up{", "1x60 0x60"),
            Map.entry(
                    "SearchesFailing",
                    List.of(
                            new Series("stitchgraph_failed_search_checks_total{", "0+10x60 700+100x60"),
                            new Series("stitchgraph_searched_checks_total{", "0+1000x120"))),
            createCase("ServerDown", "up{", "1x60 0x60"),
            createCase("ServerUnheard", "stitchgraph_servers{state='down',", "0x60 1x60"),
            createCase("ServerCutOff", "stitchgraph_servers{state='unknown',", "0x60 2x60"),
            createCase("GroupWithoutLeader", "stitchgraph_groups_without_leader{", "0x60 1x60"),
            createCase("ServerNotReady", "stitchgraph_ready{", "1x60 0x60"),
            createCase("RequestsFailing", "stitchgraph_request_errors_total{code='UNAVAILABLE',", "0x120 0+5x120"),
            createCase("Overloaded", "stitchgraph_request_errors_total{code='RESOURCE_EXHAUSTED',", "0x120 0+90x120"),
            Map.entry("ChecksSlow", createSlowSeries("edges")),
            createCase("ReplicaLagging", "stitchgraph_replica_version_lag{", "100x60 20000x60"),
            createCase("ReportsExpiring", "stitchgraph_expired_reports_total{", "0x120 0+1x120"),
            createCase("SwitchesAborted", "stitchgraph_aborted_switches_total{", "0x50 1x10 1+1x60"),
            createCase("FrequentElections", "stitchgraph_elections_total{", "3x60 3+1x60"),
            createCase("DiskLow", "stitchgraph_disk_limit_percent{", "75x60 85x60"),
            createCase("MemoryLow", "stitchgraph_memory_limit_percent{", "75x60 85x60"),
            createCase("RulesNearLimit", "stitchgraph_rule_limit_percent{", "75x60 85x60"),
            createCase("LabelIndexNearLimit", "stitchgraph_label_index_limit_percent{", "55x60 65x60"),
            createCase("DiskStalled", "stitchgraph_disk_stalled{", "0x60 1x60"),
            createCase("DiskSlow", "stitchgraph_disk_slow{", "0x60 1x60"),
            createCase("ZoneSlow", "stitchgraph_zone_slow{", "0x60 1x60"),
            createCase("WritesRefused", "stitchgraph_writes_refused{", "0x60 1x60"),
            createCase("AccessSettingsDiffer", "stitchgraph_access_settings_differ{", "0x60 1x60"),
            createCase("RestoreIncomplete", "stitchgraph_restore_in_progress{", "0x60 1x60"),
            createCase("PurgeDelayed", "stitchgraph_purge_delay_millis{", "3600000x60 90000000x60"),
            createCase("StandbyLagging", "stitchgraph_replication_lag_millis{", "800x60 45000x60"),
            createCase("FileDamaged", "stitchgraph_damaged_files_total{", "0x60 1x60"),
            createCase("FileUnrepaired", "stitchgraph_unrepaired_files{", "0x60 1x60"),
            createCase("CertificateExpiring", "stitchgraph_certificate_expiry_timestamp_seconds{", "2596000x120"),
            // A junk address in 1% of the payments, and a wrong file that adds 7% to a giant which grows anyway.
            Map.entry(
                    "NewHub",
                    List.of(
                            new Series("stitchgraph_new_hub_added_edges{", "40x100 812x20"),
                            new Series("stitchgraph_edges_written_total{", "0+32500x120"))),
            createCase("GiantJump", "stitchgraph_graph_largest_component_nodes{", "900000+1000x104 1075000+1000x15"),
            Map.entry(
                    "FlaggedShareRising",
                    List.of(
                            new Series("stitchgraph_flagged_checks_total{", "0+6040x95 580260+6460x24"),
                            new Series("stitchgraph_answered_checks_total{", "0+10000x120"))),
            Map.entry(
                    "NearBanShareRising",
                    List.of(
                            new Series("stitchgraph_near_ban_checks_total{", "0+210x95 20400+450x24"),
                            new Series("stitchgraph_searched_checks_total{", "0+10000x120"))));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path path;

    @Test
    void firesEachAlertOnlyOnceItsSeriesTurnBad() throws Exception {
        assertThat(findInRules("alert: Stitchgraph(\\w+)"))
                .containsExactlyInAnyOrderElementsOf(SERIES_BY_ALERT.keySet());
        checkAlerts(SERIES_BY_ALERT);
    }

    /** Real samples are not aligned with the evaluations, which would put one at each end of a range. */
    @Test
    void firesAlertsOnRatesWithDefaultScrapeInterval() throws Exception {
        checkAlerts(
                Map.ofEntries(
                        createCase(
                                "RequestsFailing",
                                "stitchgraph_request_errors_total{code='UNAVAILABLE',",
                                "0x60 0+10x60"),
                        createCase(
                                "Overloaded",
                                "stitchgraph_request_errors_total{code='RESOURCE_EXHAUSTED',",
                                "0x60 0+180x60"),
                        createCase("ReportsExpiring", "stitchgraph_expired_reports_total{", "0x60 0+2x60")),
                "60001ms");
    }

    @Test
    void takesNoUnknownSizeForStartOfGiantJump() throws Exception {
        checkAlerts(Map.ofEntries(createCase(
                "GiantJump", "stitchgraph_graph_largest_component_nodes{", "50000x42 0x4 50000x57 90000x15")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1m", "60001ms"})
    void ignoresFewTimeoutsAmongManySuccesses(String interval) throws Exception {
        checkAlerts(
                Map.of(
                        "RequestsFailing",
                        List.of(
                                new Series(
                                        "stitchgraph_request_errors_total{call='edges',code='DEADLINE_EXCEEDED',",
                                        "0+100x60 7000+1000x60"),
                                new Series("stitchgraph_request_duration_seconds_count{call='edges',", "0+10000x120"))),
                interval);
    }

    @Test
    void ignoresLastFailureOfServerThatHasStopped() throws Exception {
        checkAlerts(Map.ofEntries(createCase(
                "RequestsFailing",
                "stitchgraph_request_errors_total{code='UNAVAILABLE',",
                "0x51 1 stale _x6 1+10x60")));
    }

    /** A stream counts the read of one component as "components". */
    @ParameterizedTest
    @ValueSource(strings = {"component", "components", "connected"})
    void firesForEachSlowPointRead(String call) throws Exception {
        checkAlerts(Map.of("ChecksSlow", createSlowSeries(call)));
    }

    @Test
    void firesForDamageThatLeavesCounterEqualAcrossRestart() throws Exception {
        checkAlerts(Map.of(
                "FileDamaged",
                List.of(
                        new Series("stitchgraph_damaged_files_total{", "1x120"),
                        new Series("process_uptime_seconds{", "9000+60x60 0+60x60"))));
    }

    private static List<Series> createSlowSeries(String call) {
        String prefix = "stitchgraph_request_duration_seconds_bucket{call='" + call + "',";
        return List.of(
                new Series(prefix + "le='0.05',", "0+9x60 540x60"),
                new Series(prefix + "le='1.0',", "0+9x120"),
                new Series(prefix + "le='+Inf',", "0+9x120"));
    }

    private void checkAlerts(Map<String, List<Series>> seriesByAlert) throws Exception {
        checkAlerts(seriesByAlert, "1m");
    }

    private void checkAlerts(Map<String, List<Series>> seriesByAlert, String interval) throws Exception {
        List<Object> tests = new ArrayList<>();
        seriesByAlert.forEach((alert, seriesList) -> {
            String expression = "count(ALERTS{alertname='Stitchgraph" + alert + "',alertstate='firing'}) or vector(0)";
            tests.add(Map.of(
                    "name",
                    alert,
                    "interval",
                    // The alerts on rates have a second expression for a scrape interval of one minute.
                    seriesList.getFirst().values().startsWith("0x120") ? "30s" : interval,
                    "input_series",
                    seriesList.stream()
                            .map(series -> Map.of(
                                    "series", series.selector() + "job='stitchgraph'}", "values", series.values()))
                            .toList(),
                    "promql_expr_test",
                    List.of(expectValue(expression, "55m", 0), expectValue(expression, "110m", 1))));
        });
        Path testFile = path.resolve("alerts-test.json");
        new ObjectMapper()
                .writeValue(testFile.toFile(), Map.of("rule_files", List.of(RULES_FILE.toString()), "tests", tests));

        assertThat(runProcess(new ProcessBuilder("promtool", "test", "rules", testFile.toString()), 0))
                .contains("SUCCESS");
    }

    @Test
    void scrapesEverySeriesOfRulesAndAlertsOnDeadServers() throws Exception {
        try (var cluster = new ScrapedCluster(path)) {
            // The rules lose their waiting times, which the other tests cover.
            cluster.startProcesses(Files.readString(RULES_FILE).replaceAll(" +for: \\w+\n", ""));
            for (String selector : findInRules("((?:stitchgraph|process)_\\w+(\\{.*?})?)")) {
                assertThat(cluster.runQuery(selector)).as(selector).isNotEmpty();
            }
            cluster.waitForResult("absent(ALERTS{alertname=~'StitchgraphServer.*|StitchgraphGroup.*'})");

            cluster.killServer(0);
            waitForAlerts(cluster, "ServerDown", "ServerUnheard");
            assertThat(cluster.runQuery("ALERTS{alertname='StitchgraphGroupWithoutLeader'}"))
                    .isEmpty();
            cluster.killServer(1);
            waitForAlerts(cluster, "GroupWithoutLeader", "ServerCutOff", "ServerNotReady");
            assertThat(cluster.runQuery("ALERTS{alertname='StitchgraphClusterDown'}"))
                    .isEmpty();
            cluster.killServer(2);
            waitForAlerts(cluster, "ClusterDown");
        }
    }

    private static Map.Entry<String, List<Series>> createCase(String alert, String selector, String values) {
        return Map.entry(alert, List.of(new Series(selector, values)));
    }

    private static Map<String, Object> expectValue(String expression, String time, int value) {
        return Map.of(
                "expr", expression, "eval_time", time, "exp_samples", List.of(Map.of("labels", "{}", "value", value)));
    }

    private static List<String> findInRules(String regex) throws IOException {
        return Pattern.compile(regex)
                .matcher(Files.readString(RULES_FILE))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static void waitForAlerts(ScrapedCluster cluster, String... alerts) throws InterruptedException {
        for (String alert : alerts) {
            cluster.waitForResult("ALERTS{alertname='Stitchgraph" + alert + "',alertstate='firing'}");
        }
    }
}
