package io.stitchgraph.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a ban or an unban carries besides its nodes. Immutable.
 *
 * @param reason why, in up to 256 bytes without control characters
 * @param reference an id such as that of a case, with the same limits
 * @param idempotencyKey calls with the same one and the same basedOnVersion count as one request. Without it, each call is a new request.
 * @param originalTime for a copy of another cluster's change, the time that the history shows in place of this call's
 * @param originalTokenName the same for the token's name. With either, the history has this call's token as importedBy.
 */
public record BanOptions(
        @Nullable String reason,
        @Nullable String reference,
        @Nullable String idempotencyKey,
        @Nullable Instant originalTime,
        @Nullable String originalTokenName) {
    public static final BanOptions NONE = new BanOptions(null, null, null);

    /** The limit of reason and of reference, in UTF-8. */
    public static final int MAX_TEXT_BYTES = 256;

    public BanOptions {
        if (idempotencyKey != null && !idempotencyKey.matches("[!-~]+")) {
            throw new IllegalArgumentException("idempotencyKey must be one or more visible ASCII characters");
        }
    }

    public BanOptions(@Nullable String reason, @Nullable String reference, @Nullable String idempotencyKey) {
        this(reason, reference, idempotencyKey, null, null);
    }

    public BanOptions withReason(@Nullable String newReason) {
        return new BanOptions(newReason, reference, idempotencyKey, originalTime, originalTokenName);
    }

    public BanOptions withReference(@Nullable String newReference) {
        return new BanOptions(reason, newReference, idempotencyKey, originalTime, originalTokenName);
    }

    public BanOptions withIdempotencyKey(@Nullable String newIdempotencyKey) {
        return new BanOptions(reason, reference, newIdempotencyKey, originalTime, originalTokenName);
    }

    /** Makes free text a valid reason or reference: control characters become spaces, and a long text is cut. Blank text gives null. */
    public static @Nullable String normalizeText(@Nullable String text) {
        if (text == null) {
            return null;
        }
        String line = text.replaceAll("[\\p{Cc}\\p{Cs}]+", " ");
        if (line.getBytes(UTF_8).length <= MAX_TEXT_BYTES) {
            return line.isBlank() ? null : line;
        }
        String ellipsis = "...";
        CharBuffer characters = CharBuffer.wrap(line);
        UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_TEXT_BYTES - ellipsis.length()), true);
        return line.substring(0, characters.position()) + ellipsis;
    }
}
