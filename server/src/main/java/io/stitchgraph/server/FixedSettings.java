package io.stitchgraph.server;

import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.protocol.api.ClusterSettings;
import java.util.LinkedHashMap;
import java.util.Map;

/** The settings that a data directory and every peer must agree with. */
final class FixedSettings {
    private FixedSettings() {}

    /** Returns the values by name. They and their order are part of the identity file and of the handshake. */
    static Map<String, String> describeSettings(ClusterSettings settings) {
        Map<String, String> values = new LinkedHashMap<>();
        values.put("hashSeed", String.valueOf(settings.hashSeed()));
        values.put("shardCount", String.valueOf(settings.shardCount()));
        values.put("windowEntryCount", String.valueOf(settings.windowEntryCount()));
        values.put("heavyThreshold", String.valueOf(settings.heavyThreshold()));
        values.put("checkpointBytes", String.valueOf(settings.checkpointBytes()));
        values.put("relayThreshold", String.valueOf(settings.relayThreshold()));
        // The first placement follows from these fields and not from the addresses.
        var founders = new ByteWriter()
                .writeList(
                        settings.foundingServers(),
                        (server, writer) -> writer.writeVarint(server.id())
                                .writeString(server.machine())
                                .writeString(server.zone()));
        if (settings.dedicatedThreshold() != 0) {
            founders.writeVarint(settings.dedicatedThreshold());
        }
        values.put(
                "checksum of foundingServers and dedicatedThreshold",
                Integer.toHexString(CheckedFiles.computeChecksum(founders.getArray(), 0, founders.getLength())));
        return values;
    }
}
