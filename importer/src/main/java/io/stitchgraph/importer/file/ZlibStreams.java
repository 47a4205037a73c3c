package io.stitchgraph.importer.file;

import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Reads concatenated zlib streams. The decompressors of the JDK and of Commons Compress end after the first. */
final class ZlibStreams extends InputStream {
    private static final int BUFFER_SIZE = 1 << 13;

    private final PushbackInputStream compressed;
    private Member member;

    ZlibStreams(InputStream stream) {
        compressed = new PushbackInputStream(stream, BUFFER_SIZE);
        member = new Member();
    }

    @Override
    public int read() throws IOException {
        byte[] value = new byte[1];
        return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        int count = member.read(buffer, offset, length);
        while (count < 0 && member.hasSuccessor()) {
            member.close();
            member = new Member();
            count = member.read(buffer, offset, length);
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        member.close();
    }

    /** One zlib stream. */
    private final class Member extends InflaterInputStream {
        Member() {
            super(CloseShieldInputStream.wrap(compressed));
            buf = new byte[BUFFER_SIZE];
        }

        /** After the end of this stream, returns whether bytes follow it, and leaves those in compressed. */
        boolean hasSuccessor() throws IOException {
            if (inf.getRemaining() > 0) {
                compressed.unread(buf, len - inf.getRemaining(), inf.getRemaining());
                return true;
            }
            int next = compressed.read();
            if (next >= 0) {
                compressed.unread(next);
            }
            return next >= 0;
        }
    }
}
