package io.stitchgraph.importer.read;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the exports among the regular files to their ends before anything is written. Only the last line says what an
 * export is, and the edges of a wrong file cannot be removed.
 *
 * @param files the complete exports
 * @param hasCertainExport see {@link ExportSet#hasCertainExport}
 * @param failure why a file cannot be read, or null
 */
public record ExportScan(
        List<ExportSummary> files,
        boolean hasIncompleteFile,
        boolean hasBadRow,
        boolean hasCertainExport,
        @Nullable IOException failure) {
    /** Reports bad rows only for a source that fails, since the import will not read it again. */
    public static ExportScan scanFiles(
            InputFiles inputs, InputOptions options, long maxBadRowCount, PrintWriter errorWriter) {
        List<ExportScan> scans = IntStream.range(0, inputs.getSourceCount())
                .filter(index -> inputs.isRereadable(index) && options.readsExports())
                .parallel()
                .mapToObj(index -> scanSource(inputs, index, options, maxBadRowCount, errorWriter))
                .toList();
        return new ExportScan(
                scans.stream().flatMap(scan -> scan.files().stream()).toList(),
                scans.stream().anyMatch(ExportScan::hasIncompleteFile),
                scans.stream().anyMatch(ExportScan::hasBadRow),
                scans.stream().anyMatch(ExportScan::hasCertainExport),
                scans.stream()
                        .map(ExportScan::failure)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null));
    }

    /** Returns this scan, with the failure of the first damaged source if it has no failure yet. */
    public ExportScan verifyChecksums(InputFiles inputs) {
        try {
            if (failure == null) {
                inputs.verifyChecksums();
            }
            return this;
        } catch (IOException e) {
            return new ExportScan(files, hasIncompleteFile, hasBadRow, hasCertainExport, e);
        }
    }

    private static ExportScan scanSource(
            InputFiles inputs, int index, InputOptions options, long maxBadRowCount, PrintWriter errorWriter) {
        var messages = new StringWriter();
        var sink = new RecordSink(options, _ -> {}, new PrintWriter(messages), maxBadRowCount);
        IOException failure = null;
        try {
            inputs.visitSource(index, new ExportVisitor(options, sink), new AtomicLong());
        } catch (IOException e) {
            failure = e;
            errorWriter.print(messages);
            errorWriter.flush();
        }
        ExportSet exports = sink.getExports();
        return new ExportScan(
                exports.getCompleteFiles(),
                exports.hasIncompleteFile(),
                sink.getBadRowCount() > 0,
                exports.hasCertainExport(),
                failure);
    }

    private record ExportVisitor(InputOptions options, RecordSink sink) implements Unpacker.Visitor {
        @Override
        public void visitText(String name, InputStream stream, boolean isPart) throws IOException {
            InputText text = InputText.open(stream, options);
            var parser = new JsonLinesParser(options, text.isExport(), sink);
            if (parser.hasExportLine(text.sample())) {
                sink.beginInput(name, isPart, "JSON Lines in the form of an export");
                parser.parseInput(text, (_, _) -> {});
            }
        }

        @Override
        public void visitParquet(String name, Path file, boolean isPart) {}
    }
}
