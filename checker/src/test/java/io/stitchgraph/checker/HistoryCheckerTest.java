package io.stitchgraph.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Event.Fault;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.Edge;
import io.stitchgraph.oracle.Rule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Adds one defect at a time to a small correct history, and expects exactly the matching rule to be violated. */
class HistoryCheckerTest {
    private static final long SECOND = 1_000_000;
    private static final Request READ = Request.createGet(Request.COMPONENT);

    @TempDir
    Path directory;

    private final List<Event> events = new ArrayList<>();
    private final List<String> exportLines = new ArrayList<>();
    private long nowMicros;

    /** Version 1 has a-b-c and x-y. Version 2 merges them, version 3 bans a, and version 4 unbans it. */
    HistoryCheckerTest() {
        addExchange(Request.createGet(Request.STATUS), 200, """
                {'placementEpoch':0,'root':{'replicas':[0,3,4],'targetReplicas':[0,3,4]},
                 'shards':[{'id':0,'replicas':[0,1,2],'targetReplicas':[0,1,2]}]}""");
        addEdge("a", "b", 1);
        addEdge("b", "c", 1);
        addEdge("x", "y", 1);
        addExchange(
                READ.withParameter("node", "a"), 200, formatComponent("a", "large", 3, "'version':1,'lagMillis':0"));
        addExchange(
                READ.withParameter("node", "x"), 200, formatComponent("x", "small", 2, "'version':1,'lagMillis':0"));
        addEdge("c", "x", 2);
        addBan(true, 3);
        addBan(false, 4);
    }

