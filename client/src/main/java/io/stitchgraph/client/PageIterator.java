package io.stitchgraph.client;

import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The items of a paged listing at one version. It reads up to two pages ahead: a page's cursor precedes its items, so
 * the request for the next page overlaps their transfer and decoding. If a page fails, hasNext throws {@link
 * StitchgraphException}, and calling it again repeats that request. Not thread-safe.
 */
public final class PageIterator<T> implements Iterator<T> {
    /** A small first page is cheap for the server. Each later page is ten times larger, up to maxLimit. */
    static final int FIRST_LIMIT = 1000;

    /** A listing then moves to the next server, so that a slow one does not set the rate of all of it. */
    private static final int PAGES_PER_SERVER = 64;

    /** A request in flight. cursorHint completes with a probable nextCursor, or never. */
    record PendingPage<T>(String cursor, CompletableFuture<Page<T>> page, CompletableFuture<String> cursorHint) {}

    interface PageReader<T> {
        PendingPage<T> requestPage(String cursor, int limit, ServerAffinity affinity);
    }

    private final Transport transport;
    private final PageReader<T> pageReader;
    private final Page<T> firstPage;
    private final int maxLimit;
    private Iterator<T> items = Collections.emptyIterator();
    private @Nullable String nextCursor;
    private int nextLimit = FIRST_LIMIT;
    private long pageCount;
    private ServerAffinity affinity = new ServerAffinity();
    private @Nullable PendingPage<T> nextPage;
    private CompletableFuture<PendingPage<T>> pageAfterNext = new CompletableFuture<>();

    PageIterator(Transport transport, Page<T> firstPage, int maxLimit, PageReader<T> pageReader) {
        this.transport = transport;
        this.pageReader = pageReader;
        this.firstPage = firstPage;
        this.maxLimit = maxLimit;
        startPage(firstPage);
    }

    /** Returns the first page, which has the listing's component id, size, version and lag. */
    public Page<T> getFirstPage() {
        return firstPage;
    }

    @Override
    public boolean hasNext() {
        while (!items.hasNext() && nextCursor != null) {
            PendingPage<T> pending =
                    nextPage != null ? nextPage : pageReader.requestPage(nextCursor, nextLimit, affinity);
            nextPage = null;
            startPage(transport.await(pending::page));
        }
        return items.hasNext();
    }

    @Override
    public T next() {
        if (!hasNext()) {
            throw new NoSuchElementException("the listing has no more items");
        }
        return items.next();
    }

    private void startPage(Page<T> page) {
        items = page.items().iterator();
        nextCursor = page.nextCursor();
        nextLimit = increaseLimit(nextLimit);
        if (++pageCount % PAGES_PER_SERVER == 0) {
            affinity = new ServerAffinity();
        }
        if (nextCursor != null) {
            // The hint may stem from an attempt that failed, so only the complete page's cursor counts.
            PendingPage<T> requested = pageAfterNext.getNow(null);
            nextPage = requested != null && requested.cursor().equals(nextCursor)
                    ? requested
                    : pageReader.requestPage(nextCursor, nextLimit, affinity);
            int laterLimit = increaseLimit(nextLimit);
            ServerAffinity laterAffinity = affinity;
            pageAfterNext = nextPage.cursorHint()
                    .thenApply(cursor -> pageReader.requestPage(cursor, laterLimit, laterAffinity));
        }
    }

    private int increaseLimit(int limit) {
        return Math.min(maxLimit, 10 * limit);
    }
}
