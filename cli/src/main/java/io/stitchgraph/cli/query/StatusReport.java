package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.formatCount;
import static io.stitchgraph.platform.TerminalText.formatNumber;

import io.stitchgraph.client.ClusterStatus;
import io.stitchgraph.client.ClusterStatus.Group;
import io.stitchgraph.client.ClusterStatus.LocalReplica;
import io.stitchgraph.client.ClusterStatus.Server;
import io.stitchgraph.platform.TerminalText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats the text of {@code status}. Unless all rows are requested, its length does not grow with the cluster. */
final class StatusReport {
    private static final int MAX_ROW_COUNT = 10;

    private final ClusterHealth health;
    private final ClusterStatus view;
    private final boolean listsAll;
    private final List<String> lines = new ArrayList<>();

    StatusReport(ClusterHealth health, boolean listsAll) {
        this.health = health;
        this.view = health.getView();
        this.listsAll = listsAll;
    }

    List<String> formatLines() {
        lines.clear();
        addSummary();
        addSection(
                "Refused writes",
                List.of("REASON"),
                Stream.ofNullable(health.getWriteRefusal()).map(List::of));
        if (health.hasDifferingServers()) {
            lines.addAll(List.of(
                    "",
                    "Different settings",
                    "  tokenHashes or placeholderIds are not equal on all servers. The exceptions are: "
                            + formatIds(health.getDifferingServerIds())));
        }
        long finalizedCount = health.countPartlyFinalizedServers();
        if (finalizedCount > 0) {
            lines.addAll(List.of(
                    "",
                    "Upgrade",
                    "  The upgrade is partly finalized, on " + formatCount(finalizedCount, "server")
                            + ", and can no longer be rolled back. Run 'stitchgraph cluster finalize-upgrade' again."));
        }
        view.findRestore()
                .ifPresent(restore ->
                        lines.addAll(List.of("", "Restore", "  " + TerminalText.escapeText(restore.description()))));
        if (view.getGauge("standby") == 1 && view.getGauge("restore_in_progress") == 1) {
            lines.addAll(
                    List.of(
                            "",
                            "Restore",
                            "  An import of increments is unfinished, so checks and writes are refused. Unless it still runs, run it again."));
        } else if (view.getGauge("standby") == 1) {
            lines.addAll(List.of(
                    "",
                    "Standby",
                    "  This cluster is read-only, and " + view.getGauge("replication_lag_millis")
                            + " ms behind its source."));
        }
        boolean listsAllServers = listsAll || view.servers().size() <= MAX_ROW_COUNT;
        addSection(
                listsAllServers ? "Servers" : "Servers that are not ready",
                List.of("ID", "URL", "ZONE", "STATE", "REPLICAS", "LEADERS", "VERSION"),
                view.servers().stream()
                        .filter(server -> listsAllServers || !health.isServerReady(server.id()))
                        .map(this::formatServer));
        addSection(
                "Groups without a leader",
                List.of("GROUP", "REPLICAS", "NOT ANSWERING"),
                health.getLeaderlessGroups().stream().map(this::formatLeaderlessGroup));
        addSection(
                "Waiting replicas",
                List.of("SERVER", "GROUP", "REASON"),
                view.servers().stream().flatMap(this::formatWaitingReplicas));
        addSection(
                "Moves in progress",
                List.of("GROUP", "FROM", "TO"),
                health.getMovingGroups().stream()
                        .map(group -> List.of(
                                formatGroupId(group.id()),
                                formatIds(group.replicas()),
                                formatIds(group.targetReplicas()))));
        if (listsAll) {
            addSection(
                    "Groups",
                    List.of("GROUP", "LEADER", "REPLICAS"),
                    health.getGroups().stream().map(this::formatGroup));
        }
        addSection(
                "Largest components",
                List.of("ID", "NODES", "SHARE", "BANNED"),
                view.graph().largestComponents().stream().map(this::formatComponent));
        return List.copyOf(lines);
    }

