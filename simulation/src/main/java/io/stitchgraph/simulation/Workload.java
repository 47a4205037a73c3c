package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.Draws.drawChance;
import static io.stitchgraph.simulation.Draws.drawElement;
import static io.stitchgraph.simulation.Draws.drawLogUniform;
import static io.stitchgraph.simulation.Draws.drawWeighted;

import io.stitchgraph.oracle.ListingKind;
import io.stitchgraph.oracle.Search;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.simulation.History.TextEdge;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop random requests to random servers, in bursts so that they race. Most edges join recent keys, which keeps
 * many small components merging; a few join old ones, which grows a giant. The mix differs between seeds.
 * In half of the seeds, writes and point reads instead go where a routing client sends them, and slow ones are hedged.
 */
final class Workload {
    private static final int MAX_BURST_SIZE = 12;
    private static final int RECENT_KEY_COUNT = 12;
    private static final int MAX_BULK_EDGE_COUNT = 2000;
    private static final int FINAL_LISTING_COUNT = 40;
    private static final List<String> EDGE_TYPES = List.of("link", "paid_with");

    /** With a low storeReadCost an export has many thousands of chunks, and would keep sending calls for over 30 s. */
    private static final int MAX_CHUNKS_AFTER_STOP = 1_000;

    private final List<ChunkedExport> exports = new ArrayList<>();
    private final GraphCluster cluster;
    private final RecordingClient client;
    private final SearchClient searches;
    private final SplittableRandom random;
    private final List<Operation> operations;
    private final List<TextEdge> sentEdges = new ArrayList<>();
    private final double newKeyProbability;
    private final double oldKeyProbability;
    private final double repeatProbability;
    private final int maxBatchSize;
    private final int contendedKeyCount;
    private final ClientRouter router;
    private final boolean isRouting;
    private final List<ListingKind> listingKinds = new ArrayList<>(List.of(ListingKind.values()));
    private @Nullable BanPathWorkload banPaths;
    private int keyCount = RECENT_KEY_COUNT;
    private int bulkKeyCount;
    private boolean isStopped;
    private int banRequestCount;

    Workload(GraphCluster cluster, RecordingClient client, SplittableRandom random) {
        this.cluster = cluster;
        this.client = client;
        searches = new SearchClient(client);
        this.random = random;
        operations = List.of(
                new Operation(random.nextInt(20, 100), this::writeEdges),
                new Operation(random.nextInt(40), this::writeBans),
                new Operation(random.nextInt(5, 30), this::readConnected),
                new Operation(random.nextInt(5, 30), this::readComponents),
                new Operation(random.nextInt(20), this::writeAndSearch),
                new Operation(random.nextInt(15), this::findPath),
                new Operation(random.nextInt(8), this::listComponent),
                new Operation(random.nextInt(2), this::exportGraph));
        newKeyProbability = random.nextDouble(0.2, 0.9);
        oldKeyProbability = random.nextDouble(0.15);
        repeatProbability = random.nextDouble(0.5);
        maxBatchSize = drawLogUniform(random, 2, 40);
        contendedKeyCount = drawLogUniform(random, 1, 16);
        router = new ClientRouter(cluster, random);
        isRouting = random.nextBoolean();
    }

    void startCalls(int callsPerSecond) {
        if (isStopped) {
            return;
        }
        int burstSize = drawLogUniform(random, 1, MAX_BURST_SIZE);
        for (int index = 0; index < burstSize; index++) {
            Runnable request =
                    drawWeighted(random, operations, Operation::weight).request();
            cluster.getScheduler().schedule(drawLogUniform(random, 1_000, 5_000_000), request);
        }
        long intervalNanos = random.nextLong(2_000_000_000L * burstSize / callsPerSecond);
        cluster.getScheduler().schedule(intervalNanos, () -> startCalls(callsPerSecond));
    }

