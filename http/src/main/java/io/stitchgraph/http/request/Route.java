package io.stitchgraph.http.request;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The calls of the API: method, path, required role (null if public) and query parameters besides timeoutMillis. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
public enum Route {
    EDGES("POST", "/v1/edges", Role.WRITE, "allowPlaceholders"),
    BANS("POST", "/v1/bans", Role.WRITE, "allowPlaceholders"),
    NODES("POST", "/v1/nodes", Role.WRITE, "allowPlaceholders"),
    CONNECTED("GET", "/v1/connected", Role.READ, "a", "b", "version", "maxLagMillis"),
    COMPONENT("GET", "/v1/component", Role.READ, "node", "version", "maxLagMillis"),
    COMPONENTS("POST", "/v1/components", Role.READ, "version", "maxLagMillis"),
    MEMBERS(
            "GET",
            "/v1/members",
            Role.READ,
            "node",
            "componentId",
            "cursor",
            "limit",
            "bannedOnly",
            "version",
            "maxLagMillis"),
    PATHS("POST", "/v1/paths", Role.READ, "version", "maxLagMillis"),
    SUBGRAPH("GET", "/v1/subgraph", Role.READ, "node", "cursor", "limit", "version", "maxLagMillis"),
    NEIGHBORS("GET", "/v1/neighbors", Role.READ, "node", "cursor", "limit", "version", "maxLagMillis"),
    BAN_CHANGES("GET", "/v1/bans", Role.READ, "node", "cursor", "limit", "version", "maxLagMillis"),
    VERSION("GET", "/v1/version", Role.READ, "time", "version"),
    CHANGES("GET", "/v1/changes", Role.READ, "afterVersion", "cursor", "limit", "waitMillis"),
    HUBS("GET", "/v1/hubs", Role.READ, "limit", "order", "version", "maxLagMillis"),
    EXPORT("GET", "/v1/export", Role.READ, "content", "shard", "version", "afterVersion", "part"),
    STATUS("GET", "/v1/status", Role.READ),
    START_LOAD("POST", "/v1/loads", Role.WRITE),
    LOAD_EDGES("POST", "/v1/loads/edges", Role.WRITE, "operationId", "allowPlaceholders"),
    FINISH_LOAD_PART("POST", "/v1/loads/finish-part", Role.WRITE),
    REMOVALS("POST", "/v1/removals", Role.ADMIN),
    UNBLOCKS("POST", "/v1/unblocks", Role.ADMIN),
    RETENTION("POST", "/v1/admin/retention", Role.ADMIN),
    START_AUDIT("POST", "/v1/audits", Role.READ, "version"),
    OPERATIONS("GET", "/v1/operations", Role.READ),
    OPERATION("GET", "/v1/operations/", Role.READ),
    CANCEL_OPERATION("POST", "/v1/operations/cancel", Role.WRITE),
    BEGIN_RESTORE("POST", "/v1/restore/begin", Role.WRITE),
    READ_RESTORE_BANS("POST", "/v1/restore/read-bans", Role.WRITE),
    ADD_RESTORE_BLOCKS("POST", "/v1/restore/add-blocks", Role.ADMIN),
    FINISH_RESTORE_FILES("POST", "/v1/restore/finish-files", Role.WRITE),
    END_RESTORE("DELETE", "/v1/admin/restore", Role.ADMIN),
    IMPORT_STATE("GET", "/v1/replication", Role.READ),
    BEGIN_INCREMENT("POST", "/v1/replication/begin", Role.ADMIN),
    REMOVE_BLOCKS("POST", "/v1/replication/remove-blocks", Role.ADMIN),
    FINISH_INCREMENT("POST", "/v1/replication/finish", Role.ADMIN),
    STANDBYS("GET", "/v1/standbys", Role.READ),
    RECORD_STANDBY("POST", "/v1/standbys/record", Role.READ),
    PROMOTE("POST", "/v1/admin/promote", Role.ADMIN),
    ADD_SERVER("POST", "/v1/admin/servers", Role.ADMIN),
    REMOVE_SERVER("DELETE", "/v1/admin/servers/", Role.ADMIN),
    SETTINGS("GET", "/v1/settings", Role.READ),
    CHANGE_SETTINGS("POST", "/v1/admin/settings", Role.ADMIN),
    ACCESS_SETTINGS("GET", "/v1/admin/access-settings", Role.ADMIN),
    FINALIZE_UPGRADE("POST", "/v1/admin/finalize-upgrade", Role.ADMIN),
    BOOTSTRAP("POST", "/v1/admin/bootstrap", Role.ADMIN),
    FORCE_VERIFICATION("POST", "/v1/admin/force-verification", Role.ADMIN),
    LIVE("GET", "/health/live", null),
    READY("GET", "/health/ready", null),
    RESTARTABLE("GET", "/health/restartable", null),
    METRICS("GET", "/metrics", Role.READ),
    OPENAPI("GET", "/openapi.yaml", null),
    SCHEMA("GET", "/stitchgraph.proto", null),
    CONSOLE("GET", "/console/", null);

