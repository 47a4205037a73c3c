package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GatewayRequest.FindRepeats;
import io.stitchgraph.protocol.message.GatewayRequest.UnresolvedAppend;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.protocol.message.StreamMessage;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The calls between servers that a payment causes in a cluster with relays. The gateway leads shard 0. */
final class PaymentMessagesTest {
    private static final int SERVER_COUNT = 12;
    private static final long TIMEOUT_MILLIS = 5000;
    /** An idle edge store writes its edges to run files, and only there are repeats found. */
    private static final Duration FLUSH_DELAY = Duration.ofSeconds(21);

    private record Sent(int senderId, int receiverId, Message message) {
        boolean isCall(Class<?> operationClass) {
            return message instanceof CallRequest request && operationClass.isInstance(request.groupRequest());
        }
    }

    private final ScriptedCluster script = new ScriptedCluster(1, SERVER_COUNT, SERVER_COUNT, 4, 256);
    private final int gatewayId = script.getLeaderId(0);
    private final int remoteShardId = findShardOutside(List.of(gatewayId));
    private final int remoteLeaderId = script.getLeaderId(remoteShardId);
    private final String localAccount = script.findKey("account", 0);
    private final String localCard = script.findKey("card", 0);
    private final String remoteAccount = script.findKey("account", remoteShardId);
    private final String thirdAccount = script.findKey("account", findShardOutside(List.of(gatewayId, remoteLeaderId)));
    private final TextEdge localEdge = new TextEdge(localAccount, localCard, "link");
    private final TextEdge remoteEdge = new TextEdge(remoteAccount, localCard, "link");
    private final List<Sent> sentMessages = new ArrayList<>();
    private Predicate<Sent> isDropped = _ -> false;

    PaymentMessagesTest() {
        script.cluster.getNetwork().setFilter((senderId, receiverId, frame) -> {
            var reader = new ByteReader(frame);
            reader.readByte(); // The wire version.
            boolean isDelivered = true;
            while (reader.hasRemaining()) {
                var sent = new Sent(senderId, receiverId, MessageCodec.decode(reader, Message.class));
                sentMessages.add(sent);
                isDelivered &= !isDropped.test(sent);
            }
            return isDelivered;
        });
    }

    @AfterEach
    void auditHistory() {
        isDropped = _ -> false;
        script.recoverAndAudit();
    }

    @Test
    void leavesARemoteSourceToTheLeaderOfItsShard() {
        assertThat(writePayment(localCard, localEdge, remoteEdge).size()).isEqualTo(3);

        assertThat(listCallerIds(UnresolvedAppend.class)).containsExactly(gatewayId);
        assertThat(listCallerIds(GroupRequest.Lookup.class)).isEmpty();
    }

    @Test
    void leaderReadsTheSummaryThatTheGatewayDidNotSend() {
        createComponentOfRemoteAccount();

        assertThat(writePayment(localCard, localEdge, remoteEdge).size()).isEqualTo(5);

        assertThat(listCallerIds(GroupRequest.Lookup.class)).contains(remoteLeaderId);
        assertThat(listCallerIds(GroupRequest.Append.class)).isEmpty();
    }

    @Test
    void gatewayResolvesTheSourceIfTheLeaderCannot() {
        createComponentOfRemoteAccount();
        isDropped = sent -> sent.senderId() == remoteLeaderId && sent.isCall(GroupRequest.Lookup.class);

        assertThat(writePayment(localCard, localEdge, remoteEdge).size()).isEqualTo(5);

        assertThat(listCallerIds(GroupRequest.Append.class)).contains(gatewayId);
    }

    @Test
    void sendsEdgesOnceToASlowLeader() {
        script.getFollowerIds(remoteShardId)
                .forEach(id -> script.cluster.getNetwork().setLinkDelay(id, remoteLeaderId, Duration.ofMillis(250)));

        assertThat(writePayment(localCard, localEdge, remoteEdge).size()).isEqualTo(3);

        assertThat(sentMessages)
                .filteredOn(sent -> sent.isCall(UnresolvedAppend.class))
                .hasSize(1);
        assertThat(listCallerIds(GroupRequest.Append.class)).as("probes").contains(gatewayId);
    }

    @Test
    void sendsLostEdgesAgainAfterAProbe() {
        isDropped = sent -> sent.isCall(UnresolvedAppend.class)
                && listCallerIds(GroupRequest.Append.class).isEmpty();

        assertThat(writePayment(localCard, localEdge, remoteEdge).size()).isEqualTo(3);

        assertThat(sentMessages)
                .filteredOn(sent -> sent.isCall(UnresolvedAppend.class))
                .hasSize(2);
    }

    @Test
    void servesARepeatWithARemoteSourceAsARead() {
        writePayment(localCard, localEdge, remoteEdge);
        script.runFor(FLUSH_DELAY);
        long versionCount = script.getCounter("root_versions");

        assertThat(writePayment(localCard, localEdge, remoteEdge).size()).isEqualTo(3);

        assertThat(listCallerIds(FindRepeats.class)).contains(gatewayId);
        assertThat(script.getCounter("root_versions")).isEqualTo(versionCount);
    }

