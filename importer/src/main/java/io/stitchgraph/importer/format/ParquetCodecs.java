package io.stitchgraph.importer.format;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.xerial.snappy.Snappy;

/** Decompresses Parquet pages. The default factory of parquet-java takes its codecs from Hadoop. */
final class ParquetCodecs implements CompressionCodecFactory {
    @Override
    public BytesInputDecompressor getDecompressor(CompressionCodecName codec) {
        return new BytesInputDecompressor() {
            @Override
            public BytesInput decompress(BytesInput bytes, int size) throws IOException {
                return codec == CompressionCodecName.UNCOMPRESSED
                        ? bytes
                        : BytesInput.from(
                                decompressPage(codec, bytes.toInputStream().readAllBytes(), size));
            }

            @Override
            public void decompress(ByteBuffer input, int compressedSize, ByteBuffer output, int size) {
                throw new UnsupportedOperationException("the reader is configured with heap buffers");
            }

            @Override
            public void release() {}
        };
    }

    @Override
    public BytesInputCompressor getCompressor(CompressionCodecName codec) {
        throw new UnsupportedOperationException("import only reads Parquet");
    }

    @Override
    public void release() {}

    private static byte[] decompressPage(CompressionCodecName codec, byte[] page, int size) throws IOException {
        if (page.length == 0 && size == 0) {
            return page; // Spark does not compress the empty values of a page that has only nulls.
        }
        return switch (codec) {
            case SNAPPY -> Snappy.uncompress(page);
            case ZSTD -> Zstd.decompress(page, size);
            case GZIP -> readPage(new GZIPInputStream(new ByteArrayInputStream(page)));
            case LZ4_RAW -> readPage(new BlockLZ4CompressorInputStream(new ByteArrayInputStream(page)));
            default ->
                throw new UnsupportedOperationException(
                        "its compression is " + codec + "; expected SNAPPY, ZSTD, GZIP, LZ4_RAW or none");
        };
    }

    private static byte[] readPage(InputStream stream) throws IOException {
        try (stream) {
            return stream.readAllBytes();
        }
    }
}
