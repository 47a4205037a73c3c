package io.stitchgraph.checker;

import com.fasterxml.jackson.databind.JsonNode;
import io.stitchgraph.checker.Event.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The concurrent clients, each a closed loop on a virtual thread. Every server has its own clients, so one that hangs
 * does not reduce the load on the others. A pause never depends on a response time. Further clients use only the shards
 * that the current fault affects, which are a small share of a large cluster.
 */
final class Workload implements AutoCloseable {
    /**
     * @param thinkMillis a client's mean delay between requests
     * @param bulkEdgeCount the edges in each of about four bulk writes a second
     * @param contendingClientsPerServer the further clients that send the requests of {@link ContentionGenerator}
     * @param delayFactor multiplies the delays of each server's own clients
     */
    record Intensity(
            int clientsPerServer, int thinkMillis, int bulkEdgeCount, int contendingClientsPerServer, int delayFactor) {
        static final Intensity FULL = new Intensity(4, 15, 1500, 0, 1);
        static final Intensity SHORT = new Intensity(2, 100, 100, 0, 1);
    }

    private interface Step {
        void run(RandomGenerator random) throws InterruptedException;
    }

    private static final int MAX_PAGE_ATTEMPTS = 8;
    private static final int MAX_BURST_ATTEMPTS = 4;
    private static final int GIANT_GROWTH_NODE_COUNT = 40;
    private static final int MAX_SMALL_LISTING_SIZE = 1000;
    private static final int BAN_PATH_TIMEOUT_MILLIS = 1000;
    private static final int RETRY_DELAY_MILLIS = 50;

    private final RecordingClient client;
    private final RequestGenerator generator;
    private final BanVersioner banVersioner;
    private final ContentionGenerator contention;
    private final SearchGenerator searches;
    private final OperationClient operations;
    private final RemovalClient removals;
    private final Probes probes;
    private final Intensity intensity;
    private final SplittableRandom seedSource;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Set<Integer> loadedServerIds = ConcurrentHashMap.newKeySet();
    private final AtomicLong listingCount = new AtomicLong();
    private final AtomicReferenceArray<Request> pinnedReads = new AtomicReferenceArray<>(512);
    private volatile List<Integer> focusShardIds;
    private volatile boolean isStopping;
    private volatile @Nullable RuntimeException clientFailure;

    Workload(
            RecordingClient client,
            RequestGenerator generator,
            OperationClient operations,
            RemovalClient removals,
            Probes probes,
            Intensity intensity,
            long seed) {
        this.client = client;
        this.generator = generator;
        contention = new ContentionGenerator(generator);
        searches = new SearchGenerator(generator);
        banVersioner = new BanVersioner(generator);
        this.operations = operations;
        this.removals = removals;
        this.probes = probes;
        this.intensity = intensity;
        focusShardIds = probes.listShardIds();
        seedSource = new SplittableRandom(seed);
    }

    void startClients() {
        startLoop(
                200,
                _ -> client.getServerIds().stream().filter(loadedServerIds::add).forEach(this::startServerClients));
        startLoop(200, random -> sendToAnyServer(random, generator.createBulkWrite(random, intensity.bulkEdgeCount())));
        startLoop(200, random -> sendToAnyServer(random, generator.createGiantWrite(random, GIANT_GROWTH_NODE_COUNT)));
        startLoop(
                intensity.thinkMillis() * 4,
                random -> readListing(random, generator.createListing(random, false), false));
        startLoop(8000, random -> readListing(random, generator.createListing(random, true), true));
        startLoop(8000, random -> sendToAnyServer(random, generator.createExport(random, client.getShardCount())));
        startBanPathClients(intensity.thinkMillis() / 3);
        startLoop(2000, random -> operations.runLoad(random, random.nextInt(6) == 0));
        startLoop(10_000, operations::runAudit);
        startLoop(10_000, removals::runNextOperation);
        for (int index = 0; index < 2 * intensity.clientsPerServer(); index++) {
            startLoop(intensity.thinkMillis(), this::sendFocusedRequest);
        }
        if (intensity.contendingClientsPerServer() > 0) {
            startLoop(20_000, this::sendBurst);
            startLoop(10, random -> readListing(random, contention.createListing(random, false), false));
            startLoop(8000, random -> readListing(random, contention.createListing(random, true), true));
        }
    }

