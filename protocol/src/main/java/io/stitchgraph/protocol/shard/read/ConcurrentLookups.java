package io.stitchgraph.protocol.shard.read;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.protocol.message.Bytes;
import io.stitchgraph.protocol.message.CallRequest;
import io.stitchgraph.protocol.message.CallResponse;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Answers lookups from {@link PublishedLabels} on another loop than their replica's, and never waits. Owned by that loop. */
public final class ConcurrentLookups {
    private final IntFunction<@Nullable PublishedLabels> labelsByShard;
    private final LookupExecutor executor = new LookupExecutor(this::lockIndex);
    private final List<LabelIndex> lockedIndexes = new ArrayList<>();

    public ConcurrentLookups(IntFunction<@Nullable PublishedLabels> labelsByShard) {
        this.labelsByShard = labelsByShard;
    }

    /** Returns null if the replica must answer: request is no lookup, or the index lacks its version or is being written. */
    public @Nullable CallResponse tryAnswer(CallRequest request) {
        PublishedLabels labels = labelsByShard.apply(request.groupId());
        if (labels == null || !(request.groupRequest() instanceof GroupRequest.Lookup lookup)) {
            return null;
        }
        try {
            if (lockIndex(request.groupId(), lookup.minVersion()) == null) {
                return null;
            }
            long version = labels.findReadableVersion();
            Bytes results = executor.executeLookup(lookup, labels.index(), version);
            return new CallResponse(request.callId(), CallResponse.Status.OK, version, results);
        } finally {
            lockedIndexes.forEach(LabelIndex::unlockForReading);
            lockedIndexes.clear();
        }
    }

    private @Nullable LabelIndex lockIndex(int shardId, long version) {
        PublishedLabels labels = labelsByShard.apply(shardId);
        if (labels == null || !labels.index().tryLockForReading()) {
            return null;
        }
        lockedIndexes.add(labels.index());
        return labels.findReadableVersion() >= version ? labels.index() : null;
    }
}
