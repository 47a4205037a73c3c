package io.stitchgraph.importer.format;

import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.file.Unpacker;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;

/** Reads an input only if it has lines in the form of an export. */
public record ExportVisitor(InputOptions options, RecordSink sink) implements Unpacker.Visitor {
    @Override
    public void visitText(String name, InputStream stream, boolean isPart) throws IOException {
        InputText text = InputText.open(stream, options);
        var parser = new JsonLinesParser(options, text.isExport(), sink);
        if (parser.hasExportLine(text.sample())) {
            sink.beginInput(name, "JSON Lines in the form of an export");
            parser.parseInput(text, (_, _) -> {});
        }
    }

    @Override
    public void visitParquet(String name, Path file, boolean isPart) {}
}
