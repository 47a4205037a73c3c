package io.stitchgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the replicas of one group have applied. It fails as soon as two of them disagree. */
public final class GroupHistory {
    private final NavigableMap<Long, Long> digestsByIndex = new TreeMap<>();
    private final Map<Long, Integer> leadersByTerm = new HashMap<>();
    private long lastTerm;

    /** Records the digest of all entries up to index, which also reveals an entry that one replica has skipped. */
    void recordEntry(int serverId, long index, long term, long digest) {
        Long expectedDigest = digestsByIndex.get(index);
        if (expectedDigest == null) {
            assertThat(index).as("new index on serverId=%d", serverId).isGreaterThan(getLastIndex());
            digestsByIndex.put(index, digest);
            lastTerm = term;
        } else if (expectedDigest != digest) {
            throw new AssertionError("serverId=%d applied another history at index=%d".formatted(serverId, index));
        }
    }

    void recordLeader(int serverId, long term, long appliedIndex) {
        assertThat(leadersByTerm.computeIfAbsent(term, _ -> serverId))
                .as("leader of term=%d", term)
                .isEqualTo(serverId);
        if (term > lastTerm) {
            assertThat(appliedIndex)
                    .as("applied index of the leader of term=%d", term)
                    .isEqualTo(getLastIndex());
        }
    }

    /** Accepts the loss of the entries after index, as an operator does who forces a verification. */
    public void discardEntriesAfter(long index) {
        digestsByIndex.tailMap(index, false).clear();
    }

    public long getLastIndex() {
        return digestsByIndex.isEmpty() ? 0 : digestsByIndex.lastKey();
    }

    public long getLastTerm() {
        return lastTerm;
    }

    public int getEntryCount() {
        return digestsByIndex.size();
    }
}
