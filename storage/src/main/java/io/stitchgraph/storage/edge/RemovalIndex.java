package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store's removals, indexed by what they match. Immutable. */
final class RemovalIndex {
    /** An estimate of the heap for one listed key or entry, besides twice its bytes. */
    private static final int LISTING_OVERHEAD_BYTES = 192;

    /** A rule that selects edges by their versions, and the version of its removal. */
    record VersionRule(long version, RemovalRule rule) {}

    /** Each list has the removals that name something with one hash, newest first. */
    private record NodeListing(
            byte[] key, long version, @Nullable NodeListing next) {}

    private record EntryListing(
            EdgeView entry, long version, @Nullable EntryListing next) {}

    private final Partitioner partitioner;
    private final List<Removal> removals;
    private final List<VersionRule> versionRules;
    private final Long2LongOpenHashMap undoVersionsByLoad;
    private final ListingMap<NodeListing> nodesByHash;
    private final ListingMap<EntryListing> entriesBySortKey;
    private final ListingMap<NodeListing> exclusionsByHash;
    private long lastVersion;
    private long memoryBytes;

    RemovalIndex(Partitioner partitioner) {
        this.partitioner = partitioner;
        removals = new ArrayList<>();
        versionRules = new ArrayList<>();
        undoVersionsByLoad = new Long2LongOpenHashMap();
        nodesByHash = new ListingMap<>();
        entriesBySortKey = new ListingMap<>();
        exclusionsByHash = new ListingMap<>();
    }

    private RemovalIndex(RemovalIndex original) {
        partitioner = original.partitioner;
        removals = new ArrayList<>(original.removals);
        versionRules = new ArrayList<>(original.versionRules);
        undoVersionsByLoad = original.undoVersionsByLoad.clone();
        nodesByHash = original.nodesByHash.copy();
        entriesBySortKey = original.entriesBySortKey.copy();
        exclusionsByHash = original.exclusionsByHash.copy();
        lastVersion = original.lastVersion;
        memoryBytes = original.memoryBytes;
    }

    /** Returns an index that also has those of newRemovals, which must be ascending, that follow {@link #getLastVersion}. */
    RemovalIndex withRemovals(List<Removal> newRemovals) {
        var index = new RemovalIndex(this);
        for (Removal removal : newRemovals) {
            if (removal.version() > index.lastVersion) {
                index.lastVersion = removal.version();
                index.removals.add(removal);
                removal.rules().forEach(index::addRule);
            }
        }
        return index;
    }

    /**
     * Returns an index without the rules up to version, which must be that of a removal. Those that undo a load stay,
     * because the load's version does not count for later rules either.
     */
    RemovalIndex withoutRulesThrough(long version) {
        List<Removal> kept = new ArrayList<>();
        for (Removal removal : removals) {
            List<RemovalRule> rules = removal.rules().stream()
                    .filter(rule -> removal.version() > version || rule instanceof RemovalRule.Load)
                    .toList();
            if (removal.version() >= version || !rules.isEmpty()) {
                kept.add(new Removal(removal.version(), rules));
            }
        }
        return new RemovalIndex(partitioner).withRemovals(kept);
    }

    /** Returns the version of the last removal up to maxVersion that this index has, or 0. */
    long findLastVersion(long maxVersion) {
        return removals.reversed().stream()
                .mapToLong(Removal::version)
                .filter(version -> version <= maxVersion)
                .findFirst()
                .orElse(0);
    }

    /** The list must not be modified. */
    List<Removal> listRemovals() {
        return removals;
    }

    /** Returns the rules that list neither edges nor nodes, in version order. The list must not be modified. */
    List<VersionRule> listVersionRules() {
        return versionRules;
    }

