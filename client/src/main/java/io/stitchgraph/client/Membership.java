package io.stitchgraph.client;

import io.stitchgraph.schema.Routing;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's servers, as one of them reports them. Servers may disagree, so the client follows a single one for as
 * long as that is healthy: a server that is cut off would report all others as down. Owned by the monitor's thread.
 */
final class Membership {
    /** After a stall of the whole cluster, the probes find all servers healthy within this time of the first. */
    private static final long STALL_RECOVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final List<Endpoint> seeds;
    private final Function<URI, Endpoint> endpointFactory;
    private final Connector connector;
    private final ClusterBinding binding;
    private final ClusterDiscovery discovery;
    private final Map<String, URI> parsedUrls = new HashMap<>();
    private final ZonePreference zonePreference = new ZonePreference(System.nanoTime());
    private List<Endpoint> members = List.of();
    private @Nullable Endpoint source;
    private @Nullable Routing routing;
    private @Nullable ShardMap shardMap;
    private long healthyMinorityStartNanos = System.nanoTime();

    Membership(
            List<Endpoint> seeds,
            Function<URI, Endpoint> endpointFactory,
            Connector connector,
            ClusterBinding binding,
            ClusterDiscovery discovery) {
        this.seeds = seeds;
        this.endpointFactory = endpointFactory;
        this.connector = connector;
        this.binding = binding;
        this.discovery = discovery;
    }

    /** Returns the servers that should have a stream. The seeds are asked while no member has one. */
    Set<Endpoint> listStreamTargets() {
        Set<Endpoint> targets = new LinkedHashSet<>(members);
        if (!hasStream()) {
            seeds.stream().filter(seed -> seed.url.getRawPath().isEmpty()).forEach(targets::add);
        }
        return targets;
    }

    boolean isMember(Endpoint endpoint) {
        return members.contains(endpoint);
    }

    /** Takes a stream's first routing. Returns true if endpoint is a server of the cluster under its own URL. */
    boolean admitServer(Endpoint endpoint, Routing firstRouting, @Nullable String clusterHeader) {
        if (!discovery.isComplete()
                || !binding.tryBind(firstRouting.getClusterId())
                || (clusterHeader != null && !binding.admitResponse(clusterHeader, true, true))) {
            return false;
        }
        URI ownUrl = firstRouting.getServersList().stream()
                .filter(server -> server.getId() == firstRouting.getServerId())
                .findAny()
                .map(server -> parseUrl(server.getUrl()))
                .orElse(null);
        if (ownUrl == null || !isSameServer(ownUrl, endpoint.url)) {
            return false;
        }
        if (seeds.contains(endpoint) && !hasStream()) {
            followRouting(firstRouting);
        }
        return isMember(endpoint);
    }

    Router.View updateView() {
        if (source == null || !source.isUsable()) {
            source = members.stream().filter(Endpoint::isUsable).findAny().orElse(source);
        }
        Routing latest = source == null || source.stream == null ? null : source.routing;
        if (latest != null && !Objects.equals(latest, routing)) {
            followRouting(latest);
        }
        List<Endpoint> connected = new ArrayList<>(members.size());
        int healthyCount = 0;
        for (Endpoint member : members) {
            if (member.stream != null) {
                connected.add(member);
                healthyCount += member.isHealthy() ? 1 : 0;
            }
        }
        if (!connected.isEmpty()) {
            zonePreference.markDistantEndpoints(members, System.nanoTime());
            return new Router.View(connected, shardMap, detectStall(healthyCount, connected.size()));
        }
        Set<Endpoint> known = new LinkedHashSet<>(seeds);
        members.stream().filter(member -> member.routing != null).forEach(known::add);
        return new Router.View(List.copyOf(known), null, false);
    }

    /** Servers that stay healthy beside a silent majority show that the client is cut off from that majority. */
    private boolean detectStall(int healthyCount, int connectedCount) {
        long nowNanos = System.nanoTime();
        boolean isMajoritySilent = 2 * healthyCount < connectedCount;
        if (!isMajoritySilent || healthyCount == 0) {
            healthyMinorityStartNanos = nowNanos;
        }
        return isMajoritySilent && nowNanos - healthyMinorityStartNanos < STALL_RECOVERY_NANOS;
    }

    private boolean hasStream() {
        return members.stream().anyMatch(member -> member.stream != null);
    }

    private void followRouting(Routing newRouting) {
        Map<Integer, Endpoint> endpointsById = new HashMap<>();
        for (Routing.Server server : newRouting.getServersList()) {
            URI url = parseUrl(server.getUrl());
            if (url != null) {
                Endpoint endpoint = endpointFactory.apply(url);
                endpoint.isMarkedAvoid = server.getAvoid();
                endpoint.zone = server.getZone();
                endpointsById.put(server.getId(), endpoint);
            }
        }
        routing = newRouting;
        members = endpointsById.values().stream().distinct().toList();
        shardMap = new ShardMap(newRouting, endpointsById);
    }

    /** Returns null for a URL that is malformed, has a path, or may not receive the token. */
    private @Nullable URI parseUrl(String text) {
        try {
            URI url = parsedUrls.computeIfAbsent(text, key -> ClientOptions.normalizeUrl(URI.create(key)));
            return url.getRawPath().isEmpty() && connector.findRefusal(url) == null ? url : null;
        } catch (IllegalArgumentException e) {
            return null;
        }
    }

    /** localhost and 127.0.0.1 name the same server. */
    private static boolean isSameServer(URI first, URI second) {
        ServerAuthority firstServer = ServerAuthority.parseUrl(first);
        ServerAuthority secondServer = ServerAuthority.parseUrl(second);
        return firstServer.port() == secondServer.port()
                && (firstServer.host().equalsIgnoreCase(secondServer.host())
                        || (firstServer.isLoopback() && secondServer.isLoopback()));
    }
}
