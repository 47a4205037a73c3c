package io.stitchgraph.protocol.operation;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a finished operation reports.
 *
 * @param version the version that it made, or that it audited
 * @param counts each becomes a field of the operation's JSON, such as nodeCount
 * @param findings sentences for the user, such as an audit's first mismatches; the first MAX_FINDING_COUNT are kept
 */
public record OperationResult(long version, Map<String, Long> counts, List<String> findings) {
    public static final int MAX_FINDING_COUNT = 20;

    /** The count by which an audit reports the labels, sizes and banned counts that are wrong. */
    public static final String MISMATCH_COUNT = "mismatchCount";

    public OperationResult {
        counts = Collections.unmodifiableMap(new TreeMap<>(counts));
        findings = List.copyOf(findings.subList(0, Math.min(findings.size(), MAX_FINDING_COUNT)));
    }

    public static OperationResult decode(ByteReader reader) {
        long version = reader.readVarint();
        Map<String, Long> counts = new TreeMap<>();
        reader.readList(in -> Map.entry(in.readString(), in.readLong()))
                .forEach(entry -> counts.put(entry.getKey(), entry.getValue()));
        return new OperationResult(version, counts, reader.readList(ByteReader::readString));
    }

    public void encode(ByteWriter writer) {
        writer.writeVarint(version)
                .writeList(
                        List.copyOf(counts.entrySet()),
                        (entry, out) -> out.writeString(entry.getKey()).writeLong(entry.getValue()))
                .writeList(findings, (finding, out) -> out.writeString(finding));
    }
}
