package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.SourceHistory.ACCOUNTS;
import static io.stitchgraph.cli.importer.SourceHistory.ALL_SHARDS;
import static io.stitchgraph.cli.importer.SourceHistory.LAST_VERSION;
import static io.stitchgraph.cli.importer.SourceHistory.SHARD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.cli.importer.ClusterCommands.Result;
import io.stitchgraph.client.Edge;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs generated sequences of imports. After each run the cluster must refuse reads, or have nothing of any export, or have
 * all edges of one covered export of each cluster that it has an edge of. Each node has the state of its last decision or
 * imported ban.
 * -Dstitchgraph.firstSeed and -Dstitchgraph.seedCount select other sequences.
 */
class RestoreModelIT extends RestoreTestBase {
    private static final int MAX_RUN_COUNT = 10;
    /** It once failed on a killed run. */
    private static final long KILLED_RUN_SEED = 236;

    private static final Edge PAYMENT = new Edge("account:early", "card:early");

    private record Part(SourceHistory source, long version, int shard) {}

    /** The shards that a run without a bad row has stored, or may have stored before it was killed. */
    private final Set<Part> coveredShards = new HashSet<>();
    /** Those of coveredShards whose run has printed its summary, on which an operator can rely. */
    private final Set<Part> loadedShards = new HashSet<>();
    /** The possible states of each node. An absent node is not banned. */
    private final Map<String, Set<Boolean>> banStates = new HashMap<>();

    private final Set<Part> attemptedParts = new HashSet<>();
    private final StringBuilder trace = new StringBuilder();
    private Random random;
    private SourceHistory production;
    private SourceHistory other;
    private boolean isNamed;
    private boolean hasPayment;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("stitchgraph.firstSeed", 1);
        return LongStream.concat(
                        LongStream.of(KILLED_RUN_SEED),
                        LongStream.range(firstSeed, firstSeed + Long.getLong("stitchgraph.seedCount", 10)))
                .distinct();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersOnlyFromOneWholeExport(long seed) throws IOException {
        random = new Random(new Random(seed).nextLong());
        production = new SourceHistory("a1", random);
        other = new SourceHistory("b2", random);
        isNamed = random.nextInt(3) > 0;
        boolean hasOtherCluster = random.nextInt(4) == 0;
        hasPayment = random.nextBoolean();
        if (hasPayment) {
            client.writeEdges(List.of(PAYMENT));
        }
        for (int runCount = 0; runCount < MAX_RUN_COUNT; runCount++) {
            if (random.nextInt(3) == 0) {
                String node = pickAccount();
                boolean banned = random.nextBoolean();
                client.writeBans(List.of(node), banned);
                recordBanState(node, banned, true);
                trace.append("%nanalyst %s=%b".formatted(node, banned));
            }
            runGeneratedImport(pickParts(hasOtherCluster));
            if (isRestored()) {
                return;
            }
        }

        for (SourceHistory source : List.of(other, production)) {
            if (source.equals(production)
                    || attemptedParts.stream().anyMatch(part -> part.source().equals(source))) {
                var part = new Part(source, LAST_VERSION, ALL_SHARDS);
                recordResult(runImport(
                        "--restore",
                        "--completes-restore",
                        writeFile(source.createExport(LAST_VERSION, ALL_SHARDS, isNamed))));
                coveredShards.addAll(listShards(List.of(part)));
                listBannedNodes(List.of(part)).forEach(node -> recordBanState(node, true, true));
            }
        }

        assertThat(isRestored())
                .as("a whole export of each cluster ends the restore: %s", trace)
                .isTrue();
    }

