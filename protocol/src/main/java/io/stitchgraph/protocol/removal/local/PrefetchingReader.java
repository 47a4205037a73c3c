package io.stitchgraph.protocol.removal.local;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.gateway.search.GraphReader;
import io.stitchgraph.storage.edge.Neighborhood;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends the reads of the previous version's plan all at once, because a plan repeats them unless writes have touched its parts. So the
 * steps of a paused round do not wait for each other. A prefetched result is passed before its read returns. Owned by the event loop.
 */
final class PrefetchingReader implements GraphReader {
    /** All prefetched results are handled in one task of the event loop, so a larger plan is not prefetched. */
    private static final int MAX_PREFETCH_BYTES = 1 << 20;

    /** What a read counts towards {@link #MAX_PREFETCH_BYTES}, besides its entries. */
    private static final int READ_BYTES = 64;

    private record PageKey(ByteBuffer key, ByteBuffer position) {}

    /** The pageBytes of a prefetched page apply to the next version too, so that the positions of the further pages repeat. */
    private record PrefetchedPage(int pageBytes, Neighborhood page) {}

    private record PageRead(PageKey pageKey, int pageBytes) {}

    private final GraphReader reader;
    private final Map<PageKey, PrefetchedPage> pages = new HashMap<>();
    private final Map<ByteBuffer, NodeState> nodes = new HashMap<>();
    private final Map<Long, Summary> summaries = new HashMap<>();

    // The reads of this version, until readBytes exceeds MAX_PREFETCH_BYTES.
    private final List<PageRead> pageReads = new ArrayList<>();
    private final List<byte[]> nodeReads = new ArrayList<>();
    private long readBytes;

    PrefetchingReader(GraphReader reader) {
        this.reader = reader;
    }

    void prefetchReads(PrefetchingReader previous, PendingCalls pending) {
        if (previous.readBytes > MAX_PREFETCH_BYTES) {
            return;
        }
        for (PageRead read : previous.pageReads) {
            PageKey pageKey = read.pageKey();
            reader.readNeighborhood(
                    pageKey.key().array(),
                    read.pageBytes(),
                    pageKey.position().array(),
                    pending.addCall(page -> pages.put(pageKey, new PrefetchedPage(read.pageBytes(), copyPage(page)))));
        }
        Set<Long> labels = new HashSet<>();
        for (byte[] key : previous.nodeReads) {
            reader.findNode(key, pending.addCall(state -> {
                nodes.put(ByteBuffer.wrap(key), state);
                if (state.label() != Labels.NONE && labels.add(state.label())) {
                    reader.findSummary(
                            state.label(), pending.addCall(summary -> summaries.put(state.label(), summary)));
                }
            }));
        }
    }

    @Override
    public void readNeighborhood(byte[] key, int pageBytes, byte[] position, Consumer<Neighborhood> next) {
        var pageKey = new PageKey(ByteBuffer.wrap(key), ByteBuffer.wrap(position));
        PrefetchedPage prefetched = pages.remove(pageKey);
        Consumer<Neighborhood> recordPage = page -> {
            if (addReadBytes(page.entries().getRemaining())) {
                pageReads.add(new PageRead(pageKey, prefetched == null ? pageBytes : prefetched.pageBytes()));
            }
            next.accept(page);
        };
        if (prefetched == null) {
            reader.readNeighborhood(key, pageBytes, position, recordPage);
        } else {
            recordPage.accept(prefetched.page());
        }
    }

    @Override
    public void findNode(byte[] key, Consumer<NodeState> next) {
        if (addReadBytes(0)) {
            nodeReads.add(key);
        }
        NodeState state = nodes.get(ByteBuffer.wrap(key));
        if (state == null) {
            reader.findNode(key, next);
        } else {
            next.accept(state);
        }
    }

    @Override
    public void findSummary(long label, Consumer<Summary> next) {
        Summary summary = summaries.get(label);
        if (summary == null) {
            reader.findSummary(label, next);
        } else {
            next.accept(summary);
        }
    }

    /** Returns false once the reads are too large to be prefetched. */
    private boolean addReadBytes(int entryBytes) {
        readBytes += READ_BYTES + entryBytes;
        return readBytes <= MAX_PREFETCH_BYTES;
    }

    /** The entries of a page are a slice of its response's buffer. */
    private static Neighborhood copyPage(Neighborhood page) {
        ByteReader entries = page.entries();
        byte[] copy = Arrays.copyOfRange(
                entries.getArray(), entries.getPosition(), entries.getPosition() + entries.getRemaining());
        return new Neighborhood(page.degree(), new ByteReader(copy), page.nextPosition());
    }
}