    /** Now and then writes many long new keys together with a few ordinary edges, which the other calls race with. */
    void startBulkWrites() {
        if (isStopped) {
            return;
        }
        List<TextEdge> edges = new ArrayList<>(drawList(maxBatchSize, this::drawEdge));
        int edgeCount = random.nextInt(MAX_BULK_EDGE_COUNT);
        while (edges.size() < edgeCount) {
            edges.add(new TextEdge(createBulkKey(), createBulkKey(), "link"));
        }
        client.writeEdges(drawServerId(), edges, List.of(edges.getFirst().source()), drawTimeoutMillis());
        cluster.getScheduler().schedule(Draws.drawMillis(random, 500, 5_000).toNanos(), this::startBulkWrites);
    }

    /** Adds a {@link BanPathWorkload}. pathRandom is separate, so that the other draws of a seed stay the same. */
    void startBanPaths(SplittableRandom pathRandom, int sequencesPerSecond) {
        if (hasReverseEntries()) {
            banPaths = new BanPathWorkload(cluster, client, pathRandom);
            banPaths.startCalls(sequencesPerSecond);
        }
    }

    List<TextEdge> takeLoadEdges() {
        return banPaths == null ? List.of() : banPaths.takeLoadEdges();
    }

    List<TextEdge> takeRemovableEdges() {
        return banPaths == null ? List.of() : banPaths.takeRemovableEdges();
    }

    List<String> takeRemovableKeys() {
        return banPaths == null ? List.of() : banPaths.takeRemovableKeys();
    }

    void stopCalls() {
        exports.forEach(export -> export.limitRemainingChunks(MAX_CHUNKS_AFTER_STOP));
        isStopped = true;
        if (banPaths != null) {
            banPaths.stopCalls();
        }
    }

    /** Returns a key that was written or banned before, or that will be among the next keyRange new ones. */
    String drawNearbyKey(SplittableRandom keyRandom, int keyRange) {
        return formatKey(
                switch (keyRandom.nextInt(4)) {
                    case 0 -> drawLogUniform(keyRandom, 1, keyCount) - 1;
                    case 1 -> Math.max(0, keyCount - keyRandom.nextInt(keyRange));
                    default -> keyCount + keyRandom.nextInt(keyRange);
                });
    }

    List<TextEdge> getSentEdges() {
        return sentEdges;
    }

    /** Lets later writes repeat edges. */
    void addRepeatableEdges(List<TextEdge> edges) {
        sentEdges.addAll(edges);
    }

    private void writeEdges() {
        List<TextEdge> edges = drawList(maxBatchSize, this::drawEdge);
        sentEdges.addAll(edges);
        List<String> checkKeys = drawChance(random, 0.3)
                ? List.of()
                : drawList(4, () -> drawChance(random, 0.7) ? drawEndpoint(drawElement(random, edges)) : drawKey());
        sendHedgedCall(
                router.findWriteServer(edges.stream().map(TextEdge::source).toList()),
                serverId -> client.writeEdges(serverId, edges, checkKeys, drawTimeoutMillis()));
    }

    /** A request with basedOnVersion may reach a server late, or several times. */
    private void writeBans() {
        List<String> keys = drawList(4, this::drawBanKey);
        boolean banned = drawChance(random, 0.6);
        if (drawChance(random, 0.4)) {
            client.writeBans(chooseServerId(router.findWriteServer(keys)), keys, banned, drawTimeoutMillis());
            return;
        }
        var basedOnVersion = OptionalLong.of(
                drawChance(random, 0.2) && drawPinnedMode() instanceof ReadMode.Pinned(long version)
                        ? version
                        : client.getObservedVersion());
        // Every second request marks its copies.
        String idempotencyKey = ++banRequestCount % 2 == 0 ? "request-" + banRequestCount : "";
        Runnable sendRequest = () -> {
            if (!isStopped) {
                int serverId = chooseServerId(router.findWriteServer(keys));
                client.writeBans(serverId, keys, banned, basedOnVersion, idempotencyKey, drawTimeoutMillis());
            }
        };
        if (drawChance(random, 0.8)) {
            sendRequest.run();
        }
        while (drawChance(random, 0.3)) {
            cluster.getScheduler().schedule(Draws.drawMillis(random, 1, 5_000).toNanos(), sendRequest);
        }
    }

