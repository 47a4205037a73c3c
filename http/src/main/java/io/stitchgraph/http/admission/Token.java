package io.stitchgraph.http.admission;

import io.stitchgraph.http.request.Role;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One entry of the setting tokenHashes: the SHA-256 hash of a token's UTF-8 bytes, and optionally a name. Immutable. */
public final class Token {
    private static final Pattern ENTRY = Pattern.compile("(\\p{XDigit}{64})(?: +([A-Za-z0-9][A-Za-z0-9._@-]{0,63}))?");
    private static final int DEFAULT_NAME_DIGIT_COUNT = 8;

    private final Role role;
    private final byte[] hash;
    private final @Nullable String name;

    /** Throws IllegalArgumentException unless entry is HASH or "HASH NAME". The message omits entry, which may be a token. */
    public Token(Role role, String entry) {
        Matcher matcher = ENTRY.matcher(entry);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "each of tokenHashes must be a SHA-256 hash of 64 hexadecimal digits, optionally followed by a space and a name of up to 64 letters, digits and ._@-");
        }
        this.role = role;
        hash = HexFormat.of().parseHex(matcher.group(1));
        name = matcher.group(2);
    }

    public Role getRole() {
        return role;
    }

    /** A token without a name is known by its role and the start of its hash. */
    public String getName() {
        return name != null
                ? name
                : role.name().toLowerCase(Locale.ROOT) + "-" + formatEntry().substring(0, DEFAULT_NAME_DIGIT_COUNT);
    }

    String formatEntry() {
        return HexFormat.of().formatHex(hash) + (name == null ? "" : " " + name);
    }

    boolean hasHash(byte[] otherHash) {
        return MessageDigest.isEqual(hash, otherHash);
    }
}
