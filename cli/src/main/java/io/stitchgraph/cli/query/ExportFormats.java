package io.stitchgraph.cli.query;

import blue.strategic.parquet.ParquetWriter;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.stitchgraph.client.BanChange;
import io.stitchgraph.client.BareNode;
import io.stitchgraph.client.Block;
import io.stitchgraph.client.ComponentExportReader;
import io.stitchgraph.client.ExportIterator;
import io.stitchgraph.client.ExportOrigin;
import io.stitchgraph.client.ExportReader;
import io.stitchgraph.client.IncrementRecord;
import io.stitchgraph.client.KeyExportReader;
import io.stitchgraph.client.NodeComponent;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.client.VersionedEdge;
import java.io.Flushable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes an export as JSON Lines, CSV or Parquet. */
final class ExportFormats {
    private static final int RECORDS_PER_BATCH = 4096;

    /** In its own class, so that only a Parquet export loads the library. */
    private static final class ParquetSchema {
        static final MessageType NODES = MessageTypeParser.parseMessageType("""
                message components {
                  required binary node (STRING);
                  required binary componentId (STRING);
                  required boolean banned;
                }""");
    }

    private ExportFormats() {}

    /** Writes the last line only if the export is complete. errorCheck throws if writer has swallowed an error. */
    static void writeJsonLines(ExportIterator<?> reader, Writer writer, Flushable errorCheck) throws IOException {
        try (JsonGenerator generator = OutputOptions.JSON_FACTORY.createGenerator(writer)) {
            writeRecords(reader, generator, errorCheck, UnaryOperator.identity());
            OutputOptions.writeLine(generator, json -> {
                json.writeBooleanField("end", true);
                writeSummaryFields(json, reader);
                if (reader instanceof ExportReader graph) {
                    json.writeNumberField("banChangeCount", graph.getBanChangeCount());
                    IncrementRecord.Start increment = graph.getIncrement();
                    if (increment != null) {
                        json.writeNumberField("afterVersion", increment.afterVersion());
                        json.writeNumberField("recordCount", graph.getRecordCount());
                    }
                    if (graph.getBlockCount() > 0) {
                        json.writeNumberField("blockCount", graph.getBlockCount());
                    }
                }
            });
        }
    }

