package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.protocol.operation.LoadBatch;
import io.stitchgraph.protocol.operation.LoadPart;
import io.stitchgraph.protocol.operation.LoadReceipts;
import io.stitchgraph.protocol.operation.PartEnd;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses the bodies of the calls about bulk loads and other operations. Thread-safe. */
public final class LoadRequests {
    public static final int MAX_BATCH_BYTES = 4 << 20;

    private static final int MAX_NAME_CHARACTERS = 128;
    private static final int MAX_BYTES_PER_CHARACTER = 4;
    private static final int MAX_REASON_BYTES = 1000;

    /** The body of POST /v1/loads. */
    public record Start(String name, int partCount, LoadPart part) {}

    /** The body of POST /v1/loads/finish-part. */
    public record FinishPart(String operationId, PartEnd end) {}

    /** The body of POST /v1/operations/cancel. */
    public record Cancel(String operationId, @Nullable String reason) {}

    /** The body of POST /v1/audits. */
    public record Audit(@Nullable String requestId) {}

    private LoadRequests() {}

    public static Start parseStart(JsonReader reader) throws IOException {
        String name = null;
        Integer partNumber = null;
        Integer partCount = null;
        Long inputId = null;
        Long byteCount = null;
        Long nodeCount = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "name" -> name = readName(reader.requireFirst(name));
                case "part" -> partNumber = reader.requireFirst(partNumber).readNonNegativeInt();
                case "partCount" -> partCount = reader.requireFirst(partCount).readNonNegativeInt();
                case "inputId" -> inputId = reader.requireFirst(inputId).readNonNegativeLong();
                case "byteCount" -> byteCount = reader.requireFirst(byteCount).readNonNegativeLong();
                case "nodeCount" -> nodeCount = reader.requireFirst(nodeCount).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        int count =
                (int) Query.checkRange("partCount", Objects.requireNonNullElse(partCount, 1), 1, LoadPart.MAX_COUNT);
        int number = count == 1 && partNumber == null ? 1 : reader.requireField("part", partNumber);
        return new Start(
                reader.requireField("name", name),
                count,
                LoadPart.createUnfinished(
                        (int) Query.checkRange("part", number, 1, count),
                        Objects.requireNonNullElse(inputId, 0L),
                        Objects.requireNonNullElse(byteCount, 0L),
                        Objects.requireNonNullElse(nodeCount, 0L)));
    }

    public static FinishPart parseFinishPart(JsonReader reader) throws IOException {
        String operationId = null;
        Integer partNumber = null;
        Long edgeCount = null;
        LoadReceipts receipts = null;
        Long digest = null;
        Boolean hasPendingBans = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "operationId" -> operationId = readName(reader.requireFirst(operationId));
                case "part" -> partNumber = reader.requireFirst(partNumber).readNonNegativeInt();
                case "edgeCount" -> edgeCount = reader.requireFirst(edgeCount).readNonNegativeLong();
                case "receipts" -> receipts = readReceipts(reader.requireFirst(receipts));
                case "digest" -> digest = reader.requireFirst(digest).readNonNegativeLong();
                case "pendingBans" ->
                    hasPendingBans = reader.requireFirst(hasPendingBans).readBoolean();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new FinishPart(
                reader.requireField("operationId", operationId),
                new PartEnd(
                        reader.requireField("part", partNumber),
                        reader.requireField("edgeCount", edgeCount),
                        receipts,
                        Objects.requireNonNullElse(digest, LoadPart.NO_DIGEST),
                        Objects.requireNonNullElse(hasPendingBans, false)));
    }

    private static LoadReceipts readReceipts(JsonReader reader) throws IOException {
        return new LoadReceipts(reader.readArray(0, LoadReceipts.MAX_COUNT, LoadRequests::readReceipt).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
    }

    private static Map.Entry<Long, Long> readReceipt(JsonReader reader) throws IOException {
        Long id = null;
        Long count = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "id" -> id = reader.requireFirst(id).readNonNegativeLong();
                case "count" -> count = reader.requireFirst(count).readNonNegativeLong();
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return Map.entry(reader.requireField("id", id), reader.requireField("count", count));
    }

    public static Cancel parseCancel(JsonReader reader) throws IOException {
        String operationId = null;
        String reason = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            switch (field) {
                case "operationId" -> operationId = readName(reader.requireFirst(operationId));
                case "reason" -> reason = new String(reader.requireFirst(reason).readText(MAX_REASON_BYTES), UTF_8);
                default -> throw reader.createUnknownFieldRefusal();
            }
        }
        return new Cancel(reader.requireField("operationId", operationId), reason);
    }

    public static Audit parseAudit(JsonReader reader) throws IOException {
        String requestId = null;
        reader.startObject();
        for (String field = reader.nextField(); field != null; field = reader.nextField()) {
            if (!field.equals("requestId")) {
                throw reader.createUnknownFieldRefusal();
            }
            requestId = readName(reader.requireFirst(requestId));
        }
        return new Audit(requestId);
    }

    /** body has the source, target and type of each edge, each as a varint length and that many bytes of UTF-8. */
    public static LoadBatch parseBinaryBatch(byte[] body, KeyValidator validator, Partitioner partitioner) {
        var batch = new LoadBatch(partitioner, body.length);
        var reader = new ByteReader(body);
        for (int index = 0; reader.hasRemaining(); index++) {
            int offset = reader.getPosition();
            byte[] source = readKey(reader, index, "source", validator);
            byte[] target = readKey(reader, index, "target", validator);
            readText(reader, index, "type", KeyValidator.MAX_TYPE_BYTES);
            batch.addEdge(
                    body,
                    offset,
                    reader.getPosition() - offset,
                    partitioner.hashKey(source),
                    partitioner.hashKey(target),
                    source.length + target.length);
        }
        return batch;
    }

    private static byte[] readKey(ByteReader reader, int index, String field, KeyValidator validator) {
        byte[] key = readText(reader, index, field, KeyValidator.MAX_KEY_BYTES);
        String error = validator.findIdError(key);
        if (error != null) {
            throw createRefusal(index, field, error);
        }
        return key;
    }

    private static byte[] readText(ByteReader reader, int index, String field, int maxBytes) {
        try {
            int offset = reader.getPosition();
            byte[] text = KeyValidator.checkText(reader.readBytes(), maxBytes);
            // The bytes are stored as they are, so one edge must have one encoding.
            if (reader.getPosition() - offset != text.length + (text.length < 128 ? 1 : 2)) {
                throw createRefusal(index, field, "has a length that is not the shortest varint");
            }
            return text;
        } catch (KeyValidator.InvalidTextException e) {
            throw createRefusal(index, field, e.getReason());
        } catch (CorruptDataException _) {
            throw createRefusal(index, field, "is truncated, or has an invalid length");
        }
    }

    private static ApiException createRefusal(int index, String field, String reason) {
        return ApiException.createInvalidArgument("edges[" + index + "]." + field + " " + reason);
    }

    static String readName(JsonReader reader) throws IOException {
        String name = new String(reader.readText(MAX_NAME_CHARACTERS * MAX_BYTES_PER_CHARACTER), UTF_8);
        if (name.codePointCount(0, name.length()) > MAX_NAME_CHARACTERS) {
            throw reader.createRefusal("must have at most " + MAX_NAME_CHARACTERS + " characters");
        }
        return name;
    }
}
