package io.stitchgraph.workload.check;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.stitchgraph.client.Component;
import io.stitchgraph.workload.check.Oracle.Bound;
import io.stitchgraph.workload.check.WriteLedger.Snapshot;
import io.stitchgraph.workload.graph.Node;
import java.util.Arrays;
import java.util.Objects;

/** Compares answers with the oracle's bounds and with earlier answers. Each instance is owned by one thread. */
public final class AnswerChecker {
    private static final int OBSERVATION_COUNT = 1 << 12;
    private static final int OBSERVATION_WORDS = 5;
    private static final long NO_VERSION = -1;
    private static final Hasher64 ID_HASHER = Hashing.komihash5_0();

    /** An answer about the component that contains the node rootId. idHash is a hash of the component id. */
    private record Observation(long rootId, long version, long size, long bannedCount, long idHash) {}

    private final Oracle oracle;

    /** A direct-mapped cache of the latest Observation of each component. It has no objects for the collector to trace. */
    private final long[] observations = new long[OBSERVATION_COUNT * OBSERVATION_WORDS];

    public AnswerChecker(Oracle oracle) {
        this.oracle = oracle;
        Arrays.fill(observations, NO_VERSION);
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
                ? oracle.mayBeConnected(first, second, oracle.getSentWrites())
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
        Bound upper = oracle.getUpperBound(node, oracle.getSentWrites());
        checkRange(key, "size", actual.size(), Math.max(lower.size(), minSize), upper.size());
        checkRange(key, "bannedCount", actual.bannedCount(), lower.bannedCount(), upper.bannedCount());
        if (actual.banned() ? !upper.isBanned() : lower.isBanned()) {
            throw new WrongAnswerException(
                    "%s has banned=%b, expected %b".formatted(key, actual.banned(), !actual.banned()));
        }
        long idHash = ID_HASHER.hashCharsToLong(Objects.requireNonNullElse(actual.componentId(), ""));
        checkHistory(key, new Observation(lower.rootId(), version, actual.size(), actual.bannedCount(), idHash));
    }

    static void checkRange(String key, String field, long actual, long minimum, long maximum)
            throws WrongAnswerException {
        if (actual < minimum || actual > maximum) {
            throw new WrongAnswerException(
                    "%s has %s=%d, expected %d to %d".formatted(key, field, actual, minimum, maximum));
        }
    }

    private void checkHistory(String key, Observation current) throws WrongAnswerException {
        Observation previous = replaceObservation(current);
        if (previous.version() == NO_VERSION || previous.rootId() != current.rootId()) {
            return;
        }
        if ((previous.version() <= current.version() && !mayGrowInto(previous, current))
                || (current.version() <= previous.version() && !mayGrowInto(current, previous))) {
            throw new WrongAnswerException("%s has %s, which contradicts %s".formatted(key, current, previous));
        }
    }

    /** Stores the observation in its slot, and returns the one that was there. */
    private Observation replaceObservation(Observation current) {
        int offset = Math.floorMod(current.rootId(), OBSERVATION_COUNT - 3) * OBSERVATION_WORDS;
        Observation previous = new Observation(
                observations[offset],
                observations[offset + 1],
                observations[offset + 2],
                observations[offset + 3],
                observations[offset + 4]);
        observations[offset] = current.rootId();
        observations[offset + 1] = current.version();
        observations[offset + 2] = current.size();
        observations[offset + 3] = current.bannedCount();
        observations[offset + 4] = current.idHash();
        return previous;
    }

    /** A component that holds more than half of its later size was the largest in each merge, so it keeps its id. */
    private static boolean mayGrowInto(Observation earlier, Observation later) {
        return earlier.size() <= later.size()
                && earlier.bannedCount() <= later.bannedCount()
                && (2 * earlier.size() <= later.size() || earlier.idHash() == later.idHash());
    }
}
