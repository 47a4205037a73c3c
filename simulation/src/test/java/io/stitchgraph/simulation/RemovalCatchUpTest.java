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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class, value = "a round cannot empty a vertex")
    void needsOneAttemptWhileIsolatedNodesAreUnbanned() {
        assertThat(unbanIsolatedNodes(3, /* bansCards= */ false)).isOne();
    }

    /** One node of each customer keeps the label for its ban, and the other gets a unit. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void keepsTheIdWhenOneOfTwoIsolatedNodesIsUnbanned(int shardCount) {
        assertThat(unbanIsolatedNodes(shardCount, /* bansCards= */ true)).isLessThanOrEqualTo(3);
    }

    @Test
    @ExpectedToFail(
            withExceptions = AssertionError.class,
            value = "a round cannot pass a label to a part that is not among its changes")
    void needsOneAttemptWhenOneOfTwoIsolatedNodesIsUnbanned() {
        assertThat(unbanIsolatedNodes(3, /* bansCards= */ true)).isOne();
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