    void startBanPathClients(int thinkMillis) {
        for (int index = 0; index < intensity.clientsPerServer(); index++) {
            startLoop(thinkMillis, this::sendBanPathRequests);
        }
    }

    /** Directs the focused clients to shardIds, or to all shards if it is empty. */
    void setFocus(List<Integer> shardIds) {
        focusShardIds = shardIds.isEmpty() ? probes.listShardIds() : shardIds;
    }

    /** Stops the clients. Requests in flight are recorded with an unknown outcome. */
    @Override
    public void close() {
        synchronized (this) {
            isStopping = true;
        }
        threads.shutdownNow();
        threads.close();
        RuntimeException failure = clientFailure;
        if (failure != null) {
            throw new IllegalStateException("a client failed", failure);
        }
    }

    private void startServerClients(int serverId) {
        int thinkMillis = intensity.thinkMillis();
        for (int index = 0; index < intensity.clientsPerServer(); index++) {
            startServerLoop(serverId, thinkMillis, random -> sendMixedRequest(random, serverId));
        }
        for (int index = 0; index < intensity.contendingClientsPerServer(); index++) {
            startServerLoop(serverId, 0, random -> sendContendingRequest(random, serverId));
        }
        startServerLoop(serverId, thinkMillis, random -> sendSearch(random, serverId));
        startServerLoop(serverId, 500, _ -> client.fetchStatus(serverId));
        for (boolean isWrite : new boolean[] {false, true}) {
            if (serverId % intensity.delayFactor() == 0) {
                startServerLoop(serverId, thinkMillis, _ -> sendRequest(serverId, probes.createGapProbe(isWrite)));
            }
            startServerLoop(
                    serverId,
                    thinkMillis * 2,
                    random -> sendRequest(
                            serverId, probes.createShardProbe(random.nextInt(client.getShardCount()), isWrite)));
        }
    }

    private void sendFocusedRequest(RandomGenerator random) throws InterruptedException {
        List<Integer> shardIds = focusShardIds;
        String key = probes.chooseLoadKey(random, shardIds.get(random.nextInt(shardIds.size())));
        sendToAnyServer(random, addTimeout(random, generator.createFocusedRequest(random, key)));
    }

    private void sendMixedRequest(RandomGenerator random, int serverId) throws InterruptedException {
        int draw = random.nextInt(100);
        if (draw < 35) {
            Request request = generator.createEdgeWrite(random);
            Exchange write = sendRequest(serverId, addTimeout(random, request));
            if (write.succeeded() && random.nextInt(3) == 0) {
                // The ids just before the write make the survivor rule checkable.
                Request read = Request.createPost(Request.COMPONENTS, Map.of("nodes", request.listKeys()))
                        .withParameter("version", Math.max(0, write.parseVersion() - 1));
                pinnedReads.set(random.nextInt(pinnedReads.length()), read);
                sendRequest(serverId, read);
            }
        } else if (draw < 47) {
            sendRequest(
                    serverId, addTimeout(random, banVersioner.chooseRequest(random, generator.createBanWrite(random))));
        } else if (draw < 49) {
            sendRequest(serverId, generator.createInvalidRequest(random));
        } else {
            Request repeatedRead = draw < 57 ? pinnedReads.get(random.nextInt(pinnedReads.length())) : null;
            sendRequest(
                    serverId,
                    addTimeout(random, repeatedRead != null ? repeatedRead : generator.createPointRead(random)));
        }
    }

    private void sendBanPathRequests(RandomGenerator random) throws InterruptedException {
        for (Request request : searches.createBanPathRequests(random)) {
            sendToAnyServer(random, request.withParameter("timeoutMillis", BAN_PATH_TIMEOUT_MILLIS));
        }
    }

    /** Repeats a path at its version on a random server, which must find the same one. */
    private void sendSearch(RandomGenerator random, int serverId) throws InterruptedException {
        if (random.nextBoolean()) {
            sendRequest(serverId, addTimeout(random, searches.createWrite(random)));
            return;
        }
        Request request = searches.createPathSearch(random);
        Exchange search = sendRequest(serverId, addTimeout(random, request));
        if (search.succeeded()) {
            sendToAnyServer(
                    random,
                    new Request(request.path(), Map.of(), request.body(), request.purpose(), 0)
                            .withParameter("version", search.parseVersion()));
        }
    }

