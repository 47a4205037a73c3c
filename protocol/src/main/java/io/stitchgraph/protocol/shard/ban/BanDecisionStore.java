package io.stitchgraph.protocol.shard.ban;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.BareNode;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.storage.edge.EdgeStore;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last ban request and the last unban request of each key of one shard, on disk. They are the records of an {@link
 * EdgeStore} of their own, so a checkpoint writes only the new ones. A record is an edge from the key to the requested
 * state. The store keeps each edge's lowest version, so versions are stored in descending order. Only the first byte
 * of a target counts: release 0.5.0 appended the export that a state came from.
 *
 * <p>A request that a client may send twice also leaves a <i>receipt</i> for each key: a decision under a key that no node
 * has. A write of nodes leaves a record that is no decision, so a salvage has those nodes without the labels.
 *
 * <p>A <i>note</i> is a record whose target has its version and a {@link BanNote}. Once a key has one, each of its later
 * changes gets one, so the last note is that of the node's current state. Owned by the event loop.
 */
public final class BanDecisionStore {
    private static final byte[] BAN = {'b'};
    private static final byte[] UNBAN = {'u'};
    private static final byte[] NEW_NODE = {'n'};
    private static final byte NOTE = 'r';
    private static final byte[] TYPE = {'d'};
    private static final byte[] START = {};
    private static final int PURGE_SLICE_RECORD_COUNT = 1024;

    /** No UTF-8 has this byte. */
    private static final byte RECEIPT_PREFIX = (byte) 0xFF;

    private final EdgeStore records;
    private LongSupplier oldestVersion = () -> 0;
    private Supplier<BiPredicate<byte[], Long>> obsoleteTests = () -> (_, _) -> false;

    public BanDecisionStore(EdgeStore records) {
        this.records = records;
    }

    /**
     * No read passes on a record that is obsolete at the time of its callback.
     *
     * @param newOldestVersion gives the version up to which records can be obsolete. All receipts up to it are.
     * @param newObsoleteTests gives a thread-safe test of a node's key and a record's version
     */
    public void setObsoleteFilter(LongSupplier newOldestVersion, Supplier<BiPredicate<byte[], Long>> newObsoleteTests) {
        oldestVersion = newOldestVersion;
        obsoleteTests = newObsoleteTests;
    }

    /** Returns the lowest version at which the records may be read, or on which a request may be based. */
    public long getOldestVersion() {
        return oldestVersion.getAsLong();
    }

    /**
     * Rewrites the files without the obsolete records, if there is one. The merge tests each record as it passes, so the memory
     * does not depend on their number. Passes false if the store cannot be read, and never answers if it is restored or closed
     * during the rewrite.
     */
    public void dropObsoleteRecords(BooleanConsumer onDone) {
        dropObsoleteRecords(createObsoleteTest(), START, onDone);
    }

    /** See {@link EdgeStore#estimateMissingPurgeBytes}. */
    public long estimateMissingPurgeBytes() {
        return records.estimateMissingPurgeBytes();
    }

    private void dropObsoleteRecords(BiPredicate<byte[], Long> isObsolete, byte[] position, BooleanConsumer onDone) {
        records.scanEdges(invertVersion(0), position, PURGE_SLICE_RECORD_COUNT, slice -> {
            if (slice == null) {
                onDone.accept(false);
                return;
            }
            byte[] nextPosition = slice.nextPosition();
            if (slice.items().stream()
                    .anyMatch(stored -> isObsolete.test(stored.edge().source(), stored.version()))) {
                records.dropEntries(isObsolete, () -> onDone.accept(true));
            } else if (nextPosition != null) {
                dropObsoleteRecords(isObsolete, nextPosition, onDone);
            } else {
                onDone.accept(true);
            }
        });
    }

