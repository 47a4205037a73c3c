package io.stitchgraph.cli.importer;

import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CodingErrorAction;
import java.util.zip.GZIPInputStream;

/**
 * The text of one input, after decompression, decoding and --skip-lines.
 *
 * @param sample the first complete lines of reader, for detecting the format
 * @param lineOffset the number of lines before the first line of reader
 */
record InputText(BufferedReader reader, String sample, int lineOffset) {
    /** Replaces undecodable bytes. It is an unpaired surrogate, so no valid text contains it and no key accepts it. */
    static final String DECODING_ERROR_MARK = "\uDFFF";

    static final String BYTE_ORDER_MARK = "\uFEFF";

    private static final int BUFFER_SIZE = 1 << 16;
    private static final int MAX_LINE_LENGTH = 1 << 20;
    static final int SAMPLE_LINE_COUNT = 200;
    private static final int SAMPLE_LENGTH = 1 << 18;

    static InputText open(InputStream stream, InputOptions options) throws IOException {
        Reader decoder = new InputStreamReader(
                decompressIfGzip(new BufferedInputStream(stream, BUFFER_SIZE)),
                options.encoding
                        .newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(DECODING_ERROR_MARK));
        BufferedReader reader = new BufferedReader(new LineLengthLimiter(decoder), BUFFER_SIZE);
        reader.mark(1);
        if (reader.read() != BYTE_ORDER_MARK.charAt(0)) {
            reader.reset();
        }
        int lineOffset = 0;
        while (lineOffset < options.skippedLineCount && reader.readLine() != null) {
            lineOffset++;
        }
        String sample = peekSample(reader);
        if (sample.lines().findFirst().orElse("").contains("\0")) {
            throw new InputException(
                    lineOffset + 1,
                    "the file is not " + options.encoding
                            + " text; save it as CSV, or pass --encoding (such as UTF-16)");
        }
        return new InputText(reader, sample, lineOffset);
    }

    private static InputStream decompressIfGzip(BufferedInputStream stream) throws IOException {
        stream.mark(2);
        int magic = stream.read() | stream.read() << 8;
        stream.reset();
        return magic == GZIPInputStream.GZIP_MAGIC ? new GZIPInputStream(stream, BUFFER_SIZE) : stream;
    }

    private static String peekSample(BufferedReader reader) throws IOException {
        reader.mark(SAMPLE_LENGTH + SAMPLE_LINE_COUNT + 2 * MAX_LINE_LENGTH);
        StringBuilder sample = new StringBuilder();
        for (int count = 0; count < SAMPLE_LINE_COUNT && sample.length() < SAMPLE_LENGTH; count++) {
            String line = reader.readLine();
            if (line == null) {
                break;
            }
            sample.append(line).append('\n');
        }
        reader.reset();
        return sample.toString();
    }

    /** Fails on input without line breaks before a parser buffers all of it. The limit is exact to one buffer. */
    private static final class LineLengthLimiter extends FilterReader {
        private int lineLength;

        LineLengthLimiter(Reader reader) {
            super(reader);
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, Math.min(length, BUFFER_SIZE));
            int lineStart = offset + Math.max(count, 0);
            int end = lineStart;
            while (lineStart > offset && buffer[lineStart - 1] != '\n' && buffer[lineStart - 1] != '\r') {
                lineStart--;
            }
            lineLength = (lineStart == offset ? lineLength : 0) + end - lineStart;
            if (lineLength > MAX_LINE_LENGTH) {
                throw new IOException(
                        "a line has more than " + MAX_LINE_LENGTH + " characters; expected one row a line");
            }
            return count;
        }
    }
}
