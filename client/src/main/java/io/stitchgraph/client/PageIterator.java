package io.stitchgraph.client;

import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The items of a paged listing at one version. It requests the next page while the caller consumes the current one.
 * If a page fails, hasNext throws {@link StitchgraphException}, and calling it again repeats that request. Not
 * thread-safe.
 */
public final class PageIterator<T> implements Iterator<T> {
    private final Transport transport;
    private final Function<String, CompletableFuture<Page<T>>> pageReader;
    private final Page<T> firstPage;
    private Iterator<T> items = Collections.emptyIterator();
    private @Nullable String nextCursor;
    private @Nullable CompletableFuture<Page<T>> prefetchedPage;

    PageIterator(Transport transport, Page<T> firstPage, Function<String, CompletableFuture<Page<T>>> pageReader) {
        this.transport = transport;
        this.pageReader = pageReader;
        this.firstPage = firstPage;
        startPage(firstPage);
    }

    /** Returns the first page, which has the listing's component id, size, version and lag. */
    public Page<T> getFirstPage() {
        return firstPage;
    }

    @Override
    public boolean hasNext() {
        while (!items.hasNext() && nextCursor != null) {
            CompletableFuture<Page<T>> page = prefetchedPage != null ? prefetchedPage : pageReader.apply(nextCursor);
            prefetchedPage = null;
            startPage(transport.await(() -> page));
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
        prefetchedPage = nextCursor == null ? null : pageReader.apply(nextCursor);
    }
}
