package io.stitchgraph.importer.read;

import java.io.IOException;
import java.io.Reader;

/**
 * Rewrites the escapes of a quote and a backslash inside quoted fields, as Spark and MySQL write them, to RFC 4180. The
 * CSV parser's own escape character would also turn the missing-value marker of MySQL into the id "N".
 */
final class BackslashEscapeReader extends Reader {
    private static final int NONE = -1;

    private final Reader reader;
    private boolean isQuoted;
    private int pending = NONE;

    BackslashEscapeReader(Reader reader) {
        this.reader = reader;
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        for (int count = 0; count < length; count++) {
            int character = readCharacter();
            if (character < 0) {
                return count == 0 ? -1 : count;
            }
            buffer[offset + count] = (char) character;
            if (character == '\n') {
                return count + 1;
            }
        }
        return length;
    }

    private int readCharacter() throws IOException {
        int character = pending;
        if (character != NONE) {
            pending = NONE;
            return character;
        }
        character = reader.read();
        if (character == '"') {
            isQuoted = !isQuoted;
        } else if (character == '\\' && isQuoted) {
            int escaped = reader.read();
            pending = escaped == '\\' ? NONE : escaped;
            return escaped == '"' ? '"' : '\\';
        }
        return character;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
