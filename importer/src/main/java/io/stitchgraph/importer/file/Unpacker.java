package io.stitchgraph.importer.file;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/** Removes the layers of compression and archiving from one input, and passes each data file to a visitor. */
public final class Unpacker {
    /** Receives the data files. It need not read a stream to its end. */
    public interface Visitor {
        /** isPart is true for one of the files of a larger table, which may be empty. */
        void visitText(String name, InputStream stream, boolean isPart) throws IOException;

        void visitParquet(String name, Path file, boolean isPart) throws IOException;

        /** Receives a file that is neither data nor well-known metadata. */
        default void skipFile(String name) {}
    }

    public static final int BUFFER_SIZE = 1 << 16;
    private static final int MAX_LAYER_COUNT = 5;

    private final Visitor visitor;
    private int layerCount;

    public Unpacker(Visitor visitor) {
        this.visitor = visitor;
    }

    /** file is a regular file with the same bytes as rawStream, or null. The caller closes rawStream. */
    void unpackInput(String name, InputStream rawStream, @Nullable Path file, boolean isPart) throws IOException {
        try {
            if (++layerCount > MAX_LAYER_COUNT + 1) {
                throw new IOException("the file has more than " + MAX_LAYER_COUNT + " layers of compression");
            }
            BufferedInputStream stream = new BufferedInputStream(CloseShieldInputStream.wrap(rawStream), BUFFER_SIZE);
            FileSignature signature = FileSignature.detect(stream);
            Archives.MemberVisitor members = (path, content) -> {
                if (PartNames.isData(name, path)) {
                    unpackInput(name + "/" + path, content, null, true);
                } else if (!PartNames.isMetadata(path)) {
                    visitor.skipFile(name + "/" + path);
                }
            };
            switch (signature) {
                case TEXT -> visitor.visitText(name, stream, isPart);
                case PARQUET -> useFile(stream, file, path -> visitor.visitParquet(name, path, isPart));
                case TAR -> Archives.visitTar(name, stream, members);
                case ZIP -> useFile(stream, file, path -> Archives.visitZip(name, path, members));
                case SEVEN_ZIP -> useFile(stream, file, path -> Archives.visitSevenZip(name, path, members));
                case GZIP, ZLIB, BZIP2, XZ, ZSTD, LZ4, SNAPPY -> {
                    try (InputStream content = Archives.openDecompressor(signature, stream)) {
                        unpackInput(name, content, null, isPart);
                    }
                }
                default -> throw InputException.createFormatError(1, signature.getDescription());
            }
        } catch (IOException e) {
            throw InputFailure.addLocation(name, e);
        } finally {
            layerCount--;
        }
    }

    /** A format with its index at the end needs random access, so a stream is copied to a temporary file. */
    private static void useFile(InputStream stream, @Nullable Path file, IOConsumer<Path> action) throws IOException {
        if (file != null) {
            action.accept(file);
            return;
        }
        Path copy = Files.createTempFile("stitchgraph-import", null);
        try {
            try (OutputStream output = Files.newOutputStream(copy)) {
                stream.transferTo(output);
            }
            action.accept(copy);
        } finally {
            Files.delete(copy);
        }
    }
}
