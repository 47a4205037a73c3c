package io.stitchgraph.replication;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Platform;
import java.util.List;
import java.util.Set;

/** The Raft replicas of one server. Only the signatures exist so far. */
@SuppressWarnings("DoNotCallSuggester")
public final class ReplicationHost {
    /** Carries messages to other servers. It may lose, reorder or duplicate them. */
    public interface Transport {
        void sendMessage(int serverId, byte[] message);
    }

    private ReplicationHost() {}

    public static ReplicationHost open(
            Platform platform, Transport transport, int serverId, boolean isFounding, int checkpointBytes) {
        throw new UnsupportedOperationException();
    }

    public Set<Integer> getStoredGroupIds() {
        throw new UnsupportedOperationException();
    }

    public Replica startReplica(int groupId, List<Integer> foundingVoters, StateMachine machine) {
        throw new UnsupportedOperationException();
    }

    public void removeReplica(int groupId) {
        throw new UnsupportedOperationException();
    }

    public void handleMessage(int senderId, ByteReader message) {
        throw new UnsupportedOperationException();
    }

    public void handleDisconnect(int serverId) {
        throw new UnsupportedOperationException();
    }
}