    /** Repeats each answer as a pinned read on a random server, which must look every key up at that version. */
    private void sendContendingRequest(RandomGenerator random, int serverId) throws InterruptedException {
        int draw = random.nextInt(100);
        Request request = draw < 50
                ? contention.createEdgeWrite(random)
                : draw < 65
                        ? banVersioner.chooseRequest(random, contention.createBanWrite(random))
                        : contention.createFreshRead(random);
        Exchange exchange = sendRequest(serverId, addTimeout(random, request));
        if (exchange.succeeded()) {
            sendToAnyServer(
                    random,
                    Request.createPost(Request.COMPONENTS, Map.of("nodes", request.listKeys()))
                            .withParameter("version", exchange.parseVersion()));
        } else {
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }

    private void sendBurst(RandomGenerator random) {
        int serverId = client.chooseServerId(random);
        try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Request request : contention.createBurst(random)) {
                senders.execute(() -> runClient(_ -> sendWithRetries(serverId, request), random));
            }
        }
    }

    /** Without retries, too few blocks of a burst are stored to form a heavy component. */
    private void sendWithRetries(int serverId, Request request) throws InterruptedException {
        for (int attempt = 1;
                sendRequest(serverId, request).status() == 429 && attempt < MAX_BURST_ATTEMPTS;
                attempt++) {
            Thread.sleep(Duration.ofSeconds(1));
        }
    }

    /** Requests each page from a random server. Unless isGiant, a large component is abandoned after one page. */
    private void readListing(RandomGenerator random, Request firstRequest, boolean isGiant)
            throws InterruptedException {
        long listingId = listingCount.incrementAndGet();
        Request request = firstRequest;
        for (int failureCount = 0; failureCount < MAX_PAGE_ATTEMPTS; ) {
            Exchange exchange = sendToAnyServer(random, request.withListingId(listingId));
            if (!exchange.succeeded()) {
                if (request.equals(firstRequest)) {
                    return;
                }
                failureCount++;
                continue;
            }
            JsonNode page = exchange.parseResponse();
            if (!page.hasNonNull("nextCursor") || (!isGiant && page.path("size").asInt() > MAX_SMALL_LISTING_SIZE)) {
                return;
            }
            request = Request.createGet(request.path())
                    .withParameter("cursor", page.path("nextCursor").asText())
                    .withParameter("limit", random.nextInt(1, isGiant ? 20_000 : 20));
        }
    }

    /** A very short timeout makes the server abandon a request at an arbitrary step. */
    private static Request addTimeout(RandomGenerator random, Request request) {
        return request.withParameter(
                "timeoutMillis", random.nextInt(6) == 0 ? random.nextInt(1, 12) : random.nextInt(200, 2500));
    }

    private Exchange sendToAnyServer(RandomGenerator random, Request request) throws InterruptedException {
        return sendRequest(client.chooseServerId(random), request);
    }

    private Exchange sendRequest(int serverId, Request request) throws InterruptedException {
        Exchange exchange = client.sendRequest(serverId, request);
        if (exchange.succeeded() && request.modifiesGraph()) {
            generator.addVersion(exchange.parseVersion());
        } else if (exchange.status() == 0) {
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
        return exchange;
    }

    private void startServerLoop(int serverId, int meanDelayMillis, Step step) {
        startLoop(meanDelayMillis * intensity.delayFactor(), random -> {
            if (client.getServerIds().contains(serverId)) {
                step.run(random);
            } else {
                // With meanDelayMillis=0 the loop would only yield, and starve every thread that waits for a timer.
                Thread.sleep(RETRY_DELAY_MILLIS);
            }
        });
    }

    private synchronized void startLoop(int meanDelayMillis, Step step) {
        if (isStopping) {
            return;
        }
        RandomGenerator random = seedSource.split();
        Step loop = _ -> {
            while (!isStopping) {
                step.run(random);
                Thread.sleep(random.nextInt(meanDelayMillis / 2, meanDelayMillis * 3 / 2 + 1));
            }
        };
        threads.execute(() -> runClient(loop, random));
    }

    private void runClient(Step step, RandomGenerator random) {
        try {
            step.run(random);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException e) {
            clientFailure = e;
        }
    }
}