    @Test
    void writesANewRemoteEdgeBesideALocalRepeat() {
        writePayment(localCard, localEdge);
        script.runFor(FLUSH_DELAY);

        assertThat(writePayment(localCard, localEdge, remoteEdge).size()).isEqualTo(3);

        assertThat(script.getCounter("repeated_edges")).isEqualTo(1);
    }

    @Test
    void asksNoOtherShardForRepeatsIfALocalEdgeIsNew() {
        writePayment(localCard, localEdge, remoteEdge);
        script.runFor(FLUSH_DELAY);

        writePayment(localCard, localEdge, remoteEdge, new TextEdge(localAccount, localCard, "paid_with"));

        assertThat(listCallerIds(FindRepeats.class)).isEmpty();
    }

    @Test
    void writesARemoteEdgeThatIsNewerThanTheConfirmedVersion() {
        writePayment(localCard, localEdge);
        script.runFor(FLUSH_DELAY);
        isDropped = sent -> sent.isCall(FindRepeats.class);
        Call<Components> payment = sendPayment(localCard, localEdge, remoteEdge);
        script.runFor(Duration.ofMillis(50));
        Predicate<Sent> isUpdateForGateway =
                sent -> sent.receiverId() == gatewayId && sent.message() instanceof StreamMessage.VersionUpdate;
        isDropped = isDropped.or(isUpdateForGateway);

        // These entries cause a checkpoint, which writes the edge to a run file.
        script.writeEdge(remoteLeaderId, remoteAccount, localCard);
        for (int index = 0; index < 30; index++) {
            script.sendEdge(remoteLeaderId, script.findKey("filler", remoteShardId), "x".repeat(200) + index);
            script.runFor(Duration.ofMillis(20));
        }
        isDropped = isUpdateForGateway;

        assertThat(script.client
                        .waitForCall(payment)
                        .getResult()
                        .nodes()
                        .getFirst()
                        .size())
                .isEqualTo(3);
    }

    @Test
    void looksUpTheCheckKeyOfARepeatOnlyIfItsComponentHasABan() {
        var edge = new TextEdge(localAccount, remoteAccount, "link");
        writePayment(localCard, localEdge);
        writePayment(localCard, edge);
        script.runFor(FLUSH_DELAY);

        assertThat(writePayment(remoteAccount, edge).size()).isEqualTo(3);
        assertThat(listCallerIds(GroupRequest.Lookup.class)).isEmpty();

        writeBan(localAccount);
        assertThat(writePayment(remoteAccount, edge).banned()).isFalse();
        writeBan(remoteAccount);
        assertThat(writePayment(remoteAccount, edge).banned()).isTrue();
        assertThat(script.getCounter("repeated_edges")).isEqualTo(3);
    }

    @Test
    void searchesForNoRepeatAtAHighRateOfPayments() {
        writePayment(localCard, localEdge);
        script.runFor(FLUSH_DELAY);

        for (int index = 0; index < 600; index++) {
            sendPayment(localCard, new TextEdge(localAccount, localCard, "type" + index));
        }
        writePayment(localCard, localEdge);
        assertThat(script.getCounter("repeated_edges")).isZero();

        script.runFor(Duration.ofMillis(100));
        writePayment(localCard, localEdge);
        assertThat(script.getCounter("repeated_edges")).isEqualTo(1);
    }

    /** The component has three nodes, and its home shard is neither on the gateway nor on the remote leader. */
    private void createComponentOfRemoteAccount() {
        script.writeEdge(gatewayId, thirdAccount, script.findKey("card", script.cluster.getShardId(thirdAccount)));
        script.writeEdge(gatewayId, thirdAccount, remoteAccount);
        script.runFor(Duration.ofMillis(100));
    }

    private void writeBan(String key) {
        script.client.retryCall(() -> script.client.writeBans(gatewayId, List.of(key), true, TIMEOUT_MILLIS));
    }

    private Call<Components> sendPayment(String checkKey, TextEdge... edges) {
        return script.client.writeEdges(gatewayId, List.of(edges), List.of(checkKey), TIMEOUT_MILLIS);
    }

    /** Forgets the earlier messages, and returns the state of checkKey. */
    private Components.NodeState writePayment(String checkKey, TextEdge... edges) {
        sentMessages.clear();
        return script.client
                .waitForCall(sendPayment(checkKey, edges))
                .getResult()
                .nodes()
                .getFirst();
    }

    private List<Integer> listCallerIds(Class<?> operationClass) {
        return sentMessages.stream()
                .filter(sent -> sent.isCall(operationClass))
                .map(Sent::senderId)
                .toList();
    }

    private int findShardOutside(List<Integer> serverIds) {
        return IntStream.range(0, SERVER_COUNT)
                .filter(shardId -> script.getReplicaIds(shardId).stream().noneMatch(serverIds::contains))
                .findFirst()
                .orElseThrow();
    }
}
