package io.stitchgraph.protocol.gateway.lookup;

import io.stitchgraph.core.Summary;
import io.stitchgraph.core.SummaryReference;
import io.stitchgraph.core.SummaryRotation;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.gateway.call.Dispatcher;
import io.stitchgraph.protocol.gateway.call.ItemBatch;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Follows a {@link SummaryReference} for the lookups that got it. One call is enough, except at a version that the stitcher
 * did not make, such as a step of a restore: its period may have no record yet, and the search continues in the one
 * before. Owned by the event loop.
 */
final class SummarySearch extends ItemBatch<Lookups.Listener> {
    private final ServerContext context;
    private final Dispatcher dispatcher;
    private final HeavyCache heavyCache;
    private final long label;
    private final SummaryReference reference;
    private final long homeVersion;
    private long searchedVersion;

    /** homeVersion is the version of the replica that returned reference. */
    SummarySearch(
            ServerContext context,
            Dispatcher dispatcher,
            HeavyCache heavyCache,
            long label,
            SummaryReference reference,
            long homeVersion) {
        this.context = context;
        this.dispatcher = dispatcher;
        this.heavyCache = heavyCache;
        this.label = label;
        this.reference = reference;
        this.homeVersion = homeVersion;
    }

    void start() {
        Summary totals = heavyCache.findSummary(label, reference.version());
        if (totals != null) {
            finishSearch(totals);
        } else {
            searchShard(reference.shardId(), reference.version());
        }
    }

    @Override
    public void handleResponse(CallResponse response) {
        List<Summary> found = GroupRequest.Scan.decodeSlice(response.payload(), Summary::decode)
                .items();
        if (!found.isEmpty()) {
            heavyCache.addSearchResult(label, reference.version(), found.getFirst());
            finishSearch(found.getFirst());
            return;
        }
        SummaryRotation rotation = context.settings().createSummaryRotation();
        long version =
                context.view().getMetadata().content().findLastUsed(rotation.getVersionBeforePeriod(searchedVersion));
        if (version > 0) {
            searchShard(rotation.getShard(label, version), version);
        } else {
            finishSearch(null);
        }
    }

    private void searchShard(int shardId, long version) {
        searchedVersion = version;
        context.addCount(Counter.SUMMARY_SEARCHES, 1);
        dispatcher.startCall(
                shardId, new GroupRequest.Scan(GroupRequest.Scan.Kind.SUMMARY, label, version, new byte[0], 1), this);
    }

    private void finishSearch(@Nullable Summary totals) {
        Summary summary = totals == null ? null : new Summary(totals.size(), totals.bannedCount(), reference.shards());
        for (int item = 0; item < owners.size(); item++) {
            if (!owners.get(item).getRequest().isDone()) {
                owners.get(item).handleSummary(indexes.getInt(item), summary, homeVersion);
            }
        }
    }
}
