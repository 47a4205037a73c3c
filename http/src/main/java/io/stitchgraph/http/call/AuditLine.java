package io.stitchgraph.http.call;

import io.stitchgraph.http.request.ApiError;
import io.stitchgraph.http.request.Route;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The log line of a call that bans, removes, exports or administers. It has no keys, so an erasure need not reach the log. */
final class AuditLine {
    private static final Logger LOGGER = LoggerFactory.getLogger(AuditLine.class);

    private final Route route;
    private final String tokenName;
    private final StringBuilder fields = new StringBuilder();

    AuditLine(Route route, String tokenName) {
        this.route = route;
        this.tokenName = tokenName;
    }

    void addField(String name, Object value) {
        fields.append(' ').append(name).append('=').append(value);
    }

    /** A worker writes it, so that a slow log delays no check. error is null for a success. */
    void write(String requestId, @Nullable ApiError error, Executor workers) {
        String line = "Audit: token=%s id=%s method=%s path=%s result=%s%s"
                .formatted(tokenName, requestId, route.method, route.path, error == null ? "OK" : error, fields);
        workers.execute(() -> LOGGER.info("{}", line));
    }
}
