package io.stitchgraph.protocol.shard;

import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.Edge;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.api.SourceExport;
import io.stitchgraph.protocol.message.WriteBatch;
import io.stitchgraph.storage.EdgeStore;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last ban request and the last unban request of each key of one shard, on disk. They are the records of an {@link
 * EdgeStore} of their own, so a checkpoint writes only the new ones. A record is an edge from the key to the requested
 * state. The store keeps each edge's lowest version, so versions are stored in descending order. The target
 * of an export's state also has its {@link SourceExport}, so it overwrites neither a user's request nor another export's.
 *
 * <p>A request that a client may send twice also leaves a <i>receipt</i> for each key: a decision under a key that no node
 * has. Owned by the event loop.
 */
final class BanDecisionStore {
    private static final byte[] BAN = {'b'};
    private static final byte[] UNBAN = {'u'};
    private static final byte[] TYPE = {'d'};
    private static final byte[] START = {};

    /** No UTF-8 has this byte. */
    private static final byte RECEIPT_PREFIX = (byte) 0xFF;

    private final EdgeStore records;

    BanDecisionStore(EdgeStore records) {
        this.records = records;
    }

    static byte[] createReceiptKey(long requestHash, byte[] key) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(RECEIPT_PREFIX)
                .putLong(requestHash)
                .putLong(Hashing.komihash5_0().hashBytesToLong(key))
                .array();
    }

    void addDecisions(List<byte[]> keys, boolean banned, @Nullable SourceExport export, long version) {
        byte[] state = banned ? BAN : UNBAN;
        byte[] target = export == null
                ? state
                : export.encode(new ByteWriter().writeByte(state[0])).toByteArray();
        var writer = new ByteWriter();
        keys.forEach(key -> new Edge(key, target, TYPE).encode(writer));
        records.addEdges(invertVersion(version), writer.toByteArray(), 0, writer.getLength());
    }

    /** Passes the decisions of those distinct keys that have one, or null if the store is damaged or closed. */
    void readDecisions(List<byte[]> keys, Consumer<@Nullable Map<ByteBuffer, BanRecord>> callback) {
        readSlice(keys, START, new HashMap<>(), callback);
    }

    /** Passes the nodes that have a decision after afterVersion among up to limit records, or null like readDecisions. */
    void scanKeys(long afterVersion, byte[] position, int limit, Consumer<@Nullable Slice<byte[]>> callback) {
        records.scanEdges(invertVersion(afterVersion + 1), position, limit, slice -> {
            if (slice == null) {
                callback.accept(null);
                return;
            }
            Stream<byte[]> keys =
                    slice.items().stream().map(stored -> stored.edge().source());
            callback.accept(new Slice<>(selectNodeKeys(keys), slice.nextPosition()));
        });
    }

    /** Returns the distinct keys that are not those of receipts. */
    static List<byte[]> selectNodeKeys(Stream<byte[]> keys) {
        return keys.filter(key -> key[0] != RECEIPT_PREFIX)
                .map(ByteBuffer::wrap)
                .distinct()
                .map(ByteBuffer::array)
                .toList();
    }

    private void readSlice(
            List<byte[]> keys,
            byte[] position,
            Map<ByteBuffer, BanRecord> decisions,
            Consumer<@Nullable Map<ByteBuffer, BanRecord>> callback) {
        int keyCount = Math.min(keys.size(), EdgeStore.MAX_SOURCE_COUNT);
        records.readEdges(keys.subList(0, keyCount), invertVersion(0), position, Integer.MAX_VALUE, slice -> {
            if (slice == null) {
                callback.accept(null);
                return;
            }
            for (VersionedEdge stored : slice.items()) {
                decisions.merge(ByteBuffer.wrap(stored.edge().source()), decodeRecord(stored), BanRecord::mergeWith);
            }
            byte[] nextPosition = slice.nextPosition();
            if (nextPosition != null) {
                readSlice(keys, nextPosition, decisions, callback);
            } else if (keyCount < keys.size()) {
                readSlice(keys.subList(keyCount, keys.size()), START, decisions, callback);
            } else {
                callback.accept(decisions);
            }
        });
    }

    private static BanRecord decodeRecord(VersionedEdge stored) {
        var reader = new ByteReader(stored.edge().target());
        boolean banned = reader.readByte() == BAN[0];
        long version = invertVersion(stored.version());
        return reader.hasRemaining()
                ? new BanRecord(
                        BanDecision.NONE,
                        List.of(new BanRecord.ExportState(SourceExport.decode(reader), banned, version)))
                : new BanRecord(BanDecision.createFor(banned, version), List.of());
    }

    private static long invertVersion(long version) {
        return WriteBatch.NO_FACTS - version;
    }
}
