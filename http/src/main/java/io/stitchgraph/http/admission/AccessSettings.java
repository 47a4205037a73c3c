package io.stitchgraph.http.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.http.request.Role;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The settings in use that decide which requests a server accepts. Each server reads its own, and all must be equal.
 *
 * @param tokenHashes the sorted entries of each role; empty without tokens
 */
public record AccessSettings(Map<Role, List<String>> tokenHashes, List<String> placeholderIds) {
    public static AccessSettings create(AccessState access, Collection<String> placeholderIds) {
        Map<Role, List<String>> tokenHashes = new EnumMap<>(Role.class);
        List<Token> tokens = access.getTokens();
        if (tokens != null) {
            for (Role role : Role.values()) {
                tokenHashes.put(
                        role,
                        tokens.stream()
                                .filter(token -> token.getRole() == role)
                                .map(Token::formatEntry)
                                .distinct()
                                .sorted()
                                .toList());
            }
        }
        return new AccessSettings(tokenHashes, List.copyOf(new TreeSet<>(placeholderIds)));
    }

    public long computeDigest() {
        String text = tokenHashes + "\0" + String.join("\0", placeholderIds);
        return ByteBuffer.wrap(AccessControl.hashToken(text.getBytes(UTF_8))).getLong();
    }
}
