package io.stitchgraph.http.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** A request body as the parts in which it arrived, so that it is never copied to grow. One thread uses it at a time. */
public final class RequestBody {
    /** The array header and the list slot of one part. */
    public static final int PART_OVERHEAD_BYTES = 24;

    private final List<byte[]> parts = new ArrayList<>(1);
    private int byteCount;

    public void append(ByteBuf content) {
        parts.add(ByteBufUtil.getBytes(content));
        byteCount += content.readableBytes();
    }

    public int getByteCount() {
        return byteCount;
    }

    /** Returns the whole body, which is a copy unless it arrived in one part. */
    public byte[] joinParts() {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        ByteBuffer joined = ByteBuffer.allocate(byteCount);
        parts.forEach(joined::put);
        return joined.array();
    }

    /** Returns the decompressed size that the trailer of a gzip body declares, or 0 if the body is too short. */
    public long readGzipSize() {
        ByteBuf whole = Unpooled.wrappedBuffer(parts.toArray(byte[][]::new));
        return byteCount < Integer.BYTES ? 0 : whole.getUnsignedIntLE(byteCount - Integer.BYTES);
    }

    /** Replaces a gzip body by its content. It stops after expectedBytes, so the declared size bounds the work. */
    public void decompressGzip(int expectedBytes) {
        // The JDK's GZIPInputStream would read further members, with one stack frame for each.
        var compressed = new BufferedInputStream(openStream());
        try (var input = new GzipCompressorInputStream(compressed)) {
            byte[] content = new byte[expectedBytes];
            if (input.readNBytes(content, 0, expectedBytes) != expectedBytes || input.read() >= 0) {
                throw new ZipException("its size differs from that in its trailer");
            }
            if (compressed.read() >= 0) {
                throw new ZipException("bytes follow its trailer");
            }
            parts.clear();
            parts.add(content);
            byteCount = expectedBytes;
        } catch (IOException e) {
            throw ApiException.createInvalidArgument("body is not one complete gzip member: "
                    + Objects.requireNonNullElse(e.getMessage(), "it is truncated"));
        }
    }

    public void clear() {
        parts.clear();
    }

    /**
     * Returns a parser over the strictly decoded body. Jackson's own UTF-8 decoding accepts overlong sequences and
     * guesses other encodings. Here each malformed sequence becomes U+0000, which JSON permits nowhere unescaped, so the
     * parser fails at the field that contains it.
     */
    JsonParser createParser(JsonFactory factory) throws IOException {
        CharsetDecoder decoder =
                UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
        if (parts.size() == 1 && byteCount <= Limits.PROGRESS_BYTES) {
            CharBuffer text = decoder.decode(ByteBuffer.wrap(parts.getFirst()));
            return factory.createParser(text.array(), text.arrayOffset(), text.limit());
        }
        return factory.createParser(new InputStreamReader(openStream(), decoder));
    }

    private InputStream openStream() {
        return new SequenceInputStream(Collections.enumeration(
                parts.stream().map(ByteArrayInputStream::new).toList()));
    }
}
