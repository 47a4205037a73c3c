package io.stitchgraph.workload.graph;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;

/**
 * Converts between node ids and keys. A key is the node's kind, a colon, 16 hexadecimal digits of a salted permutation
 * of its id, and pseudo-random digits up to the key length. No character needs escaping in JSON, CSV or a query string.
 * Immutable.
 */
public final class KeyCodec {
    private static final int ID_DIGITS = 16;
    private static final byte[] DIGITS = toBytes("0123456789abcdef");
    private static final List<byte[]> PREFIXES =
            List.of(toBytes("account:"), toBytes("card:"), toBytes("device:"), toBytes("address:"));

    private static final byte[] IP_PREFIX = toBytes("ip:");

    private final boolean hasCarrierIps;
    private final long salt;
    private final int keyLength;

    KeyCodec(GraphParameters parameters) {
        long hash = parameters.namespace().chars().asLongStream().reduce(parameters.seed(), Hashing::hash);
        for (double value : new double[] {
            parameters.mergeShare(),
            parameters.repeatShare(),
            parameters.giantShare(),
            parameters.giantCount(),
            parameters.hotKeyShare(),
            parameters.maxComponentPayments()
        }) {
            hash = Hashing.hash(hash, Double.doubleToLongBits(value));
        }
        // The shape PAYMENTS adds nothing, so that graphs of release 0.3.0 can be continued.
        salt = hash + Hashing.mix(parameters.shape().ordinal() + Hashing.mix(parameters.reservedPairCount()));
        keyLength = parameters.keyLength();
        hasCarrierIps = parameters.shape() == GraphShape.HUBS;
    }

    public String formatKey(long nodeId) {
        byte[] key = new byte[keyLength];
        byte[] prefix =
                hasCarrierIps && NodeIds.isGiant(nodeId) && HubComponent.isCarrierIp(NodeIds.getNodeIndex(nodeId))
                        ? IP_PREFIX
                        : PREFIXES.get((int) (nodeId & (PlantedComponent.CUSTOMER_NODES - 1)));
        System.arraycopy(prefix, 0, key, 0, prefix.length);
        long bits = Hashing.mix(nodeId) + salt;
        for (int offset = prefix.length; offset < keyLength; ) {
            bits = Hashing.mix(bits);
            for (int shift = Long.SIZE - 4; shift >= 0 && offset < keyLength; shift -= 4) {
                key[offset++] = DIGITS[(int) (bits >>> shift) & 0xf];
            }
        }
        return new String(key, StandardCharsets.ISO_8859_1);
    }

    public String formatKey(Node node) {
        return formatKey(node.getId());
    }

    /** Returns the id that key encodes, or nothing if this codec cannot have produced key. */
    public OptionalLong decodeKey(String key) {
        int start = key.indexOf(':') + 1;
        if (key.length() < start + ID_DIGITS) {
            return OptionalLong.empty();
        }
        try {
            long bits = HexFormat.fromHexDigitsToLong(key, start, start + ID_DIGITS);
            long nodeId = Hashing.unmix(Hashing.unmix(bits) - salt);
            return formatKey(nodeId).equals(key) ? OptionalLong.of(nodeId) : OptionalLong.empty();
        } catch (NumberFormatException _) {
            return OptionalLong.empty();
        }
    }

    private static byte[] toBytes(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}
