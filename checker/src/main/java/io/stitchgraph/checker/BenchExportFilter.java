package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.concurrent.Flow;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Removes from one export the lines that {@code stitchgraph bench} wrote, and subtracts its edges from the last line's
 * edgeCount. Its keys are disjoint from the checker's and share no component with them, so what remains is the export of
 * the checker's own graph, and every rule applies to it unchanged.
 */
final class BenchExportFilter implements Flow.Subscriber<String> {
    private static final Pattern BENCH_LINE =
            Pattern.compile("\\{\"(source|node)\": ?\"(?:account|card|device|address):[0-9a-f]{16,}\"");

    private final StringBuilder text = new StringBuilder();
    private long removedEdgeCount;

    static BodyHandler<String> createBodyHandler() {
        return BodyHandlers.fromLineSubscriber(new BenchExportFilter(), BenchExportFilter::getText, null);
    }

    String getText() {
        return text.toString();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(String rawLine) {
        // A server sends spaces while its scan finds nothing.
        String line = rawLine.stripLeading();
        Matcher matcher = BENCH_LINE.matcher(line);
        if (matcher.lookingAt()) {
            removedEdgeCount += matcher.group(1).equals("source") ? 1 : 0;
        } else if (line.startsWith("{\"end\"") && Json.parseTree(line) instanceof ObjectNode lastLine) {
            lastLine.put("edgeCount", lastLine.required("edgeCount").asLong() - removedEdgeCount);
            text.append(lastLine).append('\n');
        } else {
            text.append(line).append('\n');
        }
    }

    /** The HTTP client also fails the response's future. */
    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onComplete() {}
}