    private void readConnected() {
        String first = drawKey();
        String second = drawKey();
        sendHedgedCall(
                router.findReadServer(first),
                serverId -> client.readConnected(serverId, first, second, drawMode(), drawTimeoutMillis()));
    }

    private void readComponents() {
        List<String> keys = drawList(10, () -> drawChance(random, 0.3) ? drawBanKey() : drawKey());
        sendHedgedCall(
                router.findReadServer(keys.getFirst()),
                serverId -> client.readComponents(serverId, keys, drawMode(), drawTimeoutMillis()));
    }

    private void writeAndSearch() {
        if (!hasReverseEntries()) {
            return;
        }
        List<TextEdge> edges = drawList(maxBatchSize, this::drawEdge);
        sentEdges.addAll(edges);
        List<String> checkKeys =
                drawList(4, () -> drawChance(random, 0.7) ? drawEndpoint(drawElement(random, edges)) : drawSearchKey());
        Search search = drawSearch(checkKeys, null, random.nextInt(7), drawLogUniform(random, 1, 40));
        ReadMode mode =
                drawChance(random, 0.3) ? ReadMode.FRESH : new ReadMode.Stale(drawLogUniform(random, 10, 60_000));
        sendHedgedCall(
                router.findWriteServer(edges.stream().map(TextEdge::source).toList()),
                serverId -> searches.writeAndSearch(serverId, edges, search, mode, drawTimeoutMillis()));
    }

    /** A pinned search is sent twice, and must find the same path. */
    private void findPath() {
        if (!hasReverseEntries()) {
            return;
        }
        Search search = drawSearch(
                drawList(5, this::drawSearchKey),
                random.nextBoolean() ? drawSearchKey() : null,
                drawLogUniform(random, 1, 65) - 1,
                drawChance(random, 0.3) ? Long.MAX_VALUE : drawLogUniform(random, 1, 40) - 1);
        ReadMode mode = drawMode();
        for (int count = mode instanceof ReadMode.Pinned ? 2 : 1; count > 0; count--) {
            searches.findPath(drawServerId(), search, mode, drawTimeoutMillis());
        }
    }

    private boolean hasReverseEntries() {
        return listingKinds.contains(ListingKind.NEIGHBORS);
    }

    private Search drawSearch(List<String> keys, @Nullable String target, int maxHops, long maxDegree) {
        return new Search(
                keys,
                target,
                maxHops,
                maxDegree,
                drawChance(random, 0.2) ? List.of(drawElement(random, EDGE_TYPES)) : List.of(),
                drawLogUniform(random, 1, 10_000));
    }

    private String drawSearchKey() {
        return random.nextBoolean() ? drawKey() : formatKey(random.nextInt(keyCount));
    }

    private void listComponent() {
        ListingKind kind = drawElement(random, listingKinds);
        String key = drawBanKey();
        ReadMode mode = drawMode();
        int limit = drawLogUniform(random, 1, 500);
        var listing = new PagedListing(client, this::drawServerId, key, kind, mode, limit);
        // The limit decides, so that the other draws of a seed stay the same.
        if (limit % 2 == 0 && (kind == ListingKind.MEMBERS || kind == ListingKind.BANNED_MEMBERS)) {
            listing.startListingById();
        } else {
            listing.startListing();
        }
    }

    /** For a seed whose faults drop the reverse entries of single replicas. */
    void disableNeighborListings() {
        listingKinds.remove(ListingKind.NEIGHBORS);
    }

    /** Lists the edges of some targets, which checks their reverse entries after all faults. */
    void listNeighborsOfTargets() {
        for (int count = 0; count < FINAL_LISTING_COUNT && listingKinds.contains(ListingKind.NEIGHBORS); count++) {
            String key = count % 2 == 0 || sentEdges.isEmpty()
                    ? drawKey()
                    : drawElement(random, sentEdges).target();
            new PagedListing(client, this::drawServerId, key, ListingKind.NEIGHBORS, ReadMode.FRESH, 100)
                    .startListing();
        }
    }