    static void writeCsv(
            ComponentExportReader reader, Writer writer, Flushable errorCheck, UnaryOperator<String> formatKey)
            throws IOException {
        CsvFactory factory = CsvFactory.builder()
                .enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS)
                .build();
        try (CsvGenerator generator = factory.createGenerator(writer)) {
            generator.disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);
            generator.setSchema(CsvSchema.builder()
                    .addColumn("node")
                    .addColumn("componentId")
                    .addColumn("banned")
                    .setUseHeader(true)
                    .build());
            writeRecords(reader, generator, errorCheck, formatKey);
        }
    }

    static void writeParquet(ComponentExportReader reader, Path file) throws IOException {
        try (ParquetWriter<NodeComponent> writer =
                ParquetWriter.writeFile(ParquetSchema.NODES, file.toFile(), (node, row) -> {
                    row.write("node", node.node());
                    row.write("componentId", node.componentId());
                    row.write("banned", node.banned());
                })) {
            while (reader.hasNext()) {
                writer.write(reader.next());
            }
        }
    }

    /** reader must be at its end. */
    static void writeSummaryFields(JsonGenerator json, ExportIterator<?> reader) throws IOException {
        json.writeNumberField("version", reader.getVersion());
        json.writeNumberField(reader instanceof ExportReader ? "edgeCount" : "nodeCount", countItems(reader));
        if (reader.isSalvage()) {
            json.writeBooleanField("salvage", true);
        }
        if (reader.lacksBlocks()) {
            json.writeBooleanField("lacksBlocks", true);
        }
        ExportOrigin origin = reader.getOrigin();
        if (origin != null) {
            json.writeStringField("clusterId", origin.clusterId());
            if (origin.shard() != null) {
                json.writeNumberField("shard", origin.shard());
            }
            json.writeNumberField("shardCount", origin.shardCount());
        }
    }

    static long countItems(ExportIterator<?> reader) {
        return switch (reader) {
            case KeyExportReader _ -> throw new IllegalArgumentException("the command writes no export of keys");
            case ExportReader graph -> graph.getEdgeCount();
            case ComponentExportReader components -> components.getNodeCount();
        };
    }

    private static void writeRecords(
            ExportIterator<?> reader, JsonGenerator generator, Flushable errorCheck, UnaryOperator<String> formatKey)
            throws IOException {
        // Another thread parses the next batch meanwhile, which takes as long as writing one.
        try (ExecutorService parser = Executors.newSingleThreadExecutor()) {
            Supplier<CompletableFuture<List<Object>>> requestBatch =
                    () -> CompletableFuture.supplyAsync(() -> readBatch(reader), parser);
            for (List<Object> batch = requestBatch.get().join(); !batch.isEmpty(); ) {
                CompletableFuture<List<Object>> nextBatch = requestBatch.get();
                for (Object record : batch) {
                    generator.writeStartObject();
                    writeRecordFields(generator, record, formatKey);
                    generator.writeEndObject();
                    if (!(generator instanceof CsvGenerator)) {
                        generator.writeRaw('\n');
                    }
                }
                errorCheck.flush();
                batch = nextBatch.join();
            }
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Returns no record only at the end. The reader keeps a failure, so it is thrown after the records that precede it. */
    private static List<Object> readBatch(ExportIterator<?> reader) {
        List<Object> batch = new ArrayList<>();
        try {
            while (batch.size() < RECORDS_PER_BATCH && reader.hasNext()) {
                batch.add(reader.next());
            }
        } catch (StitchgraphException failure) {
            if (batch.isEmpty()) {
                throw failure;
            }
        }
        return batch;
    }

    private static void writeRecordFields(JsonGenerator json, Object record, UnaryOperator<String> formatKey)
            throws IOException {
        switch (record) {
            case VersionedEdge edge -> OutputOptions.writeEdgeFields(json, edge);
            case BanChange change -> {
                json.writeStringField("node", change.node());
                json.writeBooleanField("banned", change.banned());
                json.writeNumberField("version", change.version());
                if (change.time() != null) {
                    json.writeStringField("time", OutputOptions.formatTime(change.time()));
                }
                OutputOptions.writeNoteFields(json, change.reason(), change.reference(), change.tokenName());
            }
            case BareNode node -> {
                json.writeStringField("node", node.node());
                json.writeNumberField("version", node.version());
            }
            case Block block -> {
                json.writeStringField("block", block.hash());
                json.writeStringField("secret", block.secret());
                json.writeNumberField("version", block.version());
            }
            case IncrementRecord change -> writeIncrementFields(json, change);
            case NodeComponent node -> {
                json.writeStringField("node", formatKey.apply(node.node()));
                json.writeStringField("componentId", node.componentId());
                json.writeBooleanField("banned", node.banned());
            }
            default -> throw new IllegalStateException("an export has a record of " + record.getClass());
        }
    }

    private static void writeIncrementFields(JsonGenerator json, IncrementRecord record) throws IOException {
        switch (record) {
            case IncrementRecord.Start start -> {
                json.writeBooleanField("increment", true);
                json.writeNumberField("afterVersion", start.afterVersion());
                json.writeStringField("clusterId", start.clusterId());
            }
            case IncrementRecord.RemovedNode removed -> json.writeStringField("removedNode", removed.node());
            case IncrementRecord.RemovedEdge removed -> {
                json.writeObjectFieldStart("removedEdge");
                json.writeStringField("source", removed.edge().source());
                json.writeStringField("target", removed.edge().target());
                json.writeStringField("type", removed.edge().type());
                json.writeEndObject();
            }
            case IncrementRecord.Unblock unblock -> {
                json.writeStringField("unblock", unblock.hash());
                json.writeStringField("secret", unblock.secret());
            }
        }
        json.writeNumberField("version", record.version());
    }
}
