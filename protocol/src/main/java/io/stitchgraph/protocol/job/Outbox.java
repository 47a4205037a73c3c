package io.stitchgraph.protocol.job;

import io.stitchgraph.platform.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Collects the records of an {@link Exchange} in one block for each receiver. Owned by the worker's thread. */
public final class Outbox {
    /** Lets the last record of a block pass blockBytes without a copy. */
    private static final int SPARE_BYTES = 512;

    record Block(int receiverId, ByteWriter records, IntArrayList tags) {}

    private final int blockBytes;
    private final @Nullable Block[] openBlocks;
    private final ArrayDeque<Block> sealedBlocks = new ArrayDeque<>();

    Outbox(int workerCount, int blockBytes) {
        this.blockBytes = blockBytes;
        openBlocks = new Block[workerCount];
    }

    /** Returns the writer for one record. Its length is 0 if that record begins a block. */
    public ByteWriter beginRecord(int receiverId) {
        return getOpenBlock(receiverId).records();
    }

    /** Like {@link #beginRecord}, and passes tag to {@link Exchange#handleReply}. */
    public ByteWriter beginRequest(int receiverId, int tag) {
        Block block = getOpenBlock(receiverId);
        block.tags().add(tag);
        return block.records();
    }

    /** Seals all blocks, from that of firstReceiverId on, so that the workers do not all send to the same one first. */
    void sealBlocks(int firstReceiverId) {
        for (int offset = 0; offset < openBlocks.length; offset++) {
            int receiverId = (firstReceiverId + offset) % openBlocks.length;
            if (openBlocks[receiverId] != null) {
                sealedBlocks.add(openBlocks[receiverId]);
                openBlocks[receiverId] = null;
            }
        }
    }

    boolean hasSealedBlock() {
        return !sealedBlocks.isEmpty();
    }

    Block removeSealedBlock() {
        return sealedBlocks.remove();
    }

    private Block getOpenBlock(int receiverId) {
        Block block = openBlocks[receiverId];
        return block != null && block.records().getLength() < blockBytes ? block : openBlock(receiverId, block);
    }

    private Block openBlock(int receiverId, @Nullable Block fullBlock) {
        if (fullBlock != null) {
            sealedBlocks.add(fullBlock);
        }
        var block = fullBlock == null
                ? new Block(receiverId, new ByteWriter(), new IntArrayList())
                : new Block(
                        receiverId,
                        new ByteWriter(blockBytes + SPARE_BYTES),
                        new IntArrayList(fullBlock.tags().size()));
        openBlocks[receiverId] = block;
        return block;
    }
}