    private static final Route[] ROUTES = values();

    public final String method;
    public final String path;
    public final @Nullable Role role;
    public final List<String> parameterNames;

    Route(String method, String path, @Nullable Role role, String... parameterNames) {
        this.method = method;
        this.path = path;
        this.role = role;
        this.parameterNames = Stream.concat(Arrays.stream(parameterNames), Stream.of("timeoutMillis"))
                .toList();
    }

    /** Returns the route of a request, which may not allow its method, or throws a 404. */
    public static Route findByRequest(String requestMethod, String target) {
        int pathLength = Query.findPathEnd(target);
        for (Route route : ROUTES) {
            if (route.path.length() == pathLength && target.startsWith(route.path)) {
                return route == BANS && BAN_CHANGES.allowsMethod(requestMethod) ? BAN_CHANGES : route;
            }
        }
        String path = target.substring(0, pathLength);
        if (path.startsWith(REMOVE_SERVER.path)) {
            return REMOVE_SERVER;
        }
        if (path.startsWith(OPERATION.path)) {
            return OPERATION;
        }
        if (path.startsWith(CONSOLE.path) || path.equals("/console") || path.equals("/")) {
            return CONSOLE;
        }
        throw ApiException.createNotFound(path);
    }

    /** A failed liveness probe would restart a healthy server, and the metrics show why it is at the limit. */
    public static boolean isServedAtConnectionLimit(String target) {
        String path = target.substring(0, Query.findPathEnd(target));
        return path.equals(LIVE.path) || path.equals(METRICS.path);
    }

    public boolean permitsRole(Role givenRole) {
        if (role == null) {
            return true;
        }
        return givenRole == Role.CHECK
                ? this == EDGES || this == CONNECTED || this == COMPONENT || this == COMPONENTS || this == PATHS
                : givenRole.compareTo(role) >= 0;
    }

    /** Returns whether a failed call leaves a line with its token's name in the log. */
    public boolean isAudited() {
        return switch (this) {
            case BANS,
                    EXPORT,
                    START_LOAD,
                    CANCEL_OPERATION,
                    BEGIN_RESTORE,
                    ADD_RESTORE_BLOCKS,
                    FINISH_RESTORE_FILES,
                    RECORD_STANDBY -> true;
            default -> role == Role.ADMIN;
        };
    }

    /** Returns whether a successful call leaves that line too. A standby applies several increments a second. */
    public boolean isSuccessAudited() {
        return isAudited() && this != BEGIN_INCREMENT && this != FINISH_INCREMENT && this != RECORD_STANDBY;
    }

    /** Returns the value of the Allow header. HAProxy sends its probes with OPTIONS by default. */
    public String formatAllowedMethods() {
        return Stream.of("GET", "POST", "DELETE", "HEAD", "OPTIONS")
                .filter(name -> allowsMethod(name) || (this == BANS && BAN_CHANGES.allowsMethod(name)))
                .collect(Collectors.joining(", "));
    }

    public boolean allowsMethod(String requestMethod) {
        return switch (requestMethod) {
            case "HEAD" -> method.equals("GET") && this != EXPORT;
            case "OPTIONS" -> this == LIVE || this == READY;
            default -> requestMethod.equals(method);
        };
    }

    /** Returns whether the duration grows with the size of the response. */
    public boolean isBulkRead() {
        return this == MEMBERS
                || this == SUBGRAPH
                || this == NEIGHBORS
                || this == PATHS
                || this == BAN_CHANGES
                || this == HUBS
                || this == METRICS
                || this == CONSOLE;
    }

    /** Returns whether the client decides how long the call takes, so that it is never slow. */
    public boolean isLongRunning() {
        return this == EXPORT || this == CHANGES;
    }

    public boolean acceptsBody() {
        return method.equals("POST");
    }
}
