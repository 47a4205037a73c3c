package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.protocol.api.BanStates;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.gateway.call.Call;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.message.GroupRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The body of a fresh read that tells banned keys from unbanned ones and from those without a ban request. */
public final class BanStateRead implements Read.Body<BanStates> {
    private final Services services;
    private final List<byte[]> keys;

    private BanStateRead(Services services, List<byte[]> keys) {
        this.services = services;
        this.keys = keys;
    }

    /** keys is not empty. */
    public static Request<BanStates> createRequest(Services services, List<byte[]> keys, Callback<BanStates> callback) {
        return new Read<>(services, ReadMode.FRESH, new BanStateRead(services, keys), callback).allowDuringRestore();
    }

    @Override
    public void readAt(Read<BanStates> read, long version) {
        Map<Integer, List<byte[]>> keysByShard =
                services.context().partitioner().groupByShard(keys);
        Set<Integer> pendingShardIds = new HashSet<>(keysByShard.keySet());
        List<byte[]> bannedKeys = new ArrayList<>();
        List<byte[]> unbannedKeys = new ArrayList<>();
        keysByShard.forEach((shardId, shardKeys) -> services.dispatcher()
                .startCall(
                        shardId,
                        new GroupRequest.FindBanDecisions(version, shardKeys),
                        Call.createFor(read, response -> {
                            ByteReader reader = response.payload().openReader();
                            for (byte[] key : shardKeys) {
                                var decision = new BanDecision(reader.readVarint(), reader.readVarint());
                                if (!decision.equals(BanDecision.NONE)) {
                                    (decision.isBanned() ? bannedKeys : unbannedKeys).add(key);
                                }
                            }
                            if (pendingShardIds.remove(shardId) && pendingShardIds.isEmpty()) {
                                read.finish(_ -> new BanStates(version, bannedKeys, unbannedKeys));
                            }
                        })));
    }
}
