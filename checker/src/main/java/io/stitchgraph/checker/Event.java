package io.stitchgraph.checker;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One line of a history. Times are microseconds since the Unix epoch, advanced by the recorder's monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
@JsonSubTypes({
    @JsonSubTypes.Type(Event.Header.class),
    @JsonSubTypes.Type(Event.Exchange.class),
    @JsonSubTypes.Type(Event.Fault.class),
    @JsonSubTypes.Type(Event.Stall.class)
})
sealed interface Event {
    record Header(int formatVersion) implements Event {}

    /**
     * A request and its response.
     *
     * @param status 0 if no complete response arrived; response then describes the failure
     * @param isStreamed whether it used the streaming protocol; it is then recorded as its HTTP equivalent
     */
    record Exchange(
            Request request,
            int serverId,
            long startMicros,
            long endMicros,
            int status,
            boolean hasRetryAfter,
            String response,
            boolean isStreamed)
            implements Event {
        boolean succeeded() {
            return status == 200
                    || (status == 202
                            && Set.of(Request.REMOVALS, Request.UNBLOCKS, Request.RETENTION)
                                    .contains(request.path()));
        }

        JsonNode parseResponse() {
            return Json.parseTree(response);
        }

        /** Returns the version that a successful response names, or -1 for an export without its last line. */
        long parseVersion() {
            if (!request.path().equals(Request.EXPORT)) {
                return parseResponse().required("version").asLong();
            }
            JsonNode lastLine =
                    Json.parseTree(response.substring(response.lastIndexOf('\n', response.length() - 2) + 1));
            return lastLine.has("end") ? lastLine.required("version").asLong() : -1;
        }

        @Override
        public String toString() {
            return "%s serverId=%d startMicros=%d endMicros=%d %s%s %.300s -> %d %.400s"
                    .formatted(
                            isStreamed ? "gRPC" : "HTTP",
                            serverId,
                            startMicros,
                            endMicros,
                            request.path(),
                            request.query(),
                            Objects.toString(request.body(), ""),
                            status,
                            response);
        }
    }

    /**
     * A fault, injected after startMicros, certainly in force from activeMicros to repairMicros, and over at endMicros.
     *
     * @param serverIds the affected servers, whose own gaps in service are not reported
     * @param sides the sets of servers that can communicate while the fault is in force; a server in no set is down.
     *     Null if the fault only degrades servers or links.
     * @param isSigterm whether the affected servers got SIGTERM, and so drain
     */
    record Fault(
            String name,
            long startMicros,
            long activeMicros,
            long repairMicros,
            long endMicros,
            List<Integer> serverIds,
            @Nullable List<List<Integer>> sides,
            boolean isSigterm)
            implements Event {
        static String formatServerIds(List<Integer> serverIds) {
            return serverIds.size() <= 7 ? serverIds.toString() : serverIds.size() + " servers";
        }
    }

    /** The cluster did not make the progress that the recorder waited for, or a server exited or answered unasked. */
    record Stall(String description) implements Event {}
}
