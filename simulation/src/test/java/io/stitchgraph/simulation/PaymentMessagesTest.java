package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageCodec;
import io.stitchgraph.simulation.History.TextEdge;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The calls between servers that a payment causes in a cluster with relays. The gateway hosts no shard. */
final class PaymentMessagesTest {
    private static final int SERVER_COUNT = 12;
    private static final long TIMEOUT_MILLIS = 5000;

    private record Sent(int senderId, int receiverId, Message message) {
        boolean isCall(Class<?> operationClass) {
            return message instanceof CallRequest request && operationClass.isInstance(request.groupRequest());
        }
    }

    private final ScriptedCluster script = new ScriptedCluster(1, SERVER_COUNT, 2, 4, 256);
    private final int gatewayId = script.findServerOutside(0);
    private final int leaderId = script.getLeaderId(0);
    private final String firstAccount = script.findKey("account", 0);
    private final String card = script.findKey("card", 0);
    private final String secondAccount = script.findKey("account", 1);
    private final TextEdge firstEdge = new TextEdge(firstAccount, card, "link");
    private final TextEdge secondEdge = new TextEdge(secondAccount, card, "link");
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
    void sendsEdgesOnceToASlowLeader() {
        script.getFollowerIds(0)
                .forEach(id -> script.cluster.getNetwork().setLinkDelay(id, leaderId, Duration.ofMillis(250)));

        assertThat(writePayment(card, firstEdge, secondEdge).size()).isEqualTo(3);

        assertThat(sentMessages)
                .filteredOn(sent -> sent.isCall(GroupRequest.Append.class))
                .hasSize(1);
        assertThat(listCallerIds(GroupRequest.Probe.class)).as("probes").contains(gatewayId);
    }

    @Test
    void sendsLostEdgesAgainAfterAProbe() {
        isDropped = sent -> sent.isCall(GroupRequest.Append.class)
                && listCallerIds(GroupRequest.Probe.class).isEmpty();

        assertThat(writePayment(card, firstEdge, secondEdge).size()).isEqualTo(3);

        assertThat(sentMessages)
                .filteredOn(sent -> sent.isCall(GroupRequest.Append.class))
                .hasSize(2);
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
}
