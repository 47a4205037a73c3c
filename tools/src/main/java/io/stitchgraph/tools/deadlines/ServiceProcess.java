package io.stitchgraph.tools.deadlines;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.example.CheckoutMain;
import io.stitchgraph.example.Decision;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The example checkout service in a JVM of its own with default options, and the open-loop load on it. */
final class ServiceProcess implements AutoCloseable {
    static final Path OWN_JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

    final PaymentLog log = new PaymentLog();

    private final Process process;
    private final int firstIndex;
    private final FutureTask<?> sender;
    private final FutureTask<?> receiver;
    private volatile boolean isStopping;

    /** Returns once the service has warmed up and the load has begun, with the payment of {@link Traffic} at firstIndex. */
    ServiceProcess(Path java, TlsCluster cluster, int rate, int firstIndex) throws IOException {
        this.firstIndex = firstIndex;
        List<String> command = new ArrayList<>(List.of(
                java.toString(),
                "-cp",
                System.getProperty("java.class.path"),
                CheckoutMain.class.getName(),
                cluster.getCaFile().toString(),
                cluster.getTokenFile("write").toString()));
        cluster.getUrls().forEach(url -> command.add(url.toString()));
        Path logFile = cluster.getCaFile().resolveSibling("service.log");
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        BufferedReader output = process.inputReader(UTF_8);
        if (!CheckoutMain.READY_LINE.equals(output.readLine())) {
            process.destroyForcibly();
            throw new IOException("the checkout service did not start; see " + logFile);
        }
        sender = new FutureTask<>(() -> sendPayments(rate));
        receiver = new FutureTask<>(() -> receiveDecisions(output));
        Thread.ofPlatform().daemon().start(receiver);
        Thread.ofPlatform().daemon().start(sender);
    }

    /** Ends the load and waits for the last decisions. Throws if the service has failed or a decision was wrong. */
    void finishLoad() throws InterruptedException, ExecutionException {
        isStopping = true;
        receiver.get();
        sender.get();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    /** Returns the number of payments. */
    private int sendPayments(int rate) throws IOException {
        long startNanos = System.nanoTime();
        int position = 0;
        try (Writer input = process.outputWriter(UTF_8)) {
            while (!isStopping) {
                long scheduledNanos = startNanos + TimeUnit.SECONDS.toNanos(position) / rate;
                if (System.nanoTime() - scheduledNanos < 0) {
                    input.flush();
                    LockSupport.parkNanos(scheduledNanos - System.nanoTime());
                } else {
                    log.addPayment(scheduledNanos);
                    input.write(Traffic.formatPayment(firstIndex + position++));
                }
            }
        }
        return position;
    }

    /** Returns the number of decisions. */
    private int receiveDecisions(BufferedReader output) throws IOException {
        int decisionCount = 0;
        try (output) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                int separatorIndex = line.indexOf(' ');
                int index = Integer.parseInt(line, 0, separatorIndex, 10);
                Decision decision = Decision.valueOf(line.substring(separatorIndex + 1));
                if (decision != Decision.UNCHECKED && decision != Traffic.getExpectedDecision(index)) {
                    process.destroyForcibly();
                    throw new IOException("payment %d has decision=%s, expected %s"
                            .formatted(index, decision, Traffic.getExpectedDecision(index)));
                }
                log.recordDecision(index - firstIndex, decision, System.nanoTime());
                decisionCount++;
            }
        }
        return decisionCount;
    }
}
