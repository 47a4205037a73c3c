package io.stitchgraph.simulation;

import io.stitchgraph.platform.Membership;
import io.stitchgraph.platform.Network;
import io.stitchgraph.protocol.link.FrameRouter;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Loses the frames for intermediaries while isActive holds, so that a fault on a link reaches the roles above it. */
record DirectOnlyNetwork(Network network, BooleanSupplier isActive) implements Network {
    @Override
    public void sendFrame(int serverId, byte[] bytes, int length) {
        if (!isActive.getAsBoolean() || !FrameRouter.isIndirectFrame(bytes, length)) {
            network.sendFrame(serverId, bytes, length);
        }
    }

    @Override
    public void setAddresses(Map<Integer, String> addresses) {
        network.setAddresses(addresses);
    }

    @Override
    public void setMembership(Membership membership) {
        network.setMembership(membership);
    }
}
