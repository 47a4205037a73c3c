package io.stitchgraph.http.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.stitchgraph.http.admission.AccessState;
import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.platform.DurationHistogram;
import io.stitchgraph.platform.Release;
import io.stitchgraph.platform.StepDurations;
import io.stitchgraph.platform.TimedStep;
import io.stitchgraph.protocol.api.ServerStatus;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats the metrics for one scrape, on a worker. Each scrape fills its own registry, so a server that is never scraped
 * loads no metrics class, and the series of a replica that has moved away disappear (journal/http-metrics.md).
 */
public final class MetricsScrape {
    private static final String PREFIX = "stitchgraph.";

    /** These series exist from zero, so that rate() sees the first refusal. */
    private static final Set<ApiError> ALERTED_ERRORS =
            Set.of(ApiError.RESOURCE_EXHAUSTED, ApiError.UNAVAILABLE, ApiError.DEADLINE_EXCEEDED);

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final RequestStatistics statistics;
    private final Path dataDirectory;
    private final AccessState access;

    public MetricsScrape(RequestStatistics statistics, Path dataDirectory, AccessState access) {
        this.access = access;
        this.statistics = statistics;
        this.dataDirectory = dataDirectory;
    }

    public String formatMetrics(ServerStatus status, int connectionCount, long reservedBytes) {
        addRequestMetrics();
        addStepMetrics(status.stepDurations());
        addGauge(PREFIX + "http.connections", connectionCount);
        addGauge(PREFIX + "http.in.flight.bytes", reservedBytes);
        CheckOutcomes checks = statistics.checkOutcomes;
        addCounter(PREFIX + "answered.checks", checks.answeredCount.sum());
        addCounter(PREFIX + "flagged.checks", checks.flaggedCount.sum());
        addCounter(PREFIX + "searched.checks", checks.searchedCount.sum());
        addCounter(PREFIX + "failed.search.checks", checks.failedSearchCount.sum());
        addCounter(PREFIX + "near.ban.checks", checks.nearBanCount.sum());
        addStatusMetrics(status);
        AccessState.CertificateExpiry expiry = access.getCertificateExpiry();
        if (expiry != null) {
            addGauge(
                    PREFIX + "certificate.expiry.timestamp.seconds",
                    expiry.time().getEpochSecond());
        }
        addProcessMetrics();
        try {
            return registry.scrape();
        } finally {
            registry.close();
        }
    }

    private void addRequestMetrics() {
        var durations = HistogramSnapshot.builder()
                .name("stitchgraph_request_duration_seconds")
                .help("Time from the head of a successful request to the end of its response");
        for (Route route : Route.values()) {
            if (route.role != null) {
                durations.dataPoint(
                        createDataPoint(Labels.of("call", formatCall(route)), statistics.getDurations(route)));
                addErrorCounters(route);
            }
        }
        addErrorCounters(null);
        Collector collector = durations::build;
        registry.getPrometheusRegistry().register(collector);
    }

    private static HistogramSnapshot.HistogramDataPointSnapshot createDataPoint(
            Labels labels, DurationHistogram histogram) {
        return HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(
                        DurationHistogram.getBucketBoundsSeconds(), histogram.getBucketCounts()))
                .sum(histogram.getTotalSeconds())
                .build();
    }

    private void addStepMetrics(StepDurations stepDurations) {
        var durations = HistogramSnapshot.builder()
                .name("stitchgraph_step_duration_seconds")
                .help("Time of one step of a request or of a log");
        for (TimedStep step : TimedStep.values()) {
            durations.dataPoint(createDataPoint(
                    Labels.of("step", step.name().toLowerCase(Locale.ROOT)), stepDurations.getHistogram(step)));
        }
        Collector collector = durations::build;
        registry.getPrometheusRegistry().register(collector);
    }

    private void addErrorCounters(@Nullable Route route) {
        for (ApiError error : ApiError.values()) {
            long count = statistics.getErrorCount(route, error);
            if (count > 0 || ALERTED_ERRORS.contains(error)) {
                addCounter(PREFIX + "request.errors", count, "call", formatCall(route), "code", error.name());
            }
        }
    }

    private void addStatusMetrics(ServerStatus status) {
        addGauge(PREFIX + "release", 1, "release", Release.NAME);
        for (ServerStatus.State state : ServerStatus.State.values()) {
            long serverCount = Collections.frequency(status.serverStates().values(), state);
            addGauge(PREFIX + "servers", serverCount, "state", state.name().toLowerCase(Locale.ROOT));
        }
        addGauge(PREFIX + "ready", status.ready() ? 1 : 0);
        addGauge(PREFIX + "version", status.version());
        addGauge(PREFIX + "placement.epoch", status.placementEpoch());
        addGauge(
                PREFIX + "groups.without.leader",
                Stream.concat(Stream.of(status.root()), status.shards().stream())
                        .filter(group -> group.leader() == null)
                        .count());
        for (ServerStatus.LocalReplica replica : status.replicas()) {
            String group = replica.groupId() == ServerStatus.ROOT_GROUP_ID ? "root" : String.valueOf(replica.groupId());
            addGauge(PREFIX + "replica.version.lag", Math.max(0, status.version() - replica.version()), "group", group);
            addGauge(PREFIX + "replica.leader", replica.leader() ? 1 : 0, "group", group);
            addGauge(PREFIX + "replica.ready", replica.waitReason() == null ? 1 : 0, "group", group);
        }
        ServerStatus.Graph graph = status.graph();
        addGauge(PREFIX + "graph.nodes", graph.nodeCount());
        addGauge(PREFIX + "graph.components", graph.componentCount());
        addGauge(
                PREFIX + "graph.largest.component.nodes",
                graph.largestComponents().stream()
                        .mapToLong(ServerStatus.LargeComponent::size)
                        .max()
                        .orElse(0));
        status.counters().forEach((name, value) -> addCounter(PREFIX + name, value));
        status.gauges().forEach((name, value) -> addGauge(PREFIX + name, value));
    }

    private void addProcessMetrics() {
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            addCounter("jvm.gc.collections", collector.getCollectionCount(), "gc", collector.getName());
            FunctionCounter.builder("jvm.gc.collection.seconds", collector, bean -> bean.getCollectionTime() / 1e3)
                    .tags("gc", collector.getName())
                    .register(registry);
        }
    }

    private void addGauge(String name, long value, String... tags) {
        Gauge.builder(name, () -> value).tags(tags).register(registry);
    }

    private void addCounter(String name, long value, String... tags) {
        registry.counter(name, tags).increment((double) value);
    }

    private static String formatCall(@Nullable Route route) {
        return route == null ? "unknown" : route.name().toLowerCase(Locale.ROOT);
    }
}
