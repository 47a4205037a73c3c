package io.stitchgraph.core.merge;

import io.stitchgraph.core.GraphChanges;
import io.stitchgraph.core.Keys;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.MutableShardSet;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.core.delta.DeltaBatch;
import io.stitchgraph.core.delta.DeltaWriter;
import io.stitchgraph.core.memory.Segments;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One version's {@link GraphChanges} in reusable parallel arrays with one element for each endpoint. The endpoints 2n
 * and 2n + 1 are a pair, and the node of a ban change is paired with itself. Decoding needs no state of the stitcher.
 * The {@link ChangeResolver} then overwrites the facts that are outdated.
 */
final class ChangeBatch {
    /** The size of a label that was reported without its summary. */
    static final long NO_SUMMARY = 0;

    private static final int INITIAL_CAPACITY = 128;

    /** The key is in {@link #bytes}. */
    record BanRecord(int endpoint, boolean banned, int shardId, int keyOffset, int keyLength) {}

    /** The input, and then what the stitcher appends. Every offset refers to its array. */
    final ByteWriter bytes = new ByteWriter();

    final List<BanRecord> banRecords = new ArrayList<>();

    /** NONE for a key. */
    long[] labels = new long[INITIAL_CAPACITY];

    /** The hash of the key or of the label. */
    long[] hashes = new long[INITIAL_CAPACITY];

    /** The start of the key, or of the label's encoded shard set. */
    int[] offsets = new int[INITIAL_CAPACITY];

    /** Undefined for a label. */
    int[] lengths = new int[INITIAL_CAPACITY];

    // Undefined for a key.
    long[] sizes = new long[INITIAL_CAPACITY];
    long[] bannedCounts = new long[INITIAL_CAPACITY];

    int endpointCount;

    private final Partitioner partitioner;

    ChangeBatch(Partitioner partitioner) {
        this.partitioner = partitioner;
    }

    /** Replaces the content with the remaining bytes of each reader, without advancing the readers. */
    void decodeChanges(List<ByteReader> changes) {
        bytes.truncate(0);
        banRecords.clear();
        for (ByteReader report : changes) {
            bytes.writeRaw(report.getArray(), report.getPosition(), report.getRemaining());
        }
        int inputLength = bytes.getLength();
        Segments.appendPadding(bytes);
        readRecords(new ByteReader(bytes.getArray(), 0, inputLength));
        hashEndpoints(bytes.getArray());
    }

    /** Reads the encoded {@code Summary} of endpoint from a reader of {@link #bytes}, up to its shard set. */
    void readSummary(ByteReader reader, int endpoint) {
        sizes[endpoint] = reader.readVarint();
        bannedCounts[endpoint] = DeltaBatch.checkBannedCount(reader.readVarint(), sizes[endpoint]);
        offsets[endpoint] = reader.getPosition();
    }

    private void readRecords(ByteReader reader) {
        int count = 0;
        for (; reader.hasRemaining(); count += 2) {
            if (count == labels.length) {
                growArrays(2 * count);
            }
            if ((reader.getArray()[reader.getPosition()] & GraphChanges.KIND_MASK) == GraphChanges.BAN_CHANGE) {
                readBanChange(reader, count);
            } else {
                readEndpoint(reader, count);
                readEndpoint(reader, count + 1);
            }
        }
        endpointCount = count;
    }

    private void readBanChange(ByteReader reader, int endpoint) {
        boolean banned = reader.readVarint() >>> GraphChanges.KIND_BITS != 0;
        readEndpoint(new ByteReader(reader.getArray(), reader.getPosition(), reader.getRemaining()), endpoint + 1);
        readEndpoint(reader, endpoint);
        boolean isKey = labels[endpoint] == Labels.NONE;
        int length = isKey ? lengths[endpoint] : Keys.checkLength(reader.readVarint());
        int offset = isKey ? offsets[endpoint] : reader.skipBytes(length);
        int shardId = partitioner.getShard(partitioner.hashKey(reader.getArray(), offset, length));
        banRecords.add(new BanRecord(endpoint, banned, shardId, offset, length));
    }

    private void readEndpoint(ByteReader reader, int endpoint) {
        int headerOffset = reader.getPosition();
        long header = reader.readVarint();
        if ((header & GraphChanges.KIND_MASK) != GraphChanges.NEW_KEY) {
            readLabel(reader, header, endpoint);
            return;
        }
        int length = Keys.checkLength(header >>> GraphChanges.KIND_BITS);
        if (reader.getPosition() - headerOffset != DeltaWriter.countNodeHeaderBytes(length)) {
            throw new CorruptDataException("the varint of keyLength=" + length + " has redundant bytes");
        }
        labels[endpoint] = Labels.NONE;
        lengths[endpoint] = length;
        offsets[endpoint] = reader.skipBytes(length);
    }

    private void readLabel(ByteReader reader, long header, int endpoint) {
        int kind = (int) header & GraphChanges.KIND_MASK;
        if (kind == GraphChanges.BAN_CHANGE) {
            throw new CorruptDataException("header=" + header + " does not start an endpoint");
        }
        labels[endpoint] = Labels.checkLabel(header >>> GraphChanges.KIND_BITS, partitioner.getShardCount());
        if (kind == GraphChanges.BARE_LABEL) {
            sizes[endpoint] = NO_SUMMARY;
            return;
        }
        readSummary(reader, endpoint);
        MutableShardSet.skipEncoded(reader);
    }

    private void hashEndpoints(byte[] array) {
        for (int endpoint = 0; endpoint < endpointCount; endpoint++) {
            hashes[endpoint] = labels[endpoint] == Labels.NONE
                    ? partitioner.hashKey(array, offsets[endpoint], lengths[endpoint])
                    : Window.hashLabel(labels[endpoint]);
        }
    }

    private void growArrays(int capacity) {
        labels = Arrays.copyOf(labels, capacity);
        hashes = new long[capacity];
        offsets = Arrays.copyOf(offsets, capacity);
        lengths = Arrays.copyOf(lengths, capacity);
        sizes = Arrays.copyOf(sizes, capacity);
        bannedCounts = Arrays.copyOf(bannedCounts, capacity);
    }
}