    private void addSummary() {
        long readyCount = view.servers().stream()
                .filter(server -> health.isServerReady(server.id()))
                .count();
        long leaderCount = view.shards().stream()
                .filter(shard -> health.getLeaderId(shard) != null)
                .count();
        Integer rootLeader = health.getLeaderId(view.root());
        int moveCount = health.getMovingGroups().size();
        lines.addAll(TerminalText.formatTable(List.of(
                List.of("Health", health.getLevel().toString()),
                List.of(
                        "Release",
                        String.join(", ", health.getReleases())
                                + (view.getClusterVersion() == 0
                                        ? ""
                                        : " (cluster version " + view.getClusterVersion() + ")")),
                List.of("Version", Long.toString(view.version())),
                List.of("Oldest version", Long.toString(view.oldestVersion())),
                List.of(
                        "Graph",
                        formatCount(view.graph().nodeCount(), "node") + " in "
                                + formatCount(view.graph().componentCount(), "component")),
                List.of(
                        "Servers",
                        readyCount + " of " + view.servers().size() + " ready"
                                + (view.servers().size() == 1 ? " (no redundancy)" : "")),
                List.of("Shards", leaderCount + " of " + view.shards().size() + " with a leader"),
                List.of("Root", rootLeader == null ? "no leader" : "leader on server " + rootLeader),
                List.of(
                        "Placement",
                        "epoch " + view.placementEpoch()
                                + (moveCount == 0 ? "" : ", " + formatCount(moveCount, "group") + " moving")))));
    }

    private void addSection(String title, List<String> columnNames, Stream<List<String>> rowStream) {
        List<List<String>> rows = rowStream.toList();
        if (rows.isEmpty()) {
            return;
        }
        int shownCount = listsAll ? rows.size() : Math.min(rows.size(), MAX_ROW_COUNT);
        List<List<String>> table = new ArrayList<>(rows.subList(0, shownCount));
        table.addFirst(columnNames);
        lines.add("");
        lines.add(title);
        TerminalText.formatTable(table).forEach(line -> lines.add("  " + line));
        if (shownCount < rows.size()) {
            lines.add("  and " + (rows.size() - shownCount) + " more (--all lists them)");
        }
    }

    private List<String> formatServer(Server server) {
        ClusterStatus status = health.getServerStatus(server.id());
        String id = Integer.toString(server.id());
        boolean isDown = health.isServerDown(server.id());
        if (status == null) {
            return List.of(id, server.url(), server.zone(), isDown ? "down" : "no answer", "-", "-", "-");
        }
        String readiness = status.ready() ? "ready" : "not ready";
        return List.of(
                id,
                server.url(),
                server.zone(),
                isDown ? "down" : Objects.requireNonNullElse(health.findFault(server.id()), readiness),
                Integer.toString(status.replicas().size()),
                Long.toString(
                        status.replicas().stream().filter(LocalReplica::leader).count()),
                Long.toString(status.version()));
    }

    private Stream<List<String>> formatWaitingReplicas(Server server) {
        ClusterStatus status = health.getServerStatus(server.id());
        return Stream.ofNullable(status)
                .flatMap(answer -> answer.replicas().stream())
                .filter(replica -> replica.waitReason() != null)
                .map(replica -> List.of(
                        Integer.toString(server.id()),
                        formatGroupId(replica.groupId()),
                        String.valueOf(replica.waitReason())));
    }

    private List<String> formatLeaderlessGroup(Group group) {
        List<Integer> missingIds = group.replicas().stream()
                .filter(id -> health.getServerStatus(id) == null)
                .toList();
        return List.of(formatGroupId(group.id()), formatIds(group.replicas()), formatIds(missingIds));
    }

    private List<String> formatGroup(Group group) {
        return List.of(
                formatGroupId(group.id()),
                Objects.toString(health.getLeaderId(group), "-"),
                formatIds(group.replicas()));
    }

    private List<String> formatComponent(ClusterStatus.LargeComponent component) {
        double percent = 100.0
                * component.size()
                / Math.max(component.size(), view.graph().nodeCount());
        return List.of(
                component.componentId(),
                formatNumber(component.size()),
                String.format(Locale.ROOT, "%.1f%%", percent),
                formatNumber(component.bannedCount()));
    }

    private static String formatGroupId(int groupId) {
        return groupId == ClusterStatus.ROOT_GROUP_ID ? "root" : "shard " + groupId;
    }

    private static String formatIds(List<Integer> ids) {
        return ids.isEmpty() ? "-" : ids.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
