package io.stitchgraph.example;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.StitchgraphClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.StringReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Runs the {@link CheckoutService} like a queue consumer. It prints "ready", then reads lines of "PAYMENT USER CARD
 * DEVICE" from standard input and prints "PAYMENT DECISION" for each, in the order of completion.
 */
public final class CheckoutMain {
    public static final String READY_LINE = "ready";

    private static final int MAX_PENDING_PAYMENTS = 10_000;
    private static final int WARM_UP_PAYMENT_COUNT = 100;

    private CheckoutMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length < 3) {
            System.err.println("Usage: CheckoutMain CA_FILE TOKEN_FILE URL...");
            System.exit(2);
        }
        List<URI> urls = Arrays.stream(arguments).skip(2).map(URI::create).toList();
        ClientOptions options = new ClientOptions(urls)
                .setCaFile(Path.of(arguments[0]))
                .setToken(Files.readString(Path.of(arguments[1])).strip());
        // One client serves the whole process.
        try (var client = new StitchgraphClient(options)) {
            var service = new CheckoutService(client.async());
            // TLS handshakes and class loading take longer than the timeout, so they precede the first payment.
            client.warmUp();
            // The same holds for this service's own code. One synthetic payment is repeated, so it adds three nodes.
            checkPayments(
                    service,
                    new BufferedReader(new StringReader("0 warm-up warm-up warm-up\n".repeat(WARM_UP_PAYMENT_COUNT))),
                    new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
            System.out.println(READY_LINE);
            checkPayments(service, new BufferedReader(new InputStreamReader(System.in, UTF_8)), System.out);
        }
    }

    /** Returns when input has ended and every payment has its line in output. */
    static void checkPayments(CheckoutService service, BufferedReader input, PrintStream output)
            throws IOException, InterruptedException {
        var permits = new Semaphore(MAX_PENDING_PAYMENTS);
        // Printing can block, which the client's I/O threads must never do.
        ExecutorService printer = Executors.newSingleThreadExecutor();
        try {
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                if (line.isBlank()) {
                    continue;
                }
                Payment payment = Payment.parseLine(line);
                permits.acquire();
                // The decoder replaces invalid UTF-8 with U+FFFD, which would join the owners of different ids.
                CompletableFuture<Decision> result = line.contains("\uFFFD")
                        ? CompletableFuture.completedFuture(Decision.UNCHECKED)
                        : service.checkPayment(payment);
                result.thenAcceptAsync(decision -> output.println(payment.paymentId() + " " + decision), printer)
                        .whenComplete((value, failure) -> permits.release());
            }
        } finally {
            permits.acquire(MAX_PENDING_PAYMENTS);
            printer.shutdown();
        }
    }
}