    /** After removals, the list of a component's members may begin with many that have left it. */
    void listMembersById() {
        for (int count = 0; count < FINAL_LISTING_COUNT; count++) {
            new PagedListing(client, this::drawServerId, drawSearchKey(), ListingKind.MEMBERS, ReadMode.FRESH, 100)
                    .startListingById();
        }
    }

    private void exportGraph() {
        int shardId = random.nextInt(cluster.getSettings().shardCount());
        ReadMode mode = random.nextBoolean() ? ReadMode.FRESH : drawPinnedMode();
        exports.add(new ChunkedExport(client, drawServerId(), random.nextBoolean() ? shardId : null, mode));
    }

    private TextEdge drawEdge() {
        if (!sentEdges.isEmpty() && drawChance(random, repeatProbability)) {
            TextEdge edge = sentEdges.get(sentEdges.size() - drawLogUniform(random, 1, sentEdges.size()));
            return drawChance(random, 0.8)
                    ? edge
                    : new TextEdge(/* source= */ edge.target(), /* target= */ edge.source(), edge.type());
        }
        String source = drawWriteKey();
        return new TextEdge(
                source, drawChance(random, 0.03) ? source : drawWriteKey(), drawElement(random, EDGE_TYPES));
    }

    private String drawEndpoint(TextEdge edge) {
        return random.nextBoolean() ? edge.source() : edge.target();
    }

    private String drawWriteKey() {
        return drawChance(random, newKeyProbability) ? formatKey(keyCount++) : drawKey();
    }

    /** Returns a recent key, an old one with a skew towards the first few, or one that is not in use yet. */
    private String drawKey() {
        return formatKey(
                drawChance(random, oldKeyProbability)
                        ? drawLogUniform(random, 1, keyCount) - 1
                        : keyCount + 1 - random.nextInt(RECENT_KEY_COUNT));
    }

    private String createBulkKey() {
        return "bulk:" + "k".repeat(240) + bulkKeyCount++;
    }

    private String drawBanKey() {
        return switch (random.nextInt(4)) {
            case 0 -> drawKey();
            case 1 -> formatKey(random.nextInt(keyCount));
            default -> formatKey(random.nextInt(contendedKeyCount));
        };
    }

    private static String formatKey(int index) {
        return index % 97 == 13 ? "address:" + "é".repeat(120) + index : "node:" + index;
    }

    private ReadMode drawMode() {
        return switch (random.nextInt(4)) {
            case 0 -> new ReadMode.Stale(drawLogUniform(random, 1, 60_000));
            case 1 -> drawPinnedMode();
            default -> ReadMode.FRESH;
        };
    }

    /** Returns a version near the newest, more often than an old one, and sometimes one that may not exist. */
    private ReadMode drawPinnedMode() {
        long newestVersion = client.getObservedVersion();
        return new ReadMode.Pinned(
                drawChance(random, 0.1)
                        ? newestVersion + drawLogUniform(random, 1, 1_000_000)
                        : client.getVersions().drawReadableVersion(random));
    }

    private long drawTimeoutMillis() {
        return random.nextBoolean() ? RecordingClient.DEFAULT_TIMEOUT_MILLIS : drawLogUniform(random, 1, 3_000);
    }

    /** Each copy is recorded and checked as a call of its own. */
    private void sendHedgedCall(OptionalInt routedId, IntFunction<Call<?>> sendCall) {
        Call<?> call = sendCall.apply(chooseServerId(routedId));
        if (isRouting) {
            cluster.getScheduler().schedule(Draws.drawMillis(random, 5, 200).toNanos(), () -> {
                if (!call.isDone() && !isStopped) {
                    var _ = sendCall.apply(router.watchServer(drawServerId()));
                }
            });
        }
    }

    private int chooseServerId(OptionalInt routedId) {
        return isRouting ? router.watchServer(routedId.orElseGet(this::drawServerId)) : drawServerId();
    }

    private int drawServerId() {
        return drawElement(random, cluster.getServerIds());
    }

    private <T> List<T> drawList(int maxSize, Supplier<T> drawItem) {
        return Stream.generate(drawItem)
                .limit(drawLogUniform(random, 1, maxSize))
                .toList();
    }

    private record Operation(int weight, Runnable request) {}
}
