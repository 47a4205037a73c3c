package io.stitchgraph.example;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.AsyncStitchgraph;
import io.stitchgraph.client.CheckResult;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ErrorCode;
import io.stitchgraph.client.GraphPath;
import io.stitchgraph.client.NearestBan;
import io.stitchgraph.client.VersionedEdge;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.StringReader;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CheckoutServiceTest {
    private final List<Object> firstArguments = new ArrayList<>();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    @Test
    void decidesFromTheDistanceAndReportsFailuresAsUnchecked() throws Exception {
        checkPayments("1 honest c d\n2 fraudulent c d\n3 unavailable c d\n4 distant c d\n5 unsearched c d\n");
        assertThat(output.toString(UTF_8).lines())
                .containsExactlyInAnyOrder("1 APPROVE", "2 DECLINE", "3 UNCHECKED", "4 REVIEW", "5 UNCHECKED");
        assertThat(firstArguments)
                .startsWith(
                        Duration.ofMillis(50),
                        List.of(
                                new Edge("user:honest", "card:c", "paid_with"),
                                new Edge("user:honest", "device:d", "used")));
    }

    @Test
    void doesNotApproveUserWhoseEdgesWereAllSkipped() throws Exception {
        checkPayments("1 skipped c d\n");
        assertThat(output.toString(UTF_8).lines()).containsExactly("1 UNCHECKED");
    }

    @Test
    void finishesEarlierPaymentsBeforeItRejectsMalformedLine() {
        assertThatThrownBy(() -> checkPayments("1 honest c d\n2 honest\n")).hasMessageContaining("has 2 fields");
        assertThat(output.toString(UTF_8).lines()).containsExactly("1 APPROVE");
    }

    @Test
    void skipsBlankLineAndStoresNothingForInvalidUtf8() throws Exception {
        byte[] input = "\n1 honest c\u00FF d\n \n2 honest c d\n".getBytes(ISO_8859_1);
        checkPayments(new String(input, UTF_8));
        assertThat(output.toString(UTF_8).lines()).containsExactlyInAnyOrder("1 UNCHECKED", "2 APPROVE");
        assertThat(firstArguments).as("the timeout and one write").hasSize(2);
    }

    private void checkPayments(String lines) throws IOException, InterruptedException {
        var graph = (AsyncStitchgraph) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {AsyncStitchgraph.class}, (proxy, method, arguments) -> {
                    firstArguments.add(arguments[0]);
                    return method.getName().equals("withTimeout")
                            ? proxy
                            : createResult((String) ((List<?>) arguments[1]).get(0));
                });
        CheckoutMain.checkPayments(
                new CheckoutService(graph),
                new BufferedReader(new StringReader(lines)),
                new PrintStream(output, true, UTF_8));
    }

    private static CompletableFuture<CheckResult> createResult(String user) {
        if (user.equals("user:unavailable")) {
            return CompletableFuture.failedFuture(new IOException("no server answers"));
        }
        List<String> nodes =
                Collections.nCopies(user.equals("user:fraudulent") ? 3 : user.equals("user:distant") ? 4 : 0, user);
        var edges = nodes.stream()
                .skip(1)
                .map(node -> new VersionedEdge(node, node, "used", 1))
                .toList();
        NearestBan nearestBan = user.equals("user:unsearched")
                ? new NearestBan.Failure(ErrorCode.LIMIT_EXCEEDED, "too many nodes")
                : new NearestBan.Answer(new GraphPath(nodes, edges, 1), 1, 0);
        Component component = user.equals("user:skipped")
                ? new Component(user, false, false, null, 0, 0)
                : new Component(user, true, false, "id", 1_000_000, 500);
        return CompletableFuture.completedFuture(
                new CheckResult(List.of(component), List.of(nearestBan), 1, List.of()));
    }
}
