package io.stitchgraph.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The settings that one server uses now, and that must be equal on all. The lists are sorted.
 *
 * @param tokenHashes the hexadecimal SHA-256 hashes of each role's tokens; empty without tokens
 */
public record AccessSettings(Map<String, List<String>> tokenHashes, List<String> placeholderIds) {
    static AccessSettings decode(JsonObject json) {
        JsonObject hashes = json.getObject("tokenHashes");
        Map<String, List<String>> tokenHashes = new LinkedHashMap<>();
        hashes.listNames().forEach(role -> tokenHashes.put(role, hashes.getValues(role, String.class)));
        return new AccessSettings(tokenHashes, json.getValues("placeholderIds", String.class));
    }
}
