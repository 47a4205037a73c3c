package io.stitchgraph.testkit;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;

/** Changes the files of a stopped or running server durably, by their paths, as an operator or a faulty disk would. */
public record DiskEditor(SimulatedDisk disk) {
    /** Returns the sorted paths that match regex as a whole. */
    public List<String> listPaths(String regex) {
        return disk.getFileSizes().keySet().stream()
                .filter(path -> path.matches(regex))
                .toList();
    }

    public byte[] readFile(String path) {
        try (DiskFile file = openParent(path).openFile(getName(path))) {
            byte[] bytes = new byte[Math.toIntExact(file.getSize())];
            file.read(0, ByteBuffer.wrap(bytes));
            return bytes;
        }
    }

    /** Creates the file or overwrites it in place, so that hard links and open handles see the new content. */
    public void writeFile(String path, byte[] content) {
        Directory parent = openParent(path);
        try (DiskFile file = parent.openFile(getName(path))) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(content));
            file.sync();
        }
        parent.sync();
    }

    /** Inverts one bit of the byte at the given share of the file's size. */
    public void flipBit(String path, double share) {
        byte[] content = readFile(path);
        content[(int) (share * content.length)] ^= 0x10;
        writeFile(path, content);
    }

    /** Inverts byteCount bytes from the given share of the file's size, which no checksum can correct. */
    public void invertBytes(String path, double share, int byteCount) {
        byte[] content = readFile(path);
        int start = Math.min((int) (share * content.length), content.length - byteCount);
        for (int index = start; index < start + byteCount; index++) {
            content[index] = (byte) ~content[index];
        }
        writeFile(path, content);
    }

    /** The open handles of a running server can still use the file. */
    public void deleteFile(String path) {
        FileInode file = disk.collectFiles().get(path);
        if (file != null) {
            file.isUnlinkedExternally = true;
        }
        Directory parent = openParent(path);
        parent.deleteEntry(getName(path));
        parent.sync();
    }

    private Directory openParent(String path) {
        Directory directory = disk.openRoot();
        List<String> names = List.of(path.split("/"));
        for (String name : names.subList(0, names.size() - 1)) {
            directory = directory.openDirectory(name);
        }
        return directory;
    }

    private static String getName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }
}
