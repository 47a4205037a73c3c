package io.stitchgraph.replication.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.replication.LogPosition;
import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.log.Entry;
import java.util.List;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/**
 * Consecutive committed entries in compressed form, as they are archived and sent.
 *
 * @param previous the position before the first entry
 * @param rawLength the size of the encoded entries
 * @param bytes the encoded entries as a zlib stream
 */
public record LogFrame(LogPosition previous, int entryCount, int rawLength, byte[] bytes) {
    private static final int MAX_RAW_LENGTH = 2 * Replica.MAX_ENTRY_BYTES;
    private static final int BUFFER_BYTES = 16 << 10;

    public static LogFrame compressEntries(LogPosition previous, List<Entry> entries) {
        ByteWriter raw = new ByteWriter().writeList(entries, Entry::encode);
        var compressed = new ByteWriter();
        byte[] buffer = new byte[BUFFER_BYTES];
        try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
            deflater.setInput(raw.getArray(), 0, raw.getLength());
            deflater.finish();
            while (!deflater.finished()) {
                compressed.writeRaw(buffer, 0, deflater.deflate(buffer));
            }
        }
        return new LogFrame(previous, entries.size(), raw.getLength(), compressed.toByteArray());
    }

    public static LogFrame decode(ByteReader reader) {
        return new LogFrame(
                LogPosition.decode(reader),
                reader.readVarint32(),
                reader.readVarintBelow(MAX_RAW_LENGTH),
                reader.readBytes());
    }

    public void encode(ByteWriter writer) {
        previous.encode(writer);
        writer.writeVarint(entryCount).writeVarint(rawLength).writeBytes(bytes);
    }

    public long getLastIndex() {
        return previous.index() + entryCount;
    }

    /** Throws {@link CorruptDataException} unless bytes holds exactly entryCount entries. */
    public List<Entry> decompressEntries() {
        // The additional byte lets the inflater reach the stream's checksum.
        byte[] raw = new byte[rawLength + 1];
        try (var inflater = new Inflater()) {
            inflater.setInput(bytes);
            if (inflater.inflate(raw) == rawLength && inflater.finished()) {
                List<Entry> entries = new ByteReader(raw, 0, rawLength).readList(Entry::decode);
                if (entries.size() == entryCount) {
                    return entries;
                }
            }
        } catch (DataFormatException failure) {
            throw new CorruptDataException("the frame after %s is invalid: %s".formatted(previous, failure));
        }
        throw new CorruptDataException("the frame after %s does not have rawLength=%d and entryCount=%d"
                .formatted(previous, rawLength, entryCount));
    }
}