    /** Returns how many of {@link #listVersionRules} have a version up to maxVersion. */
    int countVersionRules(long maxVersion) {
        int low = 0;
        for (int high = versionRules.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (versionRules.get(middle).version() <= maxVersion) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns whether a removal in (afterVersion, version] has a rule that lists neither edges nor nodes. */
    boolean hasVersionRule(long afterVersion, long version) {
        return versionRules.stream().anyMatch(rule -> rule.version() > afterVersion && rule.version() <= version);
    }

    /** Returns the edges that the removals in (afterVersion, version] list, each with its removal's version, from index skipCount on. */
    List<VersionedEdge> listEdges(long afterVersion, long version, long skipCount, int limit) {
        List<VersionedEdge> page = new ArrayList<>();
        long endIndex = 0;
        for (Removal removal : removals) {
            for (RemovalRule rule : removal.rules()) {
                if (removal.version() > afterVersion
                        && removal.version() <= version
                        && rule instanceof RemovalRule.Edges(List<Edge> edges)) {
                    int start = Math.clamp(skipCount - endIndex, 0, edges.size());
                    int count = Math.min(edges.size() - start, limit - page.size());
                    edges.subList(start, start + count)
                            .forEach(edge -> page.add(new VersionedEdge(edge, removal.version())));
                    endIndex += edges.size();
                }
            }
        }
        return page;
    }

    /** Returns the version of the last removal up to maxVersion that lists one of the nodes of entry, or 0. */
    long findLastNodeListing(EdgeView entry, long maxVersion) {
        return Math.max(
                findLastListing(entry.array, entry.sourceOffset, entry.sourceLength, maxVersion),
                findLastListing(entry.array, entry.targetOffset, entry.targetLength, maxVersion));
    }

    /** Returns the version of the last removal, or 0. */
    long getLastVersion() {
        return lastVersion;
    }

    long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns whether a removal up to maxVersion undoes a load with loadVersion. */
    boolean isUndone(long loadVersion, long maxVersion) {
        return undoVersionsByLoad.getOrDefault(loadVersion, Long.MAX_VALUE) <= maxVersion;
    }

    /** Returns the version of the last removal up to maxVersion that lists entry's edge or one of its nodes, or 0. */
    long findLastListing(EdgeView entry, long maxVersion) {
        long nodeVersion = findLastNodeListing(entry, maxVersion);
        for (EntryListing listing = entriesBySortKey.get(entry.sortKey); listing != null; listing = listing.next()) {
            if (listing.version() <= maxVersion && listing.entry().compareEdge(entry) == 0) {
                return Math.max(nodeVersion, listing.version());
            }
        }
        return nodeVersion;
    }

    /** Returns the version of the last removal up to maxVersion that lists the node with this key, or 0. */
    long findLastListing(byte[] array, int offset, int length, long maxVersion) {
        return findLastListing(nodesByHash, array, offset, length, maxVersion);
    }

    /** Returns whether the load with loadVersion has excluded one of the nodes of entry. */
    boolean isExcluded(EdgeView entry, long loadVersion) {
        return findLastListing(exclusionsByHash, entry.array, entry.sourceOffset, entry.sourceLength, loadVersion)
                        == loadVersion
                || findLastListing(exclusionsByHash, entry.array, entry.targetOffset, entry.targetLength, loadVersion)
                        == loadVersion;
    }

    boolean hasExclusions() {
        return !exclusionsByHash.isEmpty();
    }

    private long findLastListing(
            ListingMap<NodeListing> listingsByHash, byte[] array, int offset, int length, long maxVersion) {
        NodeListing listing =
                listingsByHash.isEmpty() ? null : listingsByHash.get(partitioner.hashKey(array, offset, length));
        for (; listing != null; listing = listing.next()) {
            if (listing.version() <= maxVersion
                    && Arrays.equals(listing.key(), 0, listing.key().length, array, offset, offset + length)) {
                return listing.version();
            }
        }
        return 0;
    }

    static long estimateBytes(RemovalRule rule) {
        return switch (rule) {
            // An edge has an entry in each direction.
            case RemovalRule.Edges(List<Edge> edges) ->
                edges.stream()
                        .mapToLong(edge -> 2
                                * estimateListingBytes(
                                        edge.source().length + edge.target().length + edge.type().length))
                        .sum();
            case RemovalRule.Nodes(List<byte[]> keys) -> estimateKeyBytes(keys);
            case RemovalRule.LoadExclusion(List<byte[]> keys) -> estimateKeyBytes(keys);
            default -> 0;
        };
    }

    private static long estimateKeyBytes(List<byte[]> keys) {
        return keys.stream().mapToLong(key -> estimateListingBytes(key.length)).sum();
    }

    private static long estimateListingBytes(int byteCount) {
        return LISTING_OVERHEAD_BYTES + 2L * byteCount;
    }

    private void addRule(RemovalRule rule) {
        memoryBytes += estimateBytes(rule);
        switch (rule) {
            case RemovalRule.Edges(List<Edge> edges) -> edges.forEach(this::addEdge);
            case RemovalRule.Nodes(List<byte[]> keys) -> keys.forEach(key -> addNode(nodesByHash, key));
            case RemovalRule.LoadExclusion(List<byte[]> keys) -> keys.forEach(key -> addNode(exclusionsByHash, key));
            case RemovalRule.Load(long loadVersion) -> {
                undoVersionsByLoad.putIfAbsent(loadVersion, lastVersion);
                versionRules.add(new VersionRule(lastVersion, rule));
            }
            case RemovalRule.VersionRange _, RemovalRule.Expiry _ ->
                versionRules.add(new VersionRule(lastVersion, rule));
        }
    }

    private void addNode(ListingMap<NodeListing> listingsByHash, byte[] key) {
        long hash = partitioner.hashKey(key);
        listingsByHash.put(hash, new NodeListing(key, lastVersion, listingsByHash.get(hash)));
    }

    private void addEdge(Edge edge) {
        var record = new ByteWriter();
        EdgeView forwardEntry = EdgeView.createFor(edge, partitioner);
        forwardEntry.writeReverseRecord(record);
        var reverseEntry = new EdgeView();
        reverseEntry.parseRecord(new ByteReader(record.toByteArray()));
        reverseEntry.updateSortKey(partitioner);
        addEntry(forwardEntry);
        addEntry(reverseEntry);
    }

    private void addEntry(EdgeView entry) {
        entriesBySortKey.put(entry.sortKey, new EntryListing(entry, lastVersion, entriesBySortKey.get(entry.sortKey)));
    }
}
