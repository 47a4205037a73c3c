package io.stitchgraph.testkit;

import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/** An open file. It rejects use after close, misaligned writes, and use after its name has gone, because a real one may reopen its path. */
final class SimulatedFile implements DiskFile {
    private final SimulatedDisk disk;
    private final int generation;
    private final String path;
    private final FileInode inode;
    private final int alignment;
    private final BooleanSupplier hasName;
    private boolean isClosed;

    SimulatedFile(
            SimulatedDisk disk, int generation, String path, FileInode inode, int alignment, BooleanSupplier hasName) {
        this.disk = disk;
        this.generation = generation;
        this.path = path;
        this.inode = inode;
        this.alignment = alignment;
        this.hasName = hasName;
    }

    @Override
    public long getSize() {
        checkOpen();
        return inode.getSize();
    }

    @Override
    public void read(long position, ByteBuffer target) {
        checkOpen();
        if (target.hasRemaining() && position + target.remaining() > getSize()) {
            throw new CorruptDataException("file %s has size=%d, too short for position=%d and length=%d"
                    .formatted(path, inode.getSize(), position, target.remaining()));
        }
        disk.checkReadable(path);
        inode.read(position, target);
    }

    @Override
    public void write(long position, ByteBuffer source) {
        if (position % alignment != 0 || source.remaining() % alignment != 0) {
            throw new IllegalArgumentException("position=%d and length=%d in file %s must be multiples of %d"
                    .formatted(position, source.remaining(), path, alignment));
        }
        if (position + source.remaining() > getSize()) {
            disk.checkFreeSpace(path);
        }
        disk.countOperation();
        inode.write(position, source);
    }

    @Override
    public void truncate(long size) {
        checkOpen();
        disk.countOperation();
        inode.truncate(size);
    }

    @Override
    public void sync() {
        checkOpen();
        disk.countOperation();
        disk.syncFile(path, inode);
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void checkOpen() {
        disk.checkHandle(generation);
        if (isClosed) {
            throw SimulatedDisk.createFailure(path, "File is closed");
        }
        if (!inode.isUnlinkedExternally && !hasName.getAsBoolean()) {
            throw new IllegalStateException("file " + path + " was used after it was renamed or deleted");
        }
    }
}
