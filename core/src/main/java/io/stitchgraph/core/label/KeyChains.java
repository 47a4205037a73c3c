package io.stitchgraph.core.label;

import static io.stitchgraph.core.memory.PagedArena.NULL;

import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.memory.HashIndex;
import io.stitchgraph.core.memory.PagedArena;
import io.stitchgraph.core.memory.Prefetcher;
import io.stitchgraph.platform.Memory;
import java.util.function.Consumer;

/**
 * Finds the records of a key in a {@link LabelForest}. Single-threaded.
 *
 * <p>A key has one record until a removal moves or removes its node. That adds a <em>successor</em>: a record under
 * another label, or a <em>tombstone</em> without one. The hash index has the newest record, and each successor refers to
 * its predecessor. At a version, the key's state is that of the first record of this chain that exists. So only a read of
 * an older version follows a chain.
 */
final class KeyChains {
    private final Partitioner partitioner;
    private final ForestRecords records;
    private final PagedArena arena;
    private final HashIndex newestRecords;
    private final byte[] keyBuffer = new byte[Keys.MAX_LENGTH];

    KeyChains(Partitioner partitioner, ForestRecords records, Memory memory, Prefetcher prefetcher) {
        this.partitioner = partitioner;
        this.records = records;
        this.arena = records.getArena();
        this.newestRecords = new HashIndex(memory, prefetcher, arena, this::hashKey);
    }

    HashIndex getHashIndex() {
        return newestRecords;
    }

    /** Returns the newest record of a key, which may be hidden or a tombstone, or NULL. */
    long findNewest(byte[] key, int offset, int length, long hash) {
        return findNewest(key, offset, length, hash, newestRecords.getOwnProbe());
    }

    long findNewest(byte[] key, int offset, int length, long hash, HashIndex.Probe probe) {
        long record = newestRecords.findFirstCandidate(hash, probe);
        while (record != NULL && !records.hasKey(record, key, offset, length)) {
            record = newestRecords.findNextCandidate(probe);
        }
        return record;
    }

    /** Like the other overload, for the key of record. */
    long findNewest(long record) {
        int length = records.readKey(record, keyBuffer);
        return findNewest(keyBuffer, 0, length, partitioner.hashKey(keyBuffer, 0, length));
    }

    /** Like {@link #findNewest}, for the key with hash. */
    long findNewestByHash(long hash) {
        long record = newestRecords.findFirstCandidate(hash);
        while (record != NULL && hashKey(record) != hash) {
            record = newestRecords.findNextCandidate();
        }
        return record;
    }

    /** Passes each key with that {@link Partitioner#getFingerprint}, whatever its records are. */
    void forEachKey(int fingerprint, Consumer<byte[]> consumer) {
        newestRecords.forEachCandidate(
                Partitioner.expandFingerprint(fingerprint, 0),
                Partitioner.expandFingerprint(fingerprint, -1),
                record -> {
                    if (Partitioner.getFingerprint(hashKey(record)) == fingerprint) {
                        consumer.accept(records.copyKey(record));
                    }
                });
    }

    /** Starts the chain of a key with record. oldNewest must be the result of the last {@link #findNewest}. */
    void setNewest(long hash, long oldNewest, long record) {
        if (oldNewest == NULL) {
            newestRecords.insertEntry(hash, record);
        } else {
            newestRecords.replaceCandidate(record);
        }
    }

    /** Returns the first record from newest on that is not hidden, or NULL. */
    long skipHidden(long newest) {
        long record = newest;
        while (record != NULL && arena.isHidden(record)) {
            record = records.getPredecessor(record);
        }
        return record;
    }

    /** Returns the last hidden record of the chain that starts with the hidden record newest. */
    long findOldestHidden(long newest) {
        long predecessor = records.getPredecessor(newest);
        return predecessor != NULL && arena.isHidden(predecessor) ? findOldestHidden(predecessor) : newest;
    }

    /** Returns whether an arbitrary address is a record of some chain. */
    boolean containsRecord(long address) {
        if (!records.isKeyReadable(address)) {
            return false;
        }
        long record = findNewest(address);
        while (record != NULL && record != address) {
            record = records.getPredecessor(record);
        }
        return record != NULL;
    }

    /** Returns whether the node of a record in a chain was removed after that record, at or before version. */
    boolean isRemovedBy(long record, long version) {
        if (records.isShadowed(record)) {
            for (long later = findNewest(record); later != record; later = records.getPredecessor(later)) {
                if (records.isTombstone(later) && records.getVersion(later) <= version) {
                    return true;
                }
            }
        }
        return false;
    }

    long hashKey(long record) {
        return partitioner.hashKey(keyBuffer, 0, records.readKey(record, keyBuffer));
    }
}
