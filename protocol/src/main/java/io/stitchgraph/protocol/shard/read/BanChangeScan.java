package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.core.Slice;
import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.shard.ban.BanDecisionStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The scans that combine the ban changes of the labels with the notes of the store. A null slice refuses the scan. */
final class BanChangeScan {
    /** Begins the position of an export once it is past the labels' changes. No varint is written this way. */
    private static final byte[] REPEATS_PREFIX = {(byte) 0x80, 0};

    /** A change with its note can take 1 KiB, and is decoded on the event loops of the replica and the gateway. */
    private static final int MAX_EXPORTED_CHANGES = 256;

    private BanChangeScan() {}

    /** The position of a scan of one node has its key and the version of the last listed change. */
    static byte[] decodeKey(GroupRequest.Scan scan) {
        return new ByteReader(scan.position()).readBytes();
    }

    static void readNote(BanDecisionStore store, GroupRequest.Scan scan, Consumer<@Nullable Slice<BanNote>> callback) {
        byte[] key = decodeKey(scan);
        store.readRecords(
                List.of(key),
                records -> callback.accept(
                        records == null
                                ? null
                                : new Slice<>(
                                        List.of(Objects.requireNonNullElse(
                                                records.findNote(key, scan.version()), BanNote.NONE)),
                                        null)));
    }

    /** A node's history is linked backward, so this visits all of its changes after the position. */
    static void readHistory(
            LabelIndex index,
            BanDecisionStore store,
            GroupRequest.Scan scan,
            Consumer<@Nullable Slice<BanChange>> callback) {
        var position = new ByteReader(scan.position());
        byte[] key = position.readBytes();
        var listed = new ByteReader(position.readBytes());
        long listedVersion = Math.max(
                listed.hasRemaining() ? listed.readVarint() : 0,
                index.findLastRemoval(key, scan.version()).unbanVersion());
        var changes = new ArrayDeque<BanChange>();
        for (long version = scan.version(); version > listedVersion; ) {
            BanDecision last = index.findLastBanChanges(key, version);
            version = last.getVersion(last.isBanned());
            if (version > listedVersion) {
                changes.addFirst(new BanChange(key, last.isBanned(), version--));
            }
            if (changes.size() > scan.limit() + 1) {
                changes.removeLast();
            }
        }
        store.readRecords(
                List.of(key),
                records -> callback.accept(
                        records == null
                                ? null
                                : createPage(
                                        Stream.concat(
                                                        changes.stream().map(records::addNoteTo),
                                                        records.streamRepeats(key, listedVersion, scan.version()))
                                                .sorted(Comparator.comparingLong(BanChange::version))
                                                .toList(),
                                        scan.limit())));
    }

    /** Like the labels, it omits what precedes the removal of a node. labels gives the index, or null if it is gone. */
    static void readShard(
            Supplier<@Nullable LabelIndex> labels,
            BanDecisionStore store,
            GroupRequest.Scan scan,
            Consumer<@Nullable Slice<BanChange>> callback) {
        byte[] position = scan.position();
        int limit = Math.min(scan.limit(), MAX_EXPORTED_CHANGES);
        if (!Arrays.equals(
                position,
                0,
                Math.min(position.length, REPEATS_PREFIX.length),
                REPEATS_PREFIX,
                0,
                REPEATS_PREFIX.length)) {
            Slice<BanChange> changes = Objects.requireNonNull(labels.get())
                    .listBanChanges(scan.getAfterVersion(), scan.version(), position, limit);
            store.addNotes(
                    new Slice<>(changes.items(), Objects.requireNonNullElse(changes.nextPosition(), REPEATS_PREFIX)),
                    callback);
            return;
        }
        store.scanRepeats(
                scan.label(), Arrays.copyOfRange(position, REPEATS_PREFIX.length, position.length), limit, slice -> {
                    LabelIndex index = labels.get();
                    if (slice == null || index == null) {
                        callback.accept(null);
                        return;
                    }
                    byte[] next = slice.nextPosition();
                    callback.accept(new Slice<>(
                            slice.items().stream()
                                    .filter(change -> change.version() <= scan.version()
                                            && change.version()
                                                    > index.findLastRemoval(change.node(), scan.version())
                                                            .unbanVersion())
                                    .toList(),
                            next == null
                                    ? null
                                    : new ByteWriter()
                                            .writeRaw(REPEATS_PREFIX, 0, REPEATS_PREFIX.length)
                                            .writeRaw(next, 0, next.length)
                                            .toByteArray()));
                });
    }

    private static Slice<BanChange> createPage(List<BanChange> changes, int limit) {
        if (changes.size() <= limit) {
            return new Slice<>(changes, null);
        }
        BanChange last = changes.get(limit - 1);
        return new Slice<>(
                changes.subList(0, limit),
                GroupRequest.Scan.encodeNeighborPosition(
                        last.node(),
                        new ByteWriter().writeVarint(last.version()).toByteArray()));
    }
}
