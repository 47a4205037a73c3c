package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** Why and by whom a node was banned or unbanned. An absent field is empty. */
public record BanNote(String reason, String reference, String tokenName) {
    public static final BanNote NONE = new BanNote("", "", "");

    /** The limit of reason and of reference, in UTF-8. */
    public static final int MAX_TEXT_BYTES = 256;

    public static BanNote decode(ByteReader reader) {
        return reader.readBoolean() ? new BanNote(reader.readString(), reader.readString(), reader.readString()) : NONE;
    }

    public void encode(ByteWriter writer) {
        writer.writeBoolean(!equals(NONE));
        if (!equals(NONE)) {
            writer.writeString(reason).writeString(reference).writeString(tokenName);
        }
    }

    /** Returns whether a ban with this note adds to the history of a node that is banned with current. */
    public boolean supersedes(BanNote current) {
        return !hasSameText(NONE) && !hasSameText(current);
    }

    /** Compares reason and reference, and ignores tokenName. */
    public boolean hasSameText(BanNote other) {
        return reason.equals(other.reason) && reference.equals(other.reference);
    }

    /** Returns an upper bound of the encoded size. */
    public int estimateByteCount() {
        return 7 + 3 * (reason.length() + reference.length() + tokenName.length());
    }
}
