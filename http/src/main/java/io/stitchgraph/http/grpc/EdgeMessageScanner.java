package io.stitchgraph.http.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import io.stitchgraph.core.EdgeList;
import io.stitchgraph.http.request.GraphRequests;
import io.stitchgraph.schema.Edge;
import io.stitchgraph.schema.WriteEdges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for a WriteEdges message, as {@code EdgeWriteScanner} is for JSON. It recognizes valid messages with keys
 * of printable ASCII and fields in the order of their numbers, and copies each key once, into the encoding of the log.
 *
 * <p>It never refuses a request. On any other input it gives up, and {@link ProtobufRequest} decides. So its one
 * obligation is that each result equals that decoder's.
 */
final class EdgeMessageScanner {
    private static final int NO_LENGTH = -1;
    private static final int TAG_TYPE_BITS = 3;

    private final GraphRequests requests;
    private final byte[] message;
    private int position;

    private EdgeMessageScanner(GraphRequests requests, byte[] message, int offset) {
        this.requests = requests;
        this.message = message;
        position = offset;
    }

    /** Returns null to give up. */
    static GraphRequests.@Nullable EdgeWrite scanWrite(GraphRequests requests, byte[] message, int offset, int length) {
        return new EdgeMessageScanner(requests, message, offset).scanFields(offset + length);
    }

    private GraphRequests.@Nullable EdgeWrite scanFields(int end) {
        var edges = new EdgeList.Builder(end - position + 2 * Long.BYTES);
        int length;
        while ((length = scanHead(WriteEdges.EDGES_FIELD_NUMBER, end)) != NO_LENGTH) {
            if (edges.getSize() == GraphRequests.MAX_ITEM_COUNT || !scanEdge(edges, position + length)) {
                return null;
            }
        }
        List<byte[]> checkKeys = new ArrayList<>(1);
        while ((length = scanHead(WriteEdges.CHECK_FIELD_NUMBER, end)) != NO_LENGTH) {
            if (checkKeys.size() == GraphRequests.MAX_CHECK_COUNT || !requests.isPlainKey(message, position, length)) {
                return null;
            }
            checkKeys.add(Arrays.copyOfRange(message, position, position + length));
            position += length;
        }
        boolean skipsEdges = scanTrue(WriteEdges.SKIP_PLACEHOLDERS_FIELD_NUMBER, end)
                || scanTrue(WriteEdges.SKIP_INVALID_FIELD_NUMBER, end);
        return position == end && edges.getSize() > 0
                ? new GraphRequests.EdgeWrite(edges.build(), checkKeys, skipsEdges ? List.of() : null, null)
                : null;
    }

    private boolean scanEdge(EdgeList.Builder edges, int end) {
        if (!scanKey(edges, Edge.SOURCE_FIELD_NUMBER, end) || !scanKey(edges, Edge.TARGET_FIELD_NUMBER, end)) {
            return false;
        }
        int length = scanHead(Edge.TYPE_FIELD_NUMBER, end);
        if (length == NO_LENGTH) {
            edges.addType(GraphRequests.DEFAULT_TYPE, 0, GraphRequests.DEFAULT_TYPE.length);
        } else if (requests.isPlainType(message, position, length)) {
            edges.addType(message, position, length);
            position += length;
        } else {
            return false;
        }
        return position == end;
    }

    private boolean scanKey(EdgeList.Builder edges, int fieldNumber, int end) {
        int length = scanHead(fieldNumber, end);
        if (length == NO_LENGTH || !requests.isPlainKey(message, position, length)) {
            return false;
        }
        edges.addKey(message, position, length);
        position += length;
        return true;
    }

    /** Consumes the tag and the length of a field that ends by end and has less than 16 KiB, or else nothing. */
    private int scanHead(int fieldNumber, int end) {
        if (end - position < 3 || message[position] != (fieldNumber << TAG_TYPE_BITS | WIRETYPE_LENGTH_DELIMITED)) {
            return NO_LENGTH;
        }
        int start = position + 2;
        int length = message[position + 1];
        if (length < 0) {
            length = (length & 0x7F) | message[start++] << 7;
        }
        if (length < 0 || length > end - start) {
            return NO_LENGTH;
        }
        position = start;
        return length;
    }

    private boolean scanTrue(int fieldNumber, int end) {
        boolean isPresent = end - position >= 2
                && message[position] == (fieldNumber << TAG_TYPE_BITS | WIRETYPE_VARINT)
                && message[position + 1] == 1;
        position += isPresent ? 2 : 0;
        return isPresent;
    }
}
