package io.stitchgraph.core.label;

import io.stitchgraph.core.Labels;
import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;

/** Fills a new {@link LabelIndex} from the chunks of a {@link BaseWriter}, before any other thread can read it. */
public final class BaseLoader {
    private static final BaseRecord[] KINDS = BaseRecord.values();

    private final LabelIndex index;
    private final Partitioner partitioner;
    private long version;
    private int sequence;
    private long label;

    public BaseLoader(LabelIndex index, Partitioner partitioner) {
        this.index = index;
        this.partitioner = partitioner;
    }

    /** Takes the chunks in order. The index can be read, and can apply later deltas, after the last. */
    public void applyChunk(byte[] chunk) {
        index.bans.setRestoring(true);
        for (var reader = new ByteReader(chunk); reader.hasRemaining(); ) {
            applyRecord(KINDS[reader.readVarintBelow(KINDS.length)], reader);
        }
        index.bans.setRestoring(false);
    }

    private void applyRecord(BaseRecord kind, ByteReader reader) {
        switch (kind) {
            case HEADER -> {
                index.startFromBase(LabelBase.decode(reader));
                index.getStage().decodeActivations(reader);
            }
            case SUMMARY -> addSummary(reader);
            case LAST_SEQUENCE -> {
                sequence = reader.readVarint32();
                index.summaries.endBase(sequence);
                index.forest.setBaseSequence(sequence);
            }
            case LABEL -> label = reader.readVarint();
            case VERSION -> version += reader.readVarint();
            case NODE, MOVED_NODE -> {
                byte[] key = reader.readBytes();
                long firstVersion = kind == BaseRecord.MOVED_NODE ? reader.readVarint() : version;
                index.forest.addBaseNode(key, partitioner.hashKey(key), label, version, firstVersion);
            }
            case LINK -> index.forest.linkLabel(reader.readVarint(), label, version);
            case GROUP -> index.forest.addEmptyGroup(label, version);
            case BANNED_NODE -> {
                byte[] key = reader.readBytes();
                index.bans.restoreHistory(key, markNode(key), reader.readList(ByteReader::readVarint));
            }
            case BAN_CHANGE -> {
                byte[] key = reader.readBytes();
                index.bans.restoreChange(key, markNode(key), reader.readBoolean(), reader.readVarint());
            }
        }
    }

    private void addSummary(ByteReader reader) {
        sequence += reader.readVarint32();
        index.summaries.addBaseSummary(
                Labels.createLabel(index.getShardId(), sequence),
                index.getBase().version(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBytes());
    }

    /** Records that the node has a ban history, and returns its label. */
    private long markNode(byte[] key) {
        long baseVersion = index.getBase().version();
        ForestRecords records = index.forest.getRecords();
        long node = index.forest.findNode(key, 0, key.length, partitioner.hashKey(key), baseVersion);
        records.updateHeader(node, records.getHeader(node) | ForestRecords.MARKED);
        return records.getLabel(index.forest.findRoot(node, baseVersion));
    }
}
