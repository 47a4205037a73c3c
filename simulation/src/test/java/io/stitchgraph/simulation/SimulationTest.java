package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulationTest {
    private static final int SEED_COUNT = 120;

    @Test
    void passesFixedSeedsThatReachEveryFaultAndMechanism() {
        Map<String, Long> totals = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(Simulation::runSeed)
                .flatMap(result -> result.counters().entrySet().stream())
                .filter(counter -> counter.getValue() > 0)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));

        assertThat(totals.keySet())
                .contains(
                        "expired_reports",
                        "heavy_cache_hits",
                        "relayed_frames",
                        "delta_fetches",
                        "hedged_lookups",
                        "concurrent_lookups")
                .contains(
                        "checkpoints_transferred",
                        "checkpoints_discarded",
                        "archived_entries_fetched",
                        "label_snapshots_restored",
                        "summary_searches",
                        "backlog_spills",
                        "repeated_lookups",
                        "calls_unavailable",
                        "calls_deadline_exceeded")
                .contains("loads_done", "loads_failed", "load_retries", "audits_done")
                .contains("removals_of_edges", "removals_of_nodes", "removals_of_versions", "removals_of_load")
                .contains("removals_failed", "removal_retries", "dry_runs_done", "unblocks_done")
                .contains("removals_of_lastseenbefore", "increment_removals", "feed_events")
                .contains("retentions_done", "retentions_beside_removals", "retentions_by_history_days")
                .contains(
                        "stops_in_full_merge",
                        "stops_in_migration",
                        "stops_in_snapshot_write",
                        "stops_in_label_restore",
                        "stops_in_archive_fetch",
                        "stops_in_checkpoint_download",
                        "stops_in_handover_at_origin",
                        "stops_in_handover_at_destination",
                        "stops_in_upload",
                        "stops_in_labeling",
                        "damage_in_snapshot_write")
                .contains("fault_relay_without_members", "fault_second_relay_fallback")
                .contains("clock_steps", "clock_steps_before_finalization", "clock_probes_expired")
                .contains("clock_times_checked", "clock_removals_beside_history_days")
                .contains("uneven_restores_served", "uneven_restores_refused")
                .containsAll(Arrays.stream(Fault.values())
                        .map(fault -> "fault_" + fault.name().toLowerCase(Locale.ROOT))
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void repeatsSeedFrameForFrame(long seed) {
        assertThat(Simulation.runSeed(seed)).isEqualTo(Simulation.runSeed(seed));
    }

    @Test
    void commandRunsRangeAndRejectsMalformedRange() {
        var output = new StringWriter();
        CommandLine command = new CommandLine(new SimulateCommand())
                .setOut(new PrintWriter(output, true))
                .setErr(new PrintWriter(output, true));
        assertThat(command.execute("--seeds", "1..2", "--threads", "2")).isZero();
        assertThat(command.execute("--seeds", "1-2")).isEqualTo(2);
        assertThat(output.toString()).contains("2 of 2 seeds passed", "--seeds must be A or A..B");
    }
}
