package io.stitchgraph.protocol.audit;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.operation.OperationResult;
import java.util.ArrayList;
import java.util.List;

/** The number of differences that an audit has found, and the descriptions of the first. */
final class Mismatches {
    private final List<String> descriptions = new ArrayList<>();
    private long count;

    static Mismatches decode(ByteReader reader) {
        var mismatches = new Mismatches();
        mismatches.count = reader.readVarint();
        mismatches.descriptions.addAll(reader.readList(ByteReader::readString));
        return mismatches;
    }

    void encode(ByteWriter writer) {
        writer.writeVarint(count).writeList(descriptions, (description, out) -> out.writeString(description));
    }

    void addMismatch(String description) {
        count++;
        addDescription(description);
    }

    void addUndescribedMismatch() {
        count++;
    }

    void addAll(Mismatches other) {
        count += other.count;
        other.descriptions.forEach(this::addDescription);
    }

    long getCount() {
        return count;
    }

    List<String> getDescriptions() {
        return descriptions;
    }

    private void addDescription(String description) {
        if (descriptions.size() < OperationResult.MAX_FINDING_COUNT && !descriptions.contains(description)) {
            descriptions.add(description);
        }
    }
}