    @Test
    void acceptsCorrectHistory() throws IOException {
        addExchange(
                READ.withParameter("node", "y"), 200, formatComponent("y", "large", 5, "'version':4,'lagMillis':0"));
        addExchange(
                READ.withParameter("node", "y").withParameter("maxLagMillis", 60_000),
                200,
                formatComponent("y", "small", 2, "'version':1,'lagMillis':9000"));
        addListing("'a','b','c'");
        assertThat(findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsEitherOutcomeOfFailedWrite() throws IOException {
        addExchange(createEdgeWrite("p", "q"), 0, "timeout");
        addExchange(createEdgeWrite("r", "s"), 0, "timeout");
        exportLines.add("{'source':'p','target':'q','type':'link','version':5}");
        assertThat(findViolatedRules()).isEmpty();
    }

    @Test
    void acceptsCompleteLoadAndItsAudit() throws IOException {
        addLoad("'state':'done','version':5", "q", "r");
        addAudit(8, 0);
        assertThat(findViolatedRules()).isEmpty();
    }

    @Test
    void reportsPartialLoad() throws IOException {
        addLoad("'state':'done','version':5", "q");
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void reportsEdgesOfFailedLoad() throws IOException {
        addLoad("'state':'failed','version':null", "q", "r");
        assertThat(findViolatedRules()).containsExactly(Rule.EXACTNESS);
    }

    @Test
    void reportsFreshReadThatMissesLoad() throws IOException {
        addLoad("'state':'done','version':5", "q", "r");
        addExchange(
                READ.withParameter("node", "y"), 200, formatComponent("y", "large", 5, "'version':4,'lagMillis':0"));
        assertThat(findViolatedRules()).containsExactly(Rule.FRESHNESS);
    }

    @Test
    void reportsWrongTotalOfAudit() throws IOException {
        addLoad("'state':'done','version':5", "q", "r");
        addAudit(9, 0);
        assertThat(findViolatedRules()).containsExactly(Rule.EXACTNESS);
    }

    @Test
    void reportsDifferenceThatAuditFound() throws IOException {
        addLoad("'state':'done','version':5", "q", "r");
        addAudit(8, 1);
        assertThat(findViolatedRules()).containsExactly(Rule.EXACTNESS);
    }

    @Test
    void reportsLostEdge() throws IOException {
        addExchange(createEdgeWrite("p", "q"), 200, "{'version':5}");
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void reportsLostBan() throws IOException {
        addExchange(createBanWrite(true), 200, "{'version':5}");
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void reportsEdgeOfInvalidRequest() throws IOException {
        addExchange(
                createEdgeWrite("p", "q").withPurpose(Purpose.INVALID),
                400,
                formatError("INVALID_ARGUMENT", "check[0]"));
        exportLines.add("{'source':'p','target':'q','type':'link','version':5}");
        assertThat(findViolatedRules()).containsExactly(Rule.EXACTNESS);
    }

    @Test
    void reportsWrongSize() throws IOException {
        addExchange(
                READ.withParameter("node", "a").withParameter("version", 1),
                200,
                formatComponent("a", "large", 5, "'version':1"));
        assertThat(findViolatedRules()).containsExactly(Rule.EXACTNESS);
    }

    @Test
    void reportsOldVersionOfFreshRead() throws IOException {
        addExchange(
                READ.withParameter("node", "a"), 200, formatComponent("a", "large", 5, "'version':2,'lagMillis':0"));
        assertThat(findViolatedRules()).containsExactly(Rule.FRESHNESS);
    }

    @Test
    void reportsUnderstatedLag() throws IOException {
        addExchange(
                READ.withParameter("node", "a").withParameter("maxLagMillis", 60_000),
                200,
                formatComponent("a", "large", 3, "'version':1,'lagMillis':1000"));
        assertThat(findViolatedRules()).containsExactly(Rule.FRESHNESS);
    }

    @Test
    void reportsPartialListing() throws IOException {
        addListing("'a','b'");
        assertThat(findViolatedRules()).containsExactly(Rule.REFUSAL);
    }

    @Test
    void reportsReadWithoutMajority() throws IOException {
        addMajorityLoss();
        addExchange(
                READ.withParameter("node", "a"), 200, formatComponent("a", "large", 5, "'version':4,'lagMillis':0"));
        assertThat(findViolatedRules()).containsExactly(Rule.REFUSAL);
    }

    @Test
    void reportsRefusalThatNamesAnotherShard() throws IOException {
        addMajorityLoss();
        addExchange(
                READ.withParameter("node", "a").withPurpose(Purpose.SHARD_PROBE),
                503,
                formatError("UNAVAILABLE", "shard 1 has no majority"));
        assertThat(findViolatedRules()).containsExactly(Rule.REFUSAL);
    }

    @Test
    void acceptsDrainRefusalFromStoppingServer() throws IOException {
        addDrainRefusal(1, 0, true);
        assertThat(findViolatedRules()).isEmpty();
    }

    @Test
    void reportsDrainRefusalFromAnotherServer() throws IOException {
        addDrainRefusal(0, 0, true);
        assertThat(findViolatedRules()).containsExactly(Rule.ERRORS);
    }

    @Test
    void reportsDrainRefusalFromPausedServer() throws IOException {
        addDrainRefusal(1, 0, false);
        assertThat(findViolatedRules()).containsExactly(Rule.ERRORS);
    }

    @Test
    void reportsDrainRefusalAfterRestart() throws IOException {
        addDrainRefusal(1, 3 * SECOND, true);
        assertThat(findViolatedRules()).containsExactly(Rule.ERRORS);
    }

    @Test
    void reportsRepeatedEdgeBeforeRefusalDelay() throws IOException {
        addMajorityLoss();
        nowMicros -= 2 * SECOND;
        addExchange(createEdgeWrite("a", "b"), 200, "{'version':4}");
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void acceptsEdgeThatAnotherShardCanLogBeforeRefusalDelay() throws IOException {
        addShardWithMajority();
        addMajorityLoss();
        nowMicros -= 2 * SECOND;
        addEdge("a", "q", 5);
        addExportOfEmptyShard();
        assertThat(findViolatedRules()).isEmpty();
    }

    @Test
    void reportsEdgeThatAnotherShardCanLogAfterRefusalDelay() throws IOException {
        addShardWithMajority();
        addMajorityLoss();
        addEdge("a", "q", 5);
        addExportOfEmptyShard();
        assertThat(findViolatedRules()).containsExactly(Rule.REFUSAL);
    }

    @Test
    void reportsBanBesideAnotherShardBeforeRefusalDelay() throws IOException {
        addShardWithMajority();
        addMajorityLoss();
        nowMicros -= 2 * SECOND;
        addBan(true, 5);
        addExportOfEmptyShard();
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void reportsNewEdgeBeforeRefusalDelay() throws IOException {
        addMajorityLoss();
        nowMicros -= 2 * SECOND;
        addEdge("a", "q", 5);
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void reportsWriteWithoutMajority() throws IOException {
        addMajorityLoss();
        addEdge("p", "q", 5);
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void reportsWriteInFirstSecondWithoutMajority() throws IOException {
        addMajorityLoss();
        nowMicros -= 5 * SECOND / 2;
        addEdge("p", "q", 5);
        assertThat(findViolatedRules()).containsExactly(Rule.DURABILITY);
    }

    @Test
    void reportsSurvivingIdOfSmallerComponent() throws IOException {
        addExchange(
                READ.withParameter("node", "a"), 200, formatComponent("a", "small", 5, "'version':4,'lagMillis':0"));
        assertThat(findViolatedRules()).containsExactly(Rule.STABLE_IDS);
    }

    @Test
    void reportsIdSharedByTwoComponents() throws IOException {
        addEdge("p", "q", 5);
        addExchange(
                READ.withParameter("node", "p"), 200, formatComponent("p", "large", 2, "'version':5,'lagMillis':0"));
        assertThat(findViolatedRules()).containsExactly(Rule.STABLE_IDS);
    }

    @Test
    void reportsReuseOfMergedComponentsId() throws IOException {
        addEdge("p", "q", 5);
        addExchange(
                READ.withParameter("node", "p"), 200, formatComponent("p", "small", 2, "'version':5,'lagMillis':0"));
        assertThat(findViolatedRules()).containsExactly(Rule.STABLE_IDS);
    }

    @Test
    void reportsSkipInVersionOfOppositeRequest() throws IOException {
        addExchange(createBanWrite(true, 3), 200, "{'version':4,'skippedNodes':['a']}");
        assertThat(findViolatedRules()).containsExactly(Rule.BANS);
    }

    @Test
    void reportsBanAppliedTwice() throws IOException {
        exportLines.add("{'node':'a','banned':true,'version':5}");
        assertThat(findViolatedRules()).containsExactly(Rule.BANS);
    }

    @Test
    void reportsFailedBanAppliedAfterLaterUnban() throws IOException {
        addExchange(createBanWrite(true), 503, formatError("UNAVAILABLE", "shard 0 has no majority"));
        addExchange(createBanWrite(false), 200, "{'version':4}");
        exportLines.add("{'node':'a','banned':true,'version':5}");
        assertThat(findViolatedRules()).containsExactly(Rule.BANS);
    }

    @Test
    void acceptsSkipAfterOppositeRequest() throws IOException {
        addExchange(createBanWrite(true, 3), 200, "{'version':5,'skippedNodes':['a']}");
        assertThat(findViolatedRules()).isEmpty();
    }

    @Test
    void reportsSkipWithoutOppositeRequest() throws IOException {
        addExchange(createBanWrite(true, 4), 200, "{'version':4,'skippedNodes':['a']}");
        assertThat(findViolatedRules()).containsExactly(Rule.BANS);
    }

    @Test
    void reportsMissingSkipOfRequestThatChangesNothing() throws IOException {
        addExchange(createBanWrite(false, 2), 200, "{'version':5,'skippedNodes':[]}");
        assertThat(findViolatedRules()).containsExactly(Rule.BANS);
    }

    @Test
    void reportsUnansweredBanAppliedAfterNewerUnban() throws IOException {
        addExchange(createBanWrite(true, 3), 0, "timeout");
        exportLines.add("{'node':'a','banned':true,'version':5}");
        assertThat(findViolatedRules()).containsExactly(Rule.BANS);
    }

    @Test
    void reportsEarlyTimeout() throws IOException {
        addExchange(READ.withParameter("node", "a"), 504, formatError("DEADLINE_EXCEEDED", "timeoutMillis"));
        assertThat(findViolatedRules()).containsExactly(Rule.ERRORS);
    }

    /** Leaves out the rule that this small history always violates. */
    private Set<Rule> findViolatedRules() throws IOException {
        long edgeCount =
                exportLines.stream().filter(line -> line.contains("source")).count();
        addExchange(
                Request.createGet(Request.EXPORT)
                        .withParameter("shard", 0)
                        .withParameter("version", 5)
                        .withPurpose(Purpose.FINAL_EXPORT),
                200,
                String.join("\n", exportLines) + "\n{'end':true,'version':5,'edgeCount':" + edgeCount + "}\n");
        Path historyFile = directory.resolve("history.jsonl.gz");
        try (var history = new HistoryFile(historyFile)) {
            events.forEach(history::appendEvent);
        }
        var rules = new HashSet<>(
                HistoryChecker.checkHistory(historyFile, List.of()).getViolatedRules());
        assertThat(rules.remove(Rule.COVERAGE)).isTrue();
        return rules;
    }

    /** Loads p-q and p-r. Version 5 has the edges from p to storedTargets. */
    private void addLoad(String endFields, String... storedTargets) {
        String status = "{'operationId':'1','kind':'load','partCount':1,%s}";
        addExchange(
                Request.createPost(
                                Request.LOAD_EDGES,
                                Map.of("edges", List.of(new Edge("p", "q", "link"), new Edge("p", "r", "link"))))
                        .withParameter("operationId", 1)
                        .withPurpose(Purpose.OPERATION),
                200,
                "{'edgeCount':2}");
        addExchange(
                Request.createPost(Request.FINISH_LOAD_PART, Map.of("operationId", "1", "part", 1))
                        .withPurpose(Purpose.OPERATION),
                200,
                status.formatted("'state':'running'"));
        addExchange(
                Request.createGet(Request.OPERATION + 1).withPurpose(Purpose.OPERATION),
                200,
                status.formatted(endFields));
        for (String target : storedTargets) {
            exportLines.add("{'source':'p','target':'%s','type':'link','version':5}".formatted(target));
        }
    }

    private void addAudit(int nodeCount, int mismatchCount) {
        addExchange(Request.createGet(Request.OPERATION + 2).withPurpose(Purpose.OPERATION), 200, """
                {'operationId':'2','kind':'audit','state':'done','version':5,'edgeCount':6,'nodeCount':%d,
                 'componentCount':2,'largestComponentSize':5,'mismatchCount':%d}""".formatted(
                        nodeCount, mismatchCount));
    }

    /** Adds an empty shard that {@link #addMajorityLoss} does not affect. */
    private void addShardWithMajority() {
        addExchange(Request.createGet(Request.STATUS), 200, """
                {'placementEpoch':1,'root':{'replicas':[0,3,4],'targetReplicas':[0,3,4]},
                 'shards':[{'id':0,'replicas':[0,1,2],'targetReplicas':[0,1,2]},
                           {'id':1,'replicas':[0,3,4],'targetReplicas':[0,3,4]}]}""");
    }

    /** The export follows the end of the fault. */
    private void addExportOfEmptyShard() {
        nowMicros += 5 * SECOND;
        addExchange(
                Request.createGet(Request.EXPORT)
                        .withParameter("shard", 1)
                        .withParameter("version", 5)
                        .withPurpose(Purpose.FINAL_EXPORT),
                200,
                "{'end':true,'version':5,'edgeCount':0}\n");
    }

    private void addMajorityLoss() {
        events.add(new Fault(
                "loss",
                nowMicros,
                nowMicros,
                nowMicros + 4 * SECOND,
                nowMicros + 5 * SECOND,
                List.of(1, 2),
                List.of(List.of(0, 3, 4)),
                false));
        nowMicros += 3 * SECOND;
    }

    /** Server 1 is stopped for 2 s, and serverId refuses a call delayMicros after the start of that fault. */
    private void addDrainRefusal(int serverId, long delayMicros, boolean isSigterm) {
        events.add(new Fault(
                "restart",
                nowMicros,
                nowMicros + SECOND,
                nowMicros + 2 * SECOND,
                nowMicros + 4 * SECOND,
                List.of(1),
                List.of(List.of(0, 2, 3, 4)),
                isSigterm));
        long startMicros = nowMicros + delayMicros;
        String error = formatError("UNAVAILABLE", "this server is stopping").replace('\'', '"');
        events.add(new Exchange(
                READ.withParameter("node", "a"), serverId, startMicros, startMicros + 1000, 503, false, error, true));
        nowMicros += 5 * SECOND;
    }

    private void addListing(String members) {
        addExchange(
                Request.createGet(Request.MEMBERS)
                        .withParameter("node", "a")
                        .withParameter("version", 1)
                        .withListingId(1),
                200,
                "{'componentId':'large','size':3,'members':[" + members + "],'nextCursor':null,'version':1}");
    }

    /** Edges of one version were in flight together, so all of version 1 are sent at time 0. */
    private void addEdge(String source, String target, long version) {
        if (version == 1) {
            nowMicros = 0;
        }
        addExchange(createEdgeWrite(source, target), 200, "{'version':" + version + "}");
        exportLines.add("{'source':'%s','target':'%s','type':'link','version':%d}".formatted(source, target, version));
    }

    private void addBan(boolean isBanned, long version) {
        addExchange(createBanWrite(isBanned), 200, "{'version':" + version + "}");
        exportLines.add("{'node':'a','banned':%b,'version':%d}".formatted(isBanned, version));
    }

    private void addExchange(Request request, int status, String response) {
        events.add(new Exchange(
                request, 0, nowMicros, nowMicros + 1000, status, false, response.replace('\'', '"'), false));
        nowMicros += SECOND;
    }

    private static Request createEdgeWrite(String source, String target) {
        return Request.createPost(Request.EDGES, Map.of("edges", List.of(new Edge(source, target, "link"))));
    }

    private static Request createBanWrite(boolean isBanned) {
        return Request.createPost(Request.BANS, Map.of("nodes", List.of("a"), "banned", isBanned));
    }

    private static Request createBanWrite(boolean isBanned, long basedOnVersion) {
        return Request.createPost(
                Request.BANS, Map.of("nodes", List.of("a"), "banned", isBanned, "basedOnVersion", basedOnVersion));
    }

    private static String formatComponent(String key, String id, int size, String versionFields) {
        return "{'node':'%s','exists':true,'banned':false,'componentId':'%s','size':%d,'bannedCount':0,%s}"
                .formatted(key, id, size, versionFields);
    }

    private static String formatError(String code, String message) {
        return "{'error':{'code':'%s','message':'%s'}}".formatted(code, message);
    }
}
