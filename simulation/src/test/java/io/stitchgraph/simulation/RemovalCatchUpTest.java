package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static io.stitchgraph.simulation.ScriptedRemovals.createEdge;
import static io.stitchgraph.simulation.ScriptedRemovals.createStar;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.protocol.message.StageRequest;
import io.stitchgraph.simulation.History.TextEdge;
import io.stitchgraph.simulation.Remover.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Removals of hubs, ranges and loads while dense writes join, ban and extend the parts. Each attempt is held at two points, so that the
 * full planner has several rounds with many changes. The oracle checks every version, and an audit the totals of the root.
 */
@Tag("slow")
class RemovalCatchUpTest {
    private static final int SEED_COUNT = Integer.getInteger("catchUpSeedCount", 8);
    private static final int REMOVAL_COUNT = 4;
    private static final int HUB_COUNT = 3;
    private static final int CUSTOMER_COUNT = 16;

    private SplittableRandom random;
    private ScriptedRemovals removals;
    private final List<TextEdge> sentEdges = new ArrayList<>();
    private int keyCount;
    private long activeVersion;

    static IntStream streamSeeds() {
        return IntStream.rangeClosed(1, SEED_COUNT);
    }

    @ParameterizedTest
    @MethodSource("streamSeeds")
    void splitsExactlyDuringWrites(int seed) {
        random = new SplittableRandom(seed);
        removals = new ScriptedRemovals(seed, 6, random.nextInt(1, 6), 8);
        long version = 0;
        for (int index = 0; index < REMOVAL_COUNT; index++) {
            keyCount += random.nextInt(20, 150);
            Selection selection = prepareRemoval();
            removals.dropCalls(call -> call instanceof StageRequest.Reserve);
            Remover remover = removals.startRemoval(selection, random.nextBoolean());
            writeChanges();
            removals.dropCalls(call -> call instanceof StageRequest.Pause pause && pause.timeoutMillis() > 0);
            writeChanges();
            removals.stopDropping();
            writeChanges();
            version = removals.waitForResult(remover).version();
            removals.runAudit(version);
        }
        removals.client.waitForAllCalls();
        Map<String, Long> expected = removals.runAudit(removals.writeEdges(List.of(createEdge("last", "last"))));
        removals.script.runFor(Duration.ofSeconds(2));

        ServerStatus.Graph graph =
                removals.script.cluster.getStatuses().getFirst().graph();
        assertThat(graph.nodeCount()).isEqualTo(expected.get("nodeCount"));
        assertThat(graph.componentCount()).isEqualTo(expected.get("componentCount"));
        removals.script.recoverAndAudit();
    }

