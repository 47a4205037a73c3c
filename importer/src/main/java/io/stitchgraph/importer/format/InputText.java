package io.stitchgraph.importer.format;

import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.InputException;
import io.stitchgraph.importer.record.RecordSink;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.ThreadUtils;
import org.jspecify.annotations.Nullable;

/**
 * The text of one input, after decoding, --skip-lines and any leading blank lines.
 *
 * @param sample the first complete lines of reader, for detecting the format
 * @param lineOffset the number of lines before the first line of reader
 * @param statedDelimiter the delimiter in a first line such as "sep=;", which Excel reads
 * @param isExport true if the input starts as the export command writes it, so that no option describes its format
 */
public record InputText(
        LineReader reader,
        String sample,
        int lineOffset,
        @Nullable Character statedDelimiter,
        boolean isExport) {

    private static final String CODE_FENCE = "```";

    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final String DELIMITER_DIRECTIVE = "sep=";
    private static final int BUFFER_SIZE = 1 << 16;
    private static final int MAX_LINE_LENGTH = 1 << 20;
    public static final int SAMPLE_LINE_COUNT = 200;
    private static final int SAMPLE_LENGTH = 1 << 18;

    /** A feed's sample has the lines that arrive this long after the first. */
    private static final Duration FEED_SAMPLE_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration FEED_POLL_INTERVAL = Duration.ofMillis(10);

    /** It exceeds the length of an export's line in which every character is escaped. */
    private static final int MAX_EXPORT_LINE_BYTES = 1 << 13;

    /** stream must support marks. */
    public static InputText open(InputStream stream, InputOptions runOptions) throws IOException {
        String firstLine = runOptions.readsExports() ? peekFirstLine(stream) : "";
        boolean isExport = JsonLinesParser.isVerbatimExportLine(firstLine);
        InputOptions options = isExport ? runOptions.createExportOptions() : runOptions;
        BoundedInputStream countedStream =
                BoundedInputStream.builder().setInputStream(stream).get();
        Reader decoder = new InputStreamReader(
                countedStream,
                options.encoding
                        .newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(RecordSink.DECODING_ERROR_MARK));
        LineReader reader = new LineReader(
                new LineLengthLimiter(
                        EdgeListingReader.isListing(firstLine) ? new EdgeListingReader(decoder) : decoder),
                countedStream);
        int lineOffset = 0;
        while (options.skippedLineCount != null && lineOffset < options.skippedLineCount && reader.readLine() != null) {
            lineOffset++;
        }
        while (reader.skipLeadingLine()) {
            lineOffset++;
        }
        String sample = peekSample(reader, runOptions.isFeed);
        Character statedDelimiter = null;
        if (sample.startsWith(DELIMITER_DIRECTIVE) && sample.indexOf('\n') == DELIMITER_DIRECTIVE.length() + 1) {
            statedDelimiter = sample.charAt(DELIMITER_DIRECTIVE.length());
            reader.readLine();
            lineOffset++;
            sample = peekSample(reader, runOptions.isFeed);
        }
        if (sample.lines().findFirst().orElse("").contains("\0")) {
            throw new InputException(
                    lineOffset + 1,
                    "the file is not " + options.encoding
                            + " text or a known binary format; if it is text, pass --encoding NAME with its encoding");
        }
        return new InputText(reader, sample, lineOffset, statedDelimiter, isExport);
    }

    /** Leading blank lines are not part of the sample, so an empty sample is the end of the input. */
    public boolean isEmpty() {
        return sample.isEmpty();
    }

    private static String peekFirstLine(InputStream stream) throws IOException {
        stream.mark(MAX_EXPORT_LINE_BYTES);
        var line = new ByteArrayOutputStream();
        for (int value; line.size() < MAX_EXPORT_LINE_BYTES && (value = stream.read()) >= 0 && value != '\n'; ) {
            line.write(value);
        }
        stream.reset();
        return StringUtils.stripStart(line.toString(StandardCharsets.UTF_8), BYTE_ORDER_MARK);
    }

    private static String peekSample(BufferedReader reader, boolean isFeed) throws IOException {
        reader.mark(SAMPLE_LENGTH + SAMPLE_LINE_COUNT + 2 * MAX_LINE_LENGTH);
        StringBuilder sample = new StringBuilder();
        long deadlineNanos = System.nanoTime() + FEED_SAMPLE_TIMEOUT.toNanos();
        for (int count = 0; count < SAMPLE_LINE_COUNT && sample.length() < SAMPLE_LENGTH; count++) {
            String line = isFeed && count > 0 && !waitForText(reader, deadlineNanos) ? null : reader.readLine();
            if (line == null) {
                break;
            }
            sample.append(line).append('\n');
        }
        reader.reset();
        // While a mark is valid, each read from the decoder copies all text after it.
        reader.mark(0);
        return sample.toString();
    }

    /** Returns false if reader has no text by deadlineNanos. */
    private static boolean waitForText(BufferedReader reader, long deadlineNanos) throws IOException {
        while (!reader.ready()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            ThreadUtils.sleepQuietly(FEED_POLL_INTERVAL);
        }
        return true;
    }

    /** Reads lines without the byte-order marks of concatenated files, and without a Markdown fence around them. */
    public static final class LineReader extends BufferedReader {
        private static final int BLOCK_BYTES = 4096;

        private final LineLengthLimiter limiter;
        private final BoundedInputStream countedStream;
        private boolean isFenced;

        private LineReader(LineLengthLimiter limiter, BoundedInputStream countedStream) {
            super(limiter, BUFFER_SIZE);
            this.limiter = limiter;
            this.countedStream = countedStream;
        }

        @Override
        public @Nullable String readLine() throws IOException {
            String line = StringUtils.stripStart(super.readLine(), BYTE_ORDER_MARK);
            if (!isFenced || line == null || !line.strip().equals(CODE_FENCE)) {
                return line;
            }
            for (String later = super.readLine(); later != null; later = super.readLine()) {
                if (!later.isBlank()) {
                    throw new IOException("text follows the closing Markdown code fence; remove all but the rows");
                }
            }
            return null;
        }

        /** Returns true if the input has ended, and its last line lacks a line end. */
        public boolean isLastLineUnterminated() {
            return limiter.hasEnded && limiter.lineLength > 0;
        }

        /** Returns true if the input has ended inside a line and with a whole block, as a killed writer or a full disk leaves it. */
        public boolean isCutAtBlockBoundary() {
            return isLastLineUnterminated() && countedStream.getCount() % BLOCK_BYTES == 0;
        }

        /** Skips the next line and returns true if it is blank or opens the fence. */
        private boolean skipLeadingLine() throws IOException {
            mark(2 * MAX_LINE_LENGTH);
            String line = readLine();
            if (line != null && (line.isBlank() || line.startsWith(CODE_FENCE))) {
                isFenced |= !line.isBlank();
                return true;
            }
            reset();
            return false;
        }
    }

    /** Fails on input without line breaks before a parser buffers all of it. The limit is exact to one buffer. */
    private static final class LineLengthLimiter extends FilterReader {
        private int lineLength;
        private boolean hasEnded;

        LineLengthLimiter(Reader reader) {
            super(reader);
        }

        @Override
        public int read(char[] buffer, int offset, int length) throws IOException {
            int count = super.read(buffer, offset, Math.min(length, BUFFER_SIZE));
            hasEnded = count < 0;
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
