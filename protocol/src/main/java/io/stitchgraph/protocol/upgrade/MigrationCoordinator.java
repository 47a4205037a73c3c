package io.stitchgraph.protocol.upgrade;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.protocol.message.MigrationMessage.Inventory;
import io.stitchgraph.protocol.message.MigrationMessage.Probe;
import io.stitchgraph.protocol.message.MigrationMessage.Query;
import io.stitchgraph.protocol.message.MigrationMessage.Report;
import io.stitchgraph.protocol.placement.Placement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Polls every server of the placement through three steps: it collects their inventories, compares their digests, and has them
 * prepare a stamp. A change of any inventory, as after a restart, begins a new attempt with a new stamp. It keeps nothing on disk.
 * Owned by the event loop.
 */
final class MigrationCoordinator {
    private static final long SILENCE_NANOS = 2000 * MILLISECOND;
    private static final int MAX_LISTED_PROBLEM_COUNT = 6;
    private static final int STAMP_RANDOM_BITS = 30;

    private record Answer(Report report, long receivedNanos) {}

    private record Attempt(SortedMap<Integer, Inventory> inventories, Comparison comparison, long stamp) {}

    private final ServerContext context;
    private final Map<Integer, Answer> answers = new HashMap<>();
    private @Nullable Attempt attempt;
    private boolean isPreparing;
    private String progress = "";

    MigrationCoordinator(ServerContext context) {
        this.context = context;
    }

    void handleReport(int senderId, Report report) {
        answers.put(senderId, new Answer(report, context.getNanoTime()));
    }

    /** Returns the servers that the operator has excluded, at the start of any server that has answered. */
    Set<Integer> listExcludedIds() {
        return answers.values().stream()
                .flatMap(answer -> answer.report().excludedIds().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Sends the next queries. Returns the stamp once every server has prepared it, and otherwise NO_STAMP. */
    long advanceMigration(Placement placement) {
        Set<Integer> serverIds = new TreeSet<>(placement.getServerIds());
        serverIds.removeAll(listExcludedIds());
        serverIds.add(context.serverId());
        updateAttempt(placement, serverIds);
        String wait = findWait(serverIds);
        if (wait == null) {
            return requireNonNull(attempt).stamp();
        }
        progress = wait;
        serverIds.forEach(serverId -> context.send(serverId, createQuery(placement, serverId)));
        return Messenger.NO_STAMP;
    }

    private void updateAttempt(Placement placement, Set<Integer> serverIds) {
        SortedMap<Integer, Inventory> inventories = new TreeMap<>();
        for (int serverId : serverIds) {
            Answer answer = answers.get(serverId);
            if (answer == null || answer.report().inventory() == null) {
                attempt = null;
                return;
            }
            inventories.put(serverId, answer.report().inventory());
        }
        if (attempt == null || !attempt.inventories().equals(inventories)) {
            attempt = new Attempt(inventories, new Comparison(placement, inventories), createStamp());
        }
    }

    /** Returns why the attempt's stamp cannot be committed, or null. */
    private @Nullable String findWait(Set<Integer> serverIds) {
        isPreparing = false;
        List<String> problems = serverIds.stream()
                .filter(id ->
                        answers.containsKey(id) && !getReport(id).problem().isEmpty())
                .map(id -> "server " + id + " " + getReport(id).problem())
                .toList();
        if (!problems.isEmpty()) {
            return describeProblems(problems);
        }
        if (attempt == null) {
            return describePending(
                    serverIds, "are loading their data", id -> getReport(id).inventory() == null);
        }
        Comparison comparison = attempt.comparison();
        if (!comparison.listProblems().isEmpty()) {
            return describeProblems(comparison.listProblems());
        }
        String wait = describePending(
                serverIds,
                "are reading their data for the comparison",
                id -> comparison.listProbes(id).stream().anyMatch(probe -> findDigest(id, probe) == null));
        if (wait != null) {
            return wait;
        }
        List<String> differences = comparison.listDifferences((id, probe) -> requireNonNull(findDigest(id, probe)));
        if (!differences.isEmpty()) {
            return describeProblems(differences);
        }
        isPreparing = true;
        long stamp = attempt.stamp();
        return describePending(
                serverIds, "are writing the stamp", id -> getReport(id).preparedStamp() != stamp);
    }

    /** Returns null if every server has answered and isPending is false for all. */
    private @Nullable String describePending(Set<Integer> serverIds, String activity, Predicate<Integer> isPending) {
        List<Integer> pendingIds = serverIds.stream()
                .filter(id -> !answers.containsKey(id) || isPending.test(id))
                .toList();
        if (pendingIds.isEmpty()) {
            return null;
        }
        List<Integer> silentIds = pendingIds.stream().filter(this::isSilent).toList();
        return silentIds.isEmpty()
                ? "servers " + pendingIds + " " + activity
                : ("waiting for servers %s, which do not answer. Start them with this release. If one is lost for good,"
                                + " restart any other server with --without-server ID")
                        .formatted(silentIds);
    }

    private static String describeProblems(List<String> problems) {
        return problems.stream()
                        .limit(MAX_LISTED_PROBLEM_COUNT)
                        .collect(Collectors.joining("; ", "stopped, because ", ""))
                + (problems.size() > MAX_LISTED_PROBLEM_COUNT ? "; and more" : "")
                + ". Stop the server whose data directory is damaged or from an abandoned history, save that directory,"
                + " empty it, and start the server again";
    }

    private Query createQuery(Placement placement, int serverId) {
        if (attempt == null || !attempt.comparison().listProblems().isEmpty()) {
            return new Query(placement.epoch(), progress, 0, List.of(), Messenger.NO_STAMP);
        }
        return new Query(
                placement.epoch(),
                progress,
                requireNonNull(attempt.inventories().get(serverId)).id(),
                attempt.comparison().listProbes(serverId),
                isPreparing ? attempt.stamp() : Messenger.NO_STAMP);
    }

    /** A later migration gets a higher stamp, which an empty server prefers. The random part makes it unique without a clock. */
    private long createStamp() {
        long seconds = Math.clamp(context.platform().epochMillis().getAsLong() / 1000, 1, 1L << Integer.SIZE);
        return seconds << STAMP_RANDOM_BITS | context.platform().random().nextInt(1 << STAMP_RANDOM_BITS);
    }

    private boolean isSilent(int serverId) {
        Answer answer = answers.get(serverId);
        return answer == null || context.getNanoTime() - answer.receivedNanos() > SILENCE_NANOS;
    }

    private Report getReport(int serverId) {
        return requireNonNull(answers.get(serverId)).report();
    }

    private @Nullable Long findDigest(int serverId, Probe probe) {
        return getReport(serverId).digests().stream()
                .filter(digest -> digest.probe().equals(probe))
                .map(digest -> digest.value())
                .findFirst()
                .orElse(null);
    }
}