    private List<Part> pickParts(boolean hasOtherCluster) {
        List<Part> parts = new ArrayList<>();
        long version = pickVersion();
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
            parts.add(new Part(
                    // Two files of release 0.3.0 with one version can be from any clusters, as far as anybody can tell.
                    hasOtherCluster && isNamed && random.nextInt(5) == 0 ? other : production,
                    random.nextInt(6) == 0 ? pickVersion() : version,
                    random.nextInt(8) == 0 ? ALL_SHARDS : random.nextInt(SHARD_COUNT)));
        }
        return parts;
    }

    private void runGeneratedImport(List<Part> parts) throws IOException {
        List<List<String>> files = parts.stream()
                .map(part -> part.source().createExport(part.version(), part.shard(), isNamed))
                .toList();
        attemptedParts.addAll(parts);
        boolean isPiped = random.nextInt(4) == 0;
        int fault = random.nextInt(8);
        boolean isDamaged = fault < 2;
        boolean isKilled = fault == 2 || fault == 3;
        if (isDamaged) {
            damageFile(files.getFirst(), fault == 0);
        }
        List<String> arguments = new ArrayList<>();
        for (List<String> lines : files) {
            arguments.add(isPiped && arguments.isEmpty() ? "-" : writeFile(lines));
        }
        Map<String, Boolean> rows = new HashMap<>();
        if (random.nextInt(4) == 0) {
            List<String> lines = new ArrayList<>(List.of("node,banned"));
            IntStream.range(0, 3).forEach(_ -> rows.put(pickAccount(), random.nextBoolean()));
            rows.forEach((node, banned) -> lines.add(node + "," + banned));
            arguments.add(random.nextInt(arguments.size() + 1), writeFile(lines));
        }
        boolean isForced = random.nextInt(4) < (hasPayment ? 3 : 1);
        if (isForced) {
            arguments.add("--restore");
        }
        if (!isKilled && random.nextInt(5) == 0) {
            arguments.add("--bulk");
        }
        if (isDamaged && fault == 0 && random.nextBoolean() && isRestoring()) {
            arguments.add("--allow-incomplete-export");
        }
        Set<Part> expectedShards = listShards(parts);
        expectedShards.addAll(loadedShards);
        if (!isNamed
                && !isDamaged
                && hasAllShards(expectedShards, production, parts.getFirst().version())) {
            arguments.add("--completes-restore");
        }
        var remainingCount = new AtomicInteger(random.nextInt(14));
        trace.append("%n%s fault=%d rows=%s %s"
                .formatted(
                        parts.stream()
                                .map(part -> part.source().clusterId + "@" + part.version() + "/" + part.shard())
                                .toList(),
                        fault,
                        rows,
                        arguments.stream().filter(text -> text.startsWith("-")).toList()));
        String[] argumentArray = arguments.toArray(String[]::new);
        Result result;
        try (var _ = new StandardInput(files.getFirst())) {
            result = isKilled
                    ? runIntercepted(_ -> remainingCount.getAndDecrement() > 0, argumentArray)
                    : runImport(argumentArray);
        }
        boolean isLoaded = !isDamaged && result.output().contains("imported");
        if (isLoaded || isKilled) {
            coveredShards.addAll(listShards(parts));
        }
        if (isLoaded) {
            loadedShards.addAll(listShards(parts));
        }
        if (arguments.contains("--allow-incomplete-export")) {
            // The damaged line may be an unban.
            files.stream()
                    .flatMap(List::stream)
                    .forEach(line -> ACCOUNTS.stream()
                            .filter(node -> line.contains('"' + node + "\",\"banned\":true"))
                            .forEach(node -> recordBanState(node, true, false)));
        }
        if (isLoaded || isKilled || arguments.contains("--allow-incomplete-export")) {
            listBannedNodes(parts).stream()
                    .filter(node -> !rows.containsKey(node))
                    .forEach(node -> recordBanState(node, true, isLoaded));
            rows.forEach((node, banned) -> recordBanState(node, banned, isLoaded));
        }
        recordResult(result);
        assertThat(isDamaged && result.exitCode() == 0).as("%s", trace).isFalse();
        if (result.exitCode() == 0 && !isForced && isRestoring()) {
            assertThat(parts)
                    .as("only single shards leave the cluster closed: %s", trace)
                    .matches(_ ->
                            isNamed ? parts.stream().noneMatch(part -> part.shard() == ALL_SHARDS) : parts.size() > 1);
        }
    }

    private void recordBanState(String node, boolean banned, boolean isCertain) {
        Set<Boolean> states = new HashSet<>(isCertain ? Set.of() : getBanStates(node));
        states.add(banned);
        banStates.put(node, states);
    }

    private Set<Boolean> getBanStates(String node) {
        return banStates.getOrDefault(node, Set.of(false));
    }

    private static List<String> listBannedNodes(List<Part> parts) {
        return ACCOUNTS.stream()
                .filter(node -> listShards(parts).stream()
                        .anyMatch(part -> part.shard() == ACCOUNTS.indexOf(node) % SHARD_COUNT
                                && part.source().isBanned(node, part.version())))
                .toList();
    }

    private void recordResult(Result result) {
        trace.append(" -> ").append(result.exitCode()).append(' ').append(result.error());
    }

    private void damageFile(List<String> lines, boolean breaksBanChange) {
        if (breaksBanChange) {
            List<String> changes =
                    lines.stream().filter(line -> line.contains("banned")).toList();
            String change = changes.get(random.nextInt(changes.size()));
            lines.set(lines.indexOf(change), change.replace("\"banned\":", "\"banned\":x"));
        } else {
            lines.subList(1 + random.nextInt(lines.size() - 1), lines.size()).clear();
        }
    }

    /** Asserts the model. */
    private boolean isRestored() {
        if (isRestoring()) {
            return false;
        }
        Set<Edge> edges = readEdges();
        edges.remove(PAYMENT);
        List<String> bannedNodes = readBannedAccounts();
        assertThat(ACCOUNTS)
                .as("banned: %s, expected: %s%s", bannedNodes, banStates, trace)
                .allMatch(node -> getBanStates(node).contains(bannedNodes.contains(node)));
        Set<Edge> unexplainedEdges = new HashSet<>(edges);
        for (SourceHistory source : List.of(production, other)) {
            if (unexplainedEdges.removeAll(source.getEdges(LAST_VERSION))) {
                assertThat(LongStream.of(30, 60, LAST_VERSION))
                        .as("cluster %s%s", source.clusterId, trace)
                        .anyMatch(version -> hasAllShards(coveredShards, source, version)
                                && edges.containsAll(source.getEdges(version)));
            }
        }
        assertThat(unexplainedEdges).as("%s", trace).isEmpty();
        return !edges.isEmpty();
    }

    private static Set<Part> listShards(List<Part> parts) {
        Set<Part> shards = new HashSet<>();
        for (Part part : parts) {
            IntStream.range(0, SHARD_COUNT)
                    .filter(shard -> part.shard() == ALL_SHARDS || part.shard() == shard)
                    .forEach(shard -> shards.add(new Part(part.source(), part.version(), shard)));
        }
        return shards;
    }

    private static boolean hasAllShards(Set<Part> shards, SourceHistory source, long version) {
        return shards.containsAll(listShards(List.of(new Part(source, version, ALL_SHARDS))));
    }

    private long pickVersion() {
        return 30L * (1 + random.nextInt(3));
    }

    private String pickAccount() {
        return ACCOUNTS.get(random.nextInt(ACCOUNTS.size()));
    }
}
