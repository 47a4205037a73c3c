package io.stitchgraph.core.merge;

import io.stitchgraph.core.HeavyUpdate;
import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Summary;
import io.stitchgraph.core.label.LabelIndex;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the largest light components whose home is one shard. Each step may read another version from the request's
 * startVersion on, because the {@link ComponentRanking} sees every later change itself. Single-threaded.
 */
public final class RankingScan {
    /** Asks a shard for the components that have not changed since startVersion. */
    public record Request(int shardId, long startVersion) {}

    /**
     * One shard's answer.
     *
     * @param components with their totals at version
     * @param maxOmittedSize at least the size of every other light component that has not changed since startVersion
     */
    public record Result(Request request, long version, List<HeavyUpdate> components, long maxOmittedSize) {}

    private final Request request;
    private final LargestComponents ranking = new LargestComponents();

    /** The sequence number of the next label. The scan descends, so that new labels do not prolong it. */
    private int sequence = Integer.MAX_VALUE;

    public RankingScan(Request request) {
        this.request = request;
    }

    public Request getRequest() {
        return request;
    }

    /** Reads up to labelCount labels at version, and returns null if others remain. A further call refreshes the result. */
    public @Nullable Result runStep(LabelIndex index, long version, int labelCount) {
        sequence = Math.min(sequence, index.getLastLabelSequence());
        for (int endSequence = Math.max(0, sequence - labelCount); sequence > endSequence; sequence--) {
            HeavyUpdate component = findComponent(index, Labels.createLabel(request.shardId(), sequence), version);
            if (component != null) {
                ranking.addComponent(component.label(), component.size(), component.bannedCount());
            }
        }
        if (sequence > 0) {
            return null;
        }
        List<HeavyUpdate> components = ranking.getRanking().stream()
                .map(component -> findComponent(index, component.label(), version))
                .filter(Objects::nonNull)
                .toList();
        return new Result(request, version, components, ranking.getMaxOmittedSize());
    }

    /** A live label has a member on its home shard. */
    private static @Nullable HeavyUpdate findComponent(LabelIndex index, long label, long version) {
        return index.findLiveLabel(label, version) == label
                        && index.findSummary(label, version) instanceof Summary summary
                ? new HeavyUpdate(label, summary.size(), summary.bannedCount())
                : null;
    }
}