    /** Each customer's label is kept by nodes that were first to be removed, and is then absorbed through a matching edge. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void needsOneAttemptWhileDormantCustomersReturn(int shardCount) {
        removals = new ScriptedRemovals(1, 6, shardCount, 8);
        activeVersion = removals.writeEdges(createStar("active", 50));
        long version = removals.writeEdges(createCustomerEdges("card:", "device:"));

        int attemptCount = runRemoval(
                version,
                () -> removals.writeEdges(IntStream.range(0, CUSTOMER_COUNT)
                        .mapToObj(index -> createEdge("card:" + index, "account:" + index))
                        .toList()),
                () -> removals.writeEdges(IntStream.range(0, CUSTOMER_COUNT)
                        .mapToObj(index -> createEdge("active" + index, "device:" + index))
                        .toList()));

        assertThat(attemptCount).isOne();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void needsOneAttemptWhileIsolatedNodesAreUnbanned(int shardCount) {
        assertThat(unbanIsolatedNodes(shardCount, /* bansCards= */ false)).isOne();
    }

    /** One node of each customer keeps the label for its ban, and the other gets a unit. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsTheIdWhenOneOfTwoIsolatedNodesIsUnbanned(int shardCount) {
        assertThat(unbanIsolatedNodes(shardCount, /* bansCards= */ true)).isOne();
    }

    /** Every switch is lost until the writes end, so each of many rounds has a few unbans, bans and merges of the small components. */
    @ParameterizedTest
    @MethodSource("streamSeeds")
    void needsOneAttemptWhileIsolatedNodesChangeInManyRounds(int seed) {
        random = new SplittableRandom(seed);
        removals = new ScriptedRemovals(seed, 6, random.nextInt(1, 8), 8);
        List<String> keys = IntStream.range(0, random.nextInt(12, 120))
                .mapToObj(index -> "node:" + index)
                .toList();
        List<String> bannedKeys = new ArrayList<>(
                keys.stream().filter(_ -> drawChance(random, 0.6)).toList());
        List<TextEdge> oldEdges = IntStream.range(1, keys.size())
                .filter(_ -> drawChance(random, 0.65))
                .mapToObj(index -> createEdge(keys.get(index - 1), keys.get(index)))
                .toList();
        long fromVersion = removals.writeEdges(createStar("active", 20)) + 1;
        long toVersion = removals.writeEdges(oldEdges);
        bannedKeys.forEach(key -> removals.writeBan(key, true));
        removals.writeEdges(Stream.generate(() -> createEdge(drawElement(random, keys), "device:" + keyCount++))
                .limit(1 + keys.size() / 10)
                .toList());

        removals.dropCalls(call -> call instanceof StageRequest.Reserve);
        Remover remover = removals.startRemoval(
                Selection.selectVersions(fromVersion, toVersion + (drawChance(random, 0.3) ? 150 : 0)),
                /* removesIsolatedNodes= */ true);
        removals.waitForDrop();
        // The first round is staged together with the plan.
        for (int count = random.nextInt(keys.size()); count > 0; count--) {
            changeSmallComponent(keys, bannedKeys, oldEdges);
        }
        for (int round = 0; round < 12; round++) {
            removals.dropCalls(call -> call instanceof StageRequest.AnySwitch);
            removals.waitForDrop();
            removals.writeEdges(List.of(createEdge("active", "round:" + round)));
            for (int count = random.nextInt(16); count > 0; count--) {
                changeSmallComponent(keys, bannedKeys, oldEdges);
            }
            removals.dropCalls(call -> call instanceof StageRequest.Pause);
            removals.waitForDrop();
        }
        removals.stopDropping();

        removals.runAudit(removals.waitForResult(remover).version());
        assertThat(remover.getRecord().attempt().number()).isOne();
        removals.writeEdges(keys.stream().map(key -> createEdge(key, "active")).toList());
        removals.script.recoverAndAudit();
    }

    /** Each device returns as a part of its own, long after the reservation, and then once more as many do. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void needsOneAttemptWhenWritesUseUpTheSpareLabels(int shardCount) {
        removals = new ScriptedRemovals(1, 6, shardCount, 8);
        activeVersion = removals.writeEdges(createStar("active", 50));
        long version = removals.writeEdges(createStar("device", 2_000));

        int attemptCount = runRemoval(version, () -> writePhoneEdges(0, 400), () -> writePhoneEdges(400, 2_000));

        assertThat(attemptCount).isOne();
        assertThat(removals.script.readNode(0, "device1999").size()).isEqualTo(2);
    }

    private void writePhoneEdges(int startIndex, int endIndex) {
        removals.writeEdges(IntStream.range(startIndex, endIndex)
                .mapToObj(index -> createEdge("device" + index, "phone" + index))
                .toList());
    }

    private void changeSmallComponent(List<String> keys, List<String> bannedKeys, List<TextEdge> oldEdges) {
        String key = drawElement(random, keys);
        if (drawChance(random, 0.45) && !bannedKeys.isEmpty()) {
            removals.writeBan(bannedKeys.remove(random.nextInt(bannedKeys.size())), false);
        } else if (drawChance(random, 0.6)) {
            bannedKeys.add(key);
            removals.writeBan(key, true);
        } else {
            removals.writeEdges(List.of(
                    switch (random.nextInt(4)) {
                        case 0 -> createEdge(key, "active");
                        case 1 -> createEdge(key, "device:" + keyCount++);
                        case 2 -> createEdge(key, drawElement(random, keys));
                        default -> drawElement(random, oldEdges);
                    }));
        }
    }

    private int unbanIsolatedNodes(int shardCount, boolean bansCards) {
        removals = new ScriptedRemovals(1, 6, shardCount, 8);
        activeVersion = removals.writeEdges(createStar("active", 50));
        long version = removals.writeEdges(createCustomerEdges("card:", "device:"));
        for (int index = 0; index < CUSTOMER_COUNT; index++) {
            removals.writeBan("account:" + index, true);
            removals.writeBan("card:" + index, bansCards);
        }

        int attemptCount = runRemoval(
                version,
                () -> IntStream.range(0, 8).forEach(index -> removals.writeBan("account:" + index, false)),
                () -> {
                    IntStream.range(4, 12).forEach(index -> removals.writeBan("card:" + index, false));
                    removals.writeBan("account:0", true);
                    removals.writeEdges(List.of(createEdge("account:1", "phone:1"), createEdge("active", "device:2")));
                });

        assertThat(removals.script.readNode(0, "account:5").size()).isZero();
        return attemptCount;
    }

    private static List<TextEdge> createCustomerEdges(String... prefixes) {
        return IntStream.range(0, CUSTOMER_COUNT)
                .boxed()
                .flatMap(index -> Stream.of(prefixes).map(prefix -> createEdge("account:" + index, prefix + index)))
                .toList();
    }

    /** Removes the edges after activeVersion and up to version, with each of the changes in a round of its own. Returns the count of attempts. */
    private int runRemoval(long version, Runnable firstChanges, Runnable secondChanges) {
        removals.dropCalls(call -> call instanceof StageRequest.Reserve);
        Remover remover = removals.startRemoval(
                Selection.selectVersions(activeVersion + 1, version), /* removesIsolatedNodes= */ true);
        removals.waitForDrop();
        firstChanges.run();
        removals.dropCalls(call -> call instanceof StageRequest.Pause pause && pause.timeoutMillis() > 0);
        removals.script.runFor(Duration.ofSeconds(1));
        secondChanges.run();
        removals.stopDropping();
        removals.runAudit(removals.waitForResult(remover).version());
        removals.script.recoverAndAudit();
        return remover.getRecord().attempt().number();
    }

    private Selection prepareRemoval() {
        List<TextEdge> edges =
                Stream.generate(this::drawEdge).limit(random.nextInt(10, 80)).toList();
        sentEdges.addAll(edges);
        if (drawChance(random, 0.25)) {
            return Selection.selectLoad(removals.loadEdges(edges));
        }
        long fromVersion = removals.client.getObservedVersion() + 1;
        long version = removals.writeEdges(edges);
        return drawChance(random, 0.3)
                ? Selection.selectVersions(fromVersion, version + random.nextInt(60))
                : Selection.selectNodes(
                        IntStream.range(0, HUB_COUNT)
                                .mapToObj(hub -> "hub:" + hub)
                                .toList(),
                        /* blocks= */ false);
    }

    private void writeChanges() {
        for (int count = random.nextInt(40); count > 0; count--) {
            int serverId = random.nextInt(6);
            if (drawChance(random, 0.15)) {
                var _ = removals.client.writeBans(
                        serverId, List.of(drawKey()), drawChance(random, 0.7), DEFAULT_TIMEOUT_MILLIS);
            } else {
                List<TextEdge> edges = Stream.generate(
                                () -> drawChance(random, 0.2) ? drawElement(random, sentEdges) : drawEdge())
                        .limit(random.nextInt(1, 4))
                        .toList();
                sentEdges.addAll(edges);
                var _ = removals.client.writeEdges(serverId, edges, List.of(), DEFAULT_TIMEOUT_MILLIS);
            }
            removals.script.runFor(Draws.drawMillis(random, 1, 30));
        }
    }

    private TextEdge drawEdge() {
        String source = drawKey();
        return createEdge(
                source,
                drawChance(random, 0.4)
                        ? "hub:" + random.nextInt(HUB_COUNT)
                        : drawChance(random, 0.05) ? source : drawKey());
    }

    private String drawKey() {
        return "node:" + (keyCount - drawLogUniform(random, 1, keyCount) + random.nextInt(100));
    }
}
