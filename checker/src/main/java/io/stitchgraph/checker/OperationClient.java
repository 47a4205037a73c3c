package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import io.stitchgraph.checker.Request.Purpose;
import io.stitchgraph.oracle.Edge;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs bulk loads and audits to their end, with each request on a random server. Thread-safe. */
final class OperationClient {
    private static final int BATCHES_PER_PART = 2;
    private static final int MAX_READ_KEY_COUNT = 1000;

    private final RecordingClient client;
    private final RequestGenerator generator;
    private final AtomicInteger operationCount = new AtomicInteger();
    private final AtomicReference<@Nullable String> doneLoadId = new AtomicReference<>();

    OperationClient(RecordingClient client, RequestGenerator generator) {
        this.client = client;
        this.generator = generator;
    }

    /**
     * Loads keys that other clients are writing, and reads them around the load's version.
     *
     * @param isCancelled whether to cancel the load instead of finishing its last part
     */
    void runLoad(RandomGenerator random, boolean isCancelled) throws InterruptedException {
        String name = "load-" + operationCount.incrementAndGet();
        int partCount = random.nextInt(1, 3);
        List<String> keys = new ArrayList<>();
        String operationId = "";
        for (int part = 1; part <= partCount; part++) {
            Exchange start = sendUntilVerdict(
                    random,
                    Request.createPost(Request.LOADS, Map.of("name", name, "part", part, "partCount", partCount)));
            if (!start.succeeded()) {
                break;
            }
            operationId = start.parseResponse().required("operationId").asText();
            int edgeCount = 0;
            List<JsonNode> receipts = new ArrayList<>();
            for (int batch = 0; batch < BATCHES_PER_PART; batch++) {
                List<Edge> edges = new ArrayList<>(generator.createLoadEdges(random, name));
                edges.addAll(generator.getBanPaths().takeLoadEdges());
                edges.forEach(edge -> keys.addAll(List.of(edge.source(), edge.target())));
                edgeCount += edges.size();
                Exchange upload = sendUntilVerdict(
                        random,
                        Request.createPost(Request.LOAD_EDGES, Map.of("edges", edges))
                                .withParameter("operationId", operationId));
                if (upload.succeeded()) {
                    upload.parseResponse().required("receipts").forEach(receipts::add);
                }
            }
            sendUntilVerdict(
                    random,
                    isCancelled && part == partCount
                            ? Request.createPost(Request.CANCEL_OPERATION, Map.of("operationId", operationId))
                            : Request.createPost(
                                    Request.FINISH_LOAD_PART,
                                    Map.of(
                                            "operationId",
                                            operationId,
                                            "part",
                                            part,
                                            "edgeCount",
                                            edgeCount,
                                            "receipts",
                                            receipts)));
        }
        if (!operationId.isEmpty()) {
            JsonNode status = waitForEnd(random, operationId, Purpose.OPERATION);
            if (status.hasNonNull("version")) {
                doneLoadId.set(operationId);
            }
            readKeysAround(random, keys, status);
        }
    }

    /** Returns the id of the last load that is done, but only once. */
    @Nullable
    String takeDoneLoadId() {
        return doneLoadId.getAndSet(null);
    }

    void runAudit(RandomGenerator random) throws InterruptedException {
        Request request =
                Request.createPost(Request.AUDITS, Map.of("requestId", "audit-" + operationCount.incrementAndGet()));
        Exchange start = sendUntilVerdict(
                random,
                random.nextBoolean() ? request : request.withParameter("version", generator.chooseVersion(random)));
        if (start.succeeded()) {
            waitForEnd(
                    random,
                    start.parseResponse().required("operationId").asText(),
                    client.isBesideBench() ? Purpose.SHARED_AUDIT : Purpose.OPERATION);
        }
    }

    /** The ids just before the operation's version make the survivor rule checkable. */
    void readKeysAround(RandomGenerator random, List<String> keys, JsonNode status) throws InterruptedException {
        Request read = Request.createPost(
                Request.COMPONENTS,
                Map.of(
                        "nodes",
                        Stream.generate(() -> keys.get(random.nextInt(keys.size())))
                                .limit(MAX_READ_KEY_COUNT)
                                .toList()));
        client.sendRequest(client.chooseServerId(random), read);
        if (status.hasNonNull("version")) {
            long version = Json.getLong(status, "version");
            generator.addVersion(version);
            for (long pinnedVersion : List.of(version - 1, version)) {
                client.sendRequest(client.chooseServerId(random), read.withParameter("version", pinnedVersion));
            }
        }
    }

    /** A majority may be missing for a while, but an operation that does not end at all is a stall. */
    JsonNode waitForEnd(RandomGenerator random, String operationId, Purpose purpose) throws InterruptedException {
        Request request = Request.createGet(Request.OPERATION + operationId).withPurpose(purpose);
        return Recorder.sendUntil(
                        client,
                        () -> client.chooseServerId(random),
                        request,
                        Recorder.OPERATION_TIMEOUT,
                        exchange -> exchange.succeeded()
                                && !exchange.parseResponse()
                                        .path("state")
                                        .asText()
                                        .equals("running"))
                .parseResponse();
    }

    /** Each of these requests is idempotent. A 400 is the answer of an operation that has failed, and a 410 that of one whose version a retention has deleted. */
    Exchange sendUntilVerdict(RandomGenerator random, Request request) throws InterruptedException {
        return Recorder.sendUntil(
                client,
                () -> client.chooseServerId(random),
                request.withPurpose(Purpose.OPERATION),
                Recorder.OPERATION_TIMEOUT,
                exchange -> exchange.succeeded() || exchange.status() == 400 || exchange.status() == 410);
    }
}
