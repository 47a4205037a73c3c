package io.stitchgraph.example;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.AsyncStitchgraph;
import io.stitchgraph.client.Component;
import io.stitchgraph.client.ComponentsResult;
import io.stitchgraph.client.Edge;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.StringReader;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CheckoutServiceTest {
    private final List<Object> firstArguments = new ArrayList<>();
    private final ByteArrayOutputStream output = new ByteArrayOutputStream();

    @Test
    void decidesFromTheComponentAndReportsFailuresAsUnchecked() throws Exception {
        checkPayments("1 honest c d\n2 fraudulent c d\n3 unavailable c d\n");
        assertThat(output.toString(UTF_8).lines()).containsExactlyInAnyOrder("1 APPROVE", "2 DECLINE", "3 UNCHECKED");
        assertThat(firstArguments)
                .startsWith(
                        Duration.ofMillis(50),
                        List.of(
                                new Edge("user:honest", "card:c", "paid_with"),
                                new Edge("user:honest", "device:d", "used")));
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

    private static CompletableFuture<ComponentsResult> createResult(String user) {
        if (user.equals("user:unavailable")) {
            return CompletableFuture.failedFuture(new IOException("no server answers"));
        }
        var component = new Component(user, true, false, "id", 3, user.equals("user:fraudulent") ? 1 : 0);
        return CompletableFuture.completedFuture(new ComponentsResult(List.of(component), 1, 0));
    }
}
