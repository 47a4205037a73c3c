package io.stitchgraph.workload.check;

import io.stitchgraph.client.Component;
import io.stitchgraph.workload.check.Oracle.Bound;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.graph.Node;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares answers with the oracle's bounds and with earlier answers. Each instance is owned by one thread. */
public final class AnswerChecker {
    private static final int OBSERVATION_COUNT = 1 << 12;

    /** An answer about the component that contains the node rootId. */
    private record Observation(long rootId, long version, Component component) {}

    private final Oracle oracle;

    /** A direct-mapped cache of the latest answer for each component. */
    private final @Nullable Observation[] observations = new Observation[OBSERVATION_COUNT];

    public AnswerChecker(Oracle oracle) {
        this.oracle = oracle;
    }

    public static void checkFreshness(long version, Snapshot snapshot) throws WrongAnswerException {
        if (version < snapshot.version()) {
            throw new WrongAnswerException("version=%d is below version %d, which was acknowledged before the request"
                    .formatted(version, snapshot.version()));
        }
    }

    public void checkConnected(Node first, Node second, boolean isConnected, Snapshot snapshot)
            throws WrongAnswerException {
        boolean isPossible = isConnected
                ? oracle.getUpperBound(first).isConnectedTo(oracle.getUpperBound(second))
                : !oracle.getLowerBound(first, snapshot).isConnectedTo(oracle.getLowerBound(second, snapshot));
        if (!isPossible) {
            throw new WrongAnswerException("connected=%b, expected %b".formatted(isConnected, !isConnected));
        }
    }

    /** minSize is a lower bound that the caller knows: 2 for an endpoint of an edge of the same request. */
    public void checkComponent(Node node, Component actual, long version, Snapshot snapshot, long minSize)
            throws WrongAnswerException {
        String key = oracle.getGraph().getKeyCodec().formatKey(node);
        if (!actual.node().equals(key)
                || actual.exists() != (actual.size() > 0)
                || actual.exists() != (actual.componentId() != null)
                || (actual.banned() && actual.bannedCount() == 0)) {
            throw new WrongAnswerException("%s is not a consistent answer for %s".formatted(actual, key));
        }
        Bound lower = oracle.getLowerBound(node, snapshot);
        Bound upper = oracle.getUpperBound(node);
        checkRange(key, "size", actual.size(), Math.max(lower.size(), minSize), upper.size());
        checkRange(key, "bannedCount", actual.bannedCount(), lower.bannedCount(), upper.bannedCount());
        if (actual.banned() ? !upper.isBanned() : lower.isBanned()) {
            throw new WrongAnswerException(
                    "%s has banned=%b, expected %b".formatted(key, actual.banned(), !actual.banned()));
        }
        checkHistory(new Observation(lower.rootId(), version, actual));
    }

    static void checkRange(String key, String field, long actual, long minimum, long maximum)
            throws WrongAnswerException {
        if (actual < minimum || actual > maximum) {
            throw new WrongAnswerException(
                    "%s has %s=%d, expected %d to %d".formatted(key, field, actual, minimum, maximum));
        }
    }

    private void checkHistory(Observation current) throws WrongAnswerException {
        int slot = (int) Math.floorMod(current.rootId(), OBSERVATION_COUNT - 3L);
        Observation previous = observations[slot];
        observations[slot] = current;
        if (previous == null || previous.rootId() != current.rootId()) {
            return;
        }
        if ((previous.version() <= current.version() && !mayGrowInto(previous.component(), current.component()))
                || (current.version() <= previous.version()
                        && !mayGrowInto(current.component(), previous.component()))) {
            throw new WrongAnswerException("%s at version %d contradicts %s at version %d"
                    .formatted(current.component(), current.version(), previous.component(), previous.version()));
        }
    }

    /** A component that holds more than half of its later size was the largest in each merge, so it keeps its id. */
    private static boolean mayGrowInto(Component earlier, Component later) {
        return earlier.size() <= later.size()
                && earlier.bannedCount() <= later.bannedCount()
                && (2 * earlier.size() <= later.size() || Objects.equals(earlier.componentId(), later.componentId()));
    }
}
