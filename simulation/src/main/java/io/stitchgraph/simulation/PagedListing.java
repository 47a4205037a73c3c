package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.ViolationError.checkThat;

import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.oracle.ListingKind;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.ReadMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Follows the cursors of one listing, asking a newly chosen server for each page, and records the pages together. */
final class PagedListing {
    private static final int MAX_PAGE_COUNT = 40;
    private static final int MAX_FAILURE_COUNT = 3;

    private final RecordingClient client;
    private final IntSupplier serverIds;
    private final String key;
    private final ListingKind kind;
    private ReadMode mode;
    private final int limit;
    private final List<Object> items = new ArrayList<>();
    private @Nullable Page<?> firstPage;
    private int pageCount;
    private int failureCount;
    private boolean isComplete;

    PagedListing(
            RecordingClient client, IntSupplier serverIds, String key, ListingKind kind, ReadMode mode, int limit) {
        this.client = client;
        this.serverIds = serverIds;
        this.key = key;
        this.kind = kind;
        this.mode = mode;
        this.limit = limit;
    }

    void startListing() {
        requestPage(new ListingStart.Node(Keys.encodeKey(key), kind == ListingKind.BANNED_MEMBERS, mode));
    }

    /** Reads the id of the key's component, and lists the members of that id at the same version. */
    void startListingById() {
        var _ = client.readComponents(serverIds.getAsInt(), List.of(key), mode, RecordingClient.DEFAULT_TIMEOUT_MILLIS)
                .addSuccessHandler(result -> {
                    String componentId = result.nodes().getFirst().componentId();
                    if (componentId != null) {
                        mode = new ReadMode.Pinned(result.stamp().version());
                        requestPage(
                                new ListingStart.ComponentId(componentId, kind == ListingKind.BANNED_MEMBERS, mode));
                    }
                });
    }

    private void requestPage(ListingStart start) {
        ReadMode pageMode =
                firstPage == null ? mode : new ReadMode.Pinned(firstPage.stamp().version());
        String name = "list " + kind + " page=" + pageCount;
        int serverId = serverIds.getAsInt();
        long timeoutMillis = RecordingClient.DEFAULT_TIMEOUT_MILLIS;
        if (kind == ListingKind.EDGES || kind == ListingKind.NEIGHBORS) {
            client.<Page<VersionedEdge>>sendRead(name, serverId, pageMode, timeoutMillis, (service, callback) -> {
                        if (kind == ListingKind.EDGES) {
                            service.listEdges(start, limit, timeoutMillis, callback);
                        } else {
                            service.listNeighbors(start, limit, timeoutMillis, callback);
                        }
                    })
                    .addCompletionHandler(call -> handlePage(call, start, pageMode, History.StoredEdge::decodeEdge));
        } else {
            client.<Page<byte[]>>sendRead(
                            name,
                            serverId,
                            pageMode,
                            timeoutMillis,
                            (service, callback) -> service.listMembers(start, limit, timeoutMillis, callback))
                    .addCompletionHandler(call -> handlePage(call, start, pageMode, Keys::decodeKey));
        }
    }

    private <T> void handlePage(Call<Page<T>> call, ListingStart start, ReadMode pageMode, Function<T, ?> decodeItem) {
        if (!call.isSuccessful()) {
            if (++failureCount < MAX_FAILURE_COUNT) {
                requestPage(start);
            }
            return;
        }
        Page<T> page = call.getResult();
        client.checkRead(call, pageMode, page.stamp(), start instanceof ListingStart.Node ? List.of(key) : List.of());
        if (firstPage == null) {
            firstPage = page;
            client.addAnswer(() -> new History.ListingAnswer(
                    call.toString(),
                    page.stamp().version(),
                    key,
                    kind,
                    page.componentId(),
                    page.size(),
                    items,
                    isComplete));
        }
        checkThat(
                Objects.equals(page.componentId(), firstPage.componentId()) && page.size() == firstPage.size(),
                "%s has another componentId or size than its first page",
                call);
        checkThat(page.items().size() <= limit, "%s has more than limit=%d items", call, limit);
        page.items().forEach(item -> items.add(decodeItem.apply(item)));
        String cursor = page.nextCursor();
        if (cursor == null) {
            isComplete = true;
        } else if (++pageCount < MAX_PAGE_COUNT) {
            requestPage(new ListingStart.Cursor(cursor));
        }
    }
}
