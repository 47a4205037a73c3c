package io.stitchgraph.core;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the stitcher's input: a concatenation of self-delimiting records, which {@code ChangeBatch} decodes.
 *
 * <pre>
 * pair       = endpoint endpoint
 * ban change = varint(banned &lt;&lt; 2 | BAN_CHANGE) endpoint [length and key, unless endpoint has them]
 * endpoint   = varint(keyLength &lt;&lt; 2 | NEW_KEY) key
 *            | varint(label &lt;&lt; 2 | BARE_LABEL)
 *            | varint(label &lt;&lt; 2 | LABEL_WITH_SUMMARY) summary
 * </pre>
 */
public final class GraphChanges {
    public static final int KIND_BITS = 2;
    public static final int KIND_MASK = (1 << KIND_BITS) - 1;
    public static final int NEW_KEY = 0;
    public static final int BARE_LABEL = 1;
    static final int LABEL_WITH_SUMMARY = 2;
    public static final int BAN_CHANGE = 3;

    private GraphChanges() {}

    /** Writes that the nodes are connected. A self loop on a missing key is a pair of equal endpoints. */
    public static void writePair(ByteWriter writer, Endpoint source, Endpoint target) {
        writeEndpoint(writer, source);
        writeEndpoint(writer, target);
    }

    /** Writes a ban change, which must flip the node's state and be the node's only one in its version. */
    public static void writeBanChange(ByteWriter writer, Endpoint node, boolean banned) {
        writer.writeVarint((banned ? 1 : 0) << KIND_BITS | BAN_CHANGE);
        writeEndpoint(writer, node);
        if (node.label() != Labels.NONE) {
            checkKeyLength(node.key().length);
            writer.writeBytes(node.key());
        }
    }

    /** Returns the key of a pair that creates one node, and so has the same new key twice. */
    public static byte[] readNewNode(ByteReader reader) {
        readNewKey(reader);
        return readNewKey(reader);
    }

    /** Returns whether the records of reader name a key without a label that isMatch accepts. */
    public static boolean containsNewKey(ByteReader reader, Predicate<byte[]> isMatch) {
        for (boolean isBanChange = false; reader.hasRemaining(); ) {
            long header = reader.readVarint();
            int kind = (int) (header & KIND_MASK);
            if (kind == NEW_KEY && isMatch.test(copyKey(reader, header))) {
                return true;
            }
            if (kind == LABEL_WITH_SUMMARY) {
                Summary.decode(reader);
            }
            if (isBanChange && kind != NEW_KEY) {
                reader.skipBytes(reader.readLength());
            }
            isBanChange = kind == BAN_CHANGE;
        }
        return false;
    }

    private static byte[] readNewKey(ByteReader reader) {
        long header = reader.readVarint();
        if ((header & KIND_MASK) != NEW_KEY) {
            throw new CorruptDataException("header=" + header + " does not start a new key");
        }
        return copyKey(reader, header);
    }

    private static byte[] copyKey(ByteReader reader, long header) {
        int length = Keys.checkLength(header >>> KIND_BITS);
        int offset = reader.skipBytes(length);
        return Arrays.copyOfRange(reader.getArray(), offset, offset + length);
    }

    private static void writeEndpoint(ByteWriter writer, Endpoint endpoint) {
        writeEndpoint(writer, endpoint.key(), 0, endpoint.key().length, endpoint.label(), endpoint.summary());
    }

    /** Writes one side of a pair, as {@link Endpoint} describes it. Its key is a range of array. */
    public static void writeEndpoint(
            ByteWriter writer, byte[] array, int keyOffset, int keyLength, long label, @Nullable Summary summary) {
        if (label == Labels.NONE) {
            checkKeyLength(keyLength);
            writer.writeVarint((long) keyLength << KIND_BITS | NEW_KEY).writeRaw(array, keyOffset, keyLength);
        } else if (summary == null) {
            writer.writeVarint(label << KIND_BITS | BARE_LABEL);
        } else {
            summary.encode(writer.writeVarint(label << KIND_BITS | LABEL_WITH_SUMMARY));
        }
    }

    /** Refuses a key here, because a malformed record in the root's log would stop every root replica. */
    private static void checkKeyLength(int keyLength) {
        if (!Keys.isValidLength(keyLength)) {
            throw new IllegalArgumentException("keyLength=" + keyLength + " must be from 1 to " + Keys.MAX_LENGTH);
        }
    }
}
