package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.Slice;
import io.stitchgraph.core.delta.ChangeEvent;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.FeedPosition;
import io.stitchgraph.protocol.message.GroupRequest;
import io.stitchgraph.protocol.message.ShardUpdate;
import io.stitchgraph.protocol.shard.label.LabelStore;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lists one shard's events of the change feed from its delta history. The deltas are decoded off the event loop. */
final class ChangeScan {
    /** About a millisecond of decoding. */
    private static final int MAX_DELTA_BYTES = 256 << 10;

    private ChangeScan() {}

    /** The slice has no nextPosition if it has every event up to the scan's version. It is null at a gap in the history. */
    static void readSlice(
            ServerContext context,
            LabelStore labels,
            GroupRequest.Scan scan,
            Consumer<@Nullable Slice<ChangeEvent>> callback) {
        FeedPosition start = FeedPosition.decode(new ByteReader(scan.position()));
        if (start.afterVersion()
                >= Math.min(scan.version(), labels.getNewestBlock().version())) {
            callback.accept(new Slice<>(List.of(), null));
            return;
        }
        labels.scanBlocks(
                start.afterVersion(),
                context.getKnob("changeScanBytes", 64, MAX_DELTA_BYTES),
                update -> listEvents(update, context.settings().shardCount(), start, scan),
                slice -> callback.accept(slice.orElse(null)));
    }

    private static Slice<ChangeEvent> listEvents(
            ShardUpdate update, int shardCount, FeedPosition start, GroupRequest.Scan scan) {
        List<ChangeEvent> events = new ArrayList<>();
        for (DeltaBlock block : update.blocks()) {
            if (block.version() > scan.version()) {
                break;
            }
            List<ChangeEvent> blockEvents =
                    ChangeEvent.listEvents(start.shardId(), shardCount, block.version(), block.deltas());
            for (int index = block.version() == start.afterVersion() + 1 ? start.skipCount() : 0;
                    index < blockEvents.size();
                    index++) {
                if (events.size() == scan.limit()) {
                    return createSlice(events, new FeedPosition(block.version() - 1, start.shardId(), index));
                }
                events.add(blockEvents.get(index));
            }
        }
        return update.version() >= scan.version()
                ? new Slice<>(events, null)
                : createSlice(events, new FeedPosition(update.version(), start.shardId(), 0));
    }

    private static Slice<ChangeEvent> createSlice(List<ChangeEvent> events, FeedPosition next) {
        return new Slice<>(events, next.encode(new ByteWriter()).toByteArray());
    }
}