    /**
     * Returns a thread-safe test of a record's key and stored version. A receipt follows its request's basedOnVersion, so every
     * copy of a request with an obsolete receipt is refused as expired.
     */
    private BiPredicate<byte[], Long> createObsoleteTest() {
        long lastReceiptVersion = getOldestVersion();
        BiPredicate<byte[], Long> isObsolete = obsoleteTests.get();
        return (key, storedVersion) -> key[0] == RECEIPT_PREFIX
                ? invertVersion(storedVersion) <= lastReceiptVersion
                : isObsolete.test(key, invertVersion(storedVersion));
    }

    private Stream<VersionedEdge> omitObsoleteRecords(List<VersionedEdge> storedRecords) {
        BiPredicate<byte[], Long> isObsolete = createObsoleteTest();
        return storedRecords.stream()
                .filter(stored -> !isObsolete.test(stored.edge().source(), stored.version()));
    }

    public static byte[] createReceiptKey(long requestHash, byte[] key) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(RECEIPT_PREFIX)
                .putLong(requestHash)
                .putLong(Hashing.komihash5_0().hashBytesToLong(key))
                .array();
    }

    public void addDecisions(WriteBatch.BanWrite write, boolean banned, long version) {
        addRecords(write.keys(), banned ? BAN : UNBAN, version);
        write.notedKeys().stream()
                .collect(Collectors.partitioningBy(
                        WriteBatch.NotedKey::isRepeat,
                        Collectors.mapping(noted -> write.keys().get(noted.index()), Collectors.toList())))
                .forEach((isRepeat, keys) -> {
                    if (!keys.isEmpty()) {
                        var target = new ByteWriter()
                                .writeByte(NOTE)
                                .writeVarint(version)
                                .writeBoolean(banned)
                                .writeBoolean(isRepeat);
                        write.note().encode(target);
                        addRecords(keys, target.toByteArray(), version);
                    }
                });
    }

    public void addNewNodes(List<byte[]> keys, long version) {
        if (!keys.isEmpty()) {
            addRecords(keys, NEW_NODE, version);
        }
    }

    private void addRecords(List<byte[]> keys, byte[] target, long version) {
        var writer = new ByteWriter();
        for (byte[] key : keys) {
            new Edge(key, target, TYPE).encode(writer);
        }
        records.addEdges(invertVersion(version), writer.toByteArray(), 0, writer.getLength());
    }

    /** Passes the decisions of those distinct keys that have one, or null if the store is damaged or closed. */
    public void readDecisions(List<byte[]> keys, Consumer<@Nullable Map<ByteBuffer, BanDecision>> callback) {
        readRecords(keys, found -> callback.accept(found == null ? null : found.getDecisions()));
    }

    /** Like {@link #readDecisions}, with the notes. */
    public void readRecords(List<byte[]> keys, Consumer<@Nullable BanRecords> callback) {
        readSlice(keys, START, new ArrayList<>(), callback);
    }

    /** Passes the changes of a slice with their notes, or null like readDecisions. */
    public void addNotes(Slice<BanChange> changes, Consumer<@Nullable Slice<BanChange>> callback) {
        readRecords(
                selectNodeKeys(changes.items().stream().map(BanChange::node)),
                found -> callback.accept(
                        found == null
                                ? null
                                : new Slice<>(
                                        changes.items().stream()
                                                .map(found::addNoteTo)
                                                .toList(),
                                        changes.nextPosition())));
    }

    /** Like {@link #scanKeys}, for the bans that changed only the note of a banned node. */
    public void scanRepeats(
            long afterVersion, byte[] position, int limit, Consumer<@Nullable Slice<BanChange>> callback) {
        scanRecords(
                afterVersion,
                position,
                limit,
                items -> items.filter(BanDecisionStore::isNote)
                        .map(BanDecisionStore::decodeNote)
                        .filter(BanRecords.StoredNote::isRepeat)
                        .map(BanRecords.StoredNote::change)
                        .toList(),
                callback);
    }

    /** Passes the nodes that have a record after afterVersion among up to limit records, or null like readDecisions. */
    public void scanKeys(long afterVersion, byte[] position, int limit, Consumer<@Nullable Slice<byte[]>> callback) {
        scanRecords(
                afterVersion,
                position,
                limit,
                items -> selectNodeKeys(items.map(stored -> stored.edge().source())),
                callback);
    }

    /** Like {@link #scanKeys}, for the records of {@link #addNewNodes}. */
    public void scanNewNodes(
            long afterVersion, byte[] position, int limit, Consumer<@Nullable Slice<BareNode>> callback) {
        scanRecords(
                afterVersion,
                position,
                limit,
                items -> items.filter(BanDecisionStore::isNewNode)
                        .map(stored -> new BareNode(stored.edge().source(), invertVersion(stored.version())))
                        .toList(),
                callback);
    }

    /** Returns the distinct keys that are not those of receipts. */
    public static List<byte[]> selectNodeKeys(Stream<byte[]> keys) {
        return keys.filter(key -> key[0] != RECEIPT_PREFIX)
                .map(ByteBuffer::wrap)
                .distinct()
                .map(ByteBuffer::array)
                .toList();
    }

    private <T> void scanRecords(
            long afterVersion,
            byte[] position,
            int limit,
            Function<Stream<VersionedEdge>, List<T>> toItems,
            Consumer<@Nullable Slice<T>> callback) {
        records.scanEdges(
                invertVersion(afterVersion + 1),
                position,
                limit,
                slice -> callback.accept(
                        slice == null
                                ? null
                                : new Slice<>(
                                        toItems.apply(omitObsoleteRecords(slice.items())), slice.nextPosition())));
    }

    private void readSlice(
            List<byte[]> keys, byte[] position, List<VersionedEdge> found, Consumer<@Nullable BanRecords> callback) {
        int keyCount = Math.min(keys.size(), EdgeStore.MAX_SOURCE_COUNT);
        records.readEdges(keys.subList(0, keyCount), invertVersion(0), position, Integer.MAX_VALUE, slice -> {
            if (slice == null) {
                callback.accept(null);
                return;
            }
            found.addAll(slice.items());
            byte[] nextPosition = slice.nextPosition();
            if (nextPosition != null) {
                readSlice(keys, nextPosition, found, callback);
            } else if (keyCount < keys.size()) {
                readSlice(keys.subList(keyCount, keys.size()), START, found, callback);
            } else {
                callback.accept(decodeRecords(found));
            }
        });
    }

    private BanRecords decodeRecords(List<VersionedEdge> storedRecords) {
        var found = new BanRecords();
        omitObsoleteRecords(storedRecords).forEach(stored -> {
            if (isNote(stored)) {
                found.addNote(decodeNote(stored));
            } else {
                found.addDecision(stored.edge().source(), decodeRecord(stored));
            }
        });
        return found;
    }

    private static boolean isNote(VersionedEdge stored) {
        return stored.edge().target()[0] == NOTE;
    }

    private static BanRecords.StoredNote decodeNote(VersionedEdge stored) {
        var reader = new ByteReader(stored.edge().target());
        reader.skipBytes(1);
        long version = reader.readVarint();
        boolean banned = reader.readBoolean();
        boolean isRepeat = reader.readBoolean();
        return new BanRecords.StoredNote(
                new BanChange(stored.edge().source(), banned, version, BanNote.decode(reader)), isRepeat);
    }

    private static boolean isNewNode(VersionedEdge stored) {
        return stored.edge().target()[0] == NEW_NODE[0];
    }

    /** Release 0.5.0 also wrote records of the kind 'l', which are no decisions. */
    private static BanDecision decodeRecord(VersionedEdge stored) {
        byte kind = stored.edge().target()[0];
        return kind == BAN[0] || kind == UNBAN[0]
                ? BanDecision.createFor(kind == BAN[0], invertVersion(stored.version()))
                : BanDecision.NONE;
    }

    private static long invertVersion(long version) {
        return WriteBatch.NO_LOOKUPS - version;
    }
}
