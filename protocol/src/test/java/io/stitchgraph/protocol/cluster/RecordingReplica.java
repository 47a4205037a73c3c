package io.stitchgraph.protocol.cluster;

import io.stitchgraph.replication.Recovery;
import io.stitchgraph.replication.Replica;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;

/** A Raft leader whose entries are only recorded. The test decides when each of them commits. */
public final class RecordingReplica {
    public static final long TERM = 3;

    public final ArrayDeque<byte[]> entries = new ArrayDeque<>();
    public long term = TERM;
    public int leaderId;

    public final Replica replica = (Replica) Proxy.newProxyInstance(
            Replica.class.getClassLoader(),
            new Class<?>[] {Replica.class},
            (_, method, arguments) -> switch (method.getName()) {
                case "getTerm" -> term;
                case "getLeaderId" -> leaderId;
                case "getRecovery" -> Recovery.NONE;
                case "canAppendEntry" -> true;
                case "hasReachedTargetVoters" -> false;
                case "appendEntry" -> {
                    entries.addLast((byte[]) arguments[0]);
                    yield (long) entries.size();
                }
                default -> throw new UnsupportedOperationException(method.getName());
            });
}
