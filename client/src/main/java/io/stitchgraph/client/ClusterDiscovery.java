package io.stitchgraph.client;

import java.net.URI;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster of a client with several URLs before its first call, because another cluster may have taken over one
 * of those addresses. It asks them all, and selects the cluster of a majority of the URLs, or else that of all that
 * answer. Thread-safe.
 */
final class ClusterDiscovery {
    /** How long a round without a majority waits for the other URLs after its first answer. */
    private static final long STRAGGLER_TIMEOUT_MILLIS = 200;

    private static final CallSettings SETTINGS = new CallSettings(TimeUnit.SECONDS.toNanos(5), 1, "", null);
    private static final HttpOperation<String> PROBE =
            new HttpOperation<>(Request.createGet("/health/live"), body -> "");

    /** For a proxy that forwards only /v1/. The request lacks its parameter, so a server refuses it without any wait. */
    private static final HttpOperation<String> API_PROBE =
            new HttpOperation<>(Request.createGet("/v1/component"), body -> "");

    private final Transport transport;
    private final IoLoop loop;
    private final List<Endpoint> seeds;
    private volatile boolean isComplete;
    private @Nullable Round round;

    ClusterDiscovery(Transport transport, IoLoop loop, List<Endpoint> seeds) {
        this.transport = transport;
        this.loop = loop;
        this.seeds = seeds;
        isComplete = seeds.size() == 1;
    }

    /** If it returns true and the client has no cluster yet, the first response that names one decides. */
    boolean isComplete() {
        return isComplete || transport.binding.getClusterId() != null;
    }

    /** Starts a round unless one is running. The future fails with a StitchgraphException if that finds no cluster. */
    synchronized CompletableFuture<Void> discoverCluster() {
        if (isComplete()) {
            return CompletableFuture.completedFuture(null);
        }
        if (round == null || round.result.isDone()) {
            round = new Round();
            loop.submit(round::start);
        }
        return round.result;
    }

    private CompletableFuture<String> probeSeed(Endpoint seed) {
        return transport
                .sendProbe(PROBE, seed, SETTINGS)
                .exceptionallyCompose(
                        failure -> hasResponse(Futures.unwrapError(failure)) && seed.reportedClusterId == null
                                ? transport.sendProbe(API_PROBE, seed, SETTINGS)
                                : CompletableFuture.failedFuture(failure));
    }

    private static boolean hasResponse(StitchgraphException error) {
        return error.getCode() != ErrorCode.CONNECTION_FAILED && error.getCode() != ErrorCode.DEADLINE_EXCEEDED;
    }

    /** Returns true if the last response of seed shows only that a proxy forwards nothing at the moment. */
    private static boolean hasProxyFailure(Endpoint seed) {
        int status = seed.reportedStatus;
        return seed.reportedClusterId == null && (status == 401 || status == 429 || status >= 500);
    }

    /** One question to each URL. Owned by the loop. */
    private final class Round {
        final CompletableFuture<Void> result = new CompletableFuture<>();

        private final Map<URI, String> clusterIds = new LinkedHashMap<>();
        private int endedCount;
        private int answerCount;
        /** The first rejection, or else the last error. */
        private @Nullable StitchgraphException roundError;

        void start() {
            for (Endpoint seed : seeds) {
                probeSeed(seed).whenComplete((value, error) -> loop.submit(() -> handleProbeEnd(seed, error)));
            }
        }

        private void handleProbeEnd(Endpoint seed, @Nullable Throwable failure) {
            if (result.isDone()) {
                return;
            }
            endedCount++;
            String clusterId = seed.reportedClusterId;
            if (clusterId != null) {
                clusterIds.put(seed.url, clusterId);
                if (2 * Collections.frequency(clusterIds.values(), clusterId) > seeds.size()) {
                    selectCluster(clusterId);
                    return;
                }
            }
            StitchgraphException error = failure == null ? null : Futures.unwrapError(failure);
            if (error != null && (roundError == null || !roundError.getCode().isRejection())) {
                roundError = error;
            }
            boolean isAnswer = error == null || (hasResponse(error) && !hasProxyFailure(seed));
            if (isAnswer && ++answerCount == 1) {
                loop.eventLoop.schedule(this::endWithoutMajority, STRAGGLER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
            }
            if (endedCount < seeds.size()) {
                return;
            }
            if (roundError != null && answerCount == 0) {
                result.completeExceptionally(roundError);
            } else {
                endWithoutMajority();
            }
        }

        private void endWithoutMajority() {
            if (result.isDone()) {
                return;
            }
            Set<String> distinctIds = Set.copyOf(clusterIds.values());
            if (distinctIds.size() > 1) {
                result.completeExceptionally(new StitchgraphException(
                        ErrorCode.INVALID_ARGUMENT,
                        "the URLs must belong to one cluster, but their cluster ids are " + clusterIds));
            } else {
                selectCluster(distinctIds.stream().findAny().orElse(null));
            }
        }

        /** @param clusterId null if the servers name none */
        private void selectCluster(@Nullable String clusterId) {
            if (clusterId != null) {
                transport.binding.admitResponse(clusterId, true, true);
            }
            isComplete = true;
            result.complete(null);
        }
    }
}
