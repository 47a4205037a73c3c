package io.stitchgraph.simulation;

import java.nio.charset.StandardCharsets;
import java.util.List;

/** Converts between the bytes of the protocol and the strings of the history. */
final class Keys {
    private Keys() {}

    static byte[] encodeKey(String key) {
        return key.getBytes(StandardCharsets.UTF_8);
    }

    static List<byte[]> encodeKeys(List<String> keys) {
        return keys.stream().map(Keys::encodeKey).toList();
    }

    static String decodeKey(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
