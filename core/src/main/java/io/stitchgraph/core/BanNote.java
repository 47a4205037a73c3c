package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/**
 * Why and by whom a node was banned or unbanned. An absent text is empty.
 *
 * @param originalMillis for a change that was copied from another cluster, its time there, or else {@link #NO_TIME}
 * @param importedBy the name of the token that has copied the change. Only this name is then verified, and not tokenName.
 */
public record BanNote(String reason, String reference, String tokenName, long originalMillis, String importedBy) {
    public static final long NO_TIME = 0;
    public static final BanNote NONE = new BanNote("", "", "");

    /** The limit of reason and of reference, in UTF-8. */
    public static final int MAX_TEXT_BYTES = 256;

    public BanNote(String reason, String reference, String tokenName) {
        this(reason, reference, tokenName, NO_TIME, "");
    }

    public static BanNote decode(ByteReader reader) {
        return reader.readBoolean()
                ? new BanNote(
                        reader.readString(),
                        reader.readString(),
                        reader.readString(),
                        reader.readVarint(),
                        reader.readString())
                : NONE;
    }

    public void encode(ByteWriter writer) {
        writer.writeBoolean(!equals(NONE));
        if (!equals(NONE)) {
            writer.writeString(reason)
                    .writeString(reference)
                    .writeString(tokenName)
                    .writeVarint(originalMillis)
                    .writeString(importedBy);
        }
    }

    /** Returns whether a ban with this note adds to the history of a node that is banned with current. */
    public boolean supersedes(BanNote current) {
        return !hasSameText(NONE) && !hasSameText(current);
    }

    /** Returns whether both notes describe the same original change, whichever token has copied it. */
    public boolean hasSameOriginal(BanNote other) {
        return hasSameText(other) && tokenName.equals(other.tokenName) && originalMillis == other.originalMillis;
    }

    private boolean hasSameText(BanNote other) {
        return reason.equals(other.reason) && reference.equals(other.reference);
    }

    /** Returns an upper bound of the encoded size. */
    public int estimateByteCount() {
        return equals(NONE)
                ? 1
                : 19 + 3 * (reason.length() + reference.length() + tokenName.length() + importedBy.length());
    }
}
