package io.stitchgraph.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The lines of an export, in any order. hasNext returns false only after the server's last line has confirmed the
 * count. Otherwise it throws {@link StitchgraphException}, and keeps throwing. Not thread-safe.
 */
public abstract sealed class ExportIterator<T> implements Iterator<T>, AutoCloseable
        permits ExportReader, ComponentExportReader, KeyExportReader {
    private final InputStream stream;
    private final String itemName;
    private final boolean isFile;
    private @Nullable JsonParser parser;
    private @Nullable T nextRecord;
    private @Nullable StitchgraphException failure;
    private @Nullable ExportOrigin origin;
    private long itemCount;
    private long recordCount;
    private long version = -1;
    private boolean isSalvage;
    private boolean lacksBlocks;

    /** itemName is what the last line counts: edge or node. A file must end after its last line. */
    ExportIterator(InputStream stream, String itemName, boolean isFile) {
        this.isFile = isFile;
        this.stream = stream;
        this.itemName = itemName;
    }

    abstract T decodeRecord(JsonObject line);

    abstract boolean isCounted(T record);

    @Override
    public boolean hasNext() {
        if (nextRecord == null && version < 0 && failure == null) {
            try {
                readLine();
            } catch (JsonProcessingException e) {
                failure = createIncompleteError("the last line is truncated", e);
            } catch (IOException e) {
                failure = createIncompleteError(String.valueOf(e.getMessage()), e);
            } catch (StitchgraphException e) {
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return nextRecord != null;
    }

    @Override
    public T next() {
        if (!hasNext()) {
            throw new NoSuchElementException("the export has no more records");
        }
        T record = Objects.requireNonNull(nextRecord);
        nextRecord = null;
        return record;
    }

    /** Returns the exported version. It is known once hasNext has returned false. */
    public long getVersion() {
        if (version < 0) {
            throw new IllegalStateException("the version is unknown before the end of the export");
        }
        return version;
    }

    /** Returns the export's cluster and shard once hasNext has returned false. A server of release 0.3.0 gives null. */
    public @Nullable ExportOrigin getOrigin() {
        return origin;
    }

    /** Returns true, once hasNext has returned false, if this is a salvage. */
    public boolean isSalvage() {
        return isSalvage;
    }

    /** Returns true, once hasNext has returned false, if this is a salvage for which the root could not tell the blocks. */
    public boolean lacksBlocks() {
        return lacksBlocks;
    }

    /** Returns the number of records read so far. */
    public long getRecordCount() {
        return recordCount;
    }

    long getItemCount() {
        return itemCount;
    }

    @Override
    public void close() {
        try {
            stream.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void readLine() throws IOException {
        if (parser == null) {
            // Creating a parser reads from the stream, which must not happen on the I/O thread.
            parser = JsonObject.PARSER.createParser(stream);
        }
        if (parser.nextToken() == null) {
            throw createIncompleteError("the stream ended without its last line", null);
        }
        JsonObject line = new JsonObject(JsonObject.PARSER.anyFrom(parser));
        if (line.hasValue("error")) {
            throw createIncompleteError(line.getObject("error").getString("message"), null);
        } else if (!line.hasValue("end")) {
            nextRecord = decodeRecord(line);
            recordCount++;
            itemCount += isCounted(nextRecord) ? 1 : 0;
        } else if (line.getLong(itemName + "Count") != itemCount) {
            throw createIncompleteError(
                    "the last line has " + itemName + "Count=" + line.getLong(itemName + "Count"), null);
        } else if (line.hasValue("recordCount") && line.getLong("recordCount") != recordCount) {
            throw createIncompleteError(
                    "it has " + recordCount + " lines, but recordCount=" + line.getLong("recordCount"), null);
        } else if (isFile && parser.nextToken() != null) {
            throw new StitchgraphException(ErrorCode.INVALID_RESPONSE, "the export's last line is followed by another");
        } else {
            if (line.hasValue("clusterId")) {
                origin = new ExportOrigin(
                        line.getString("clusterId"),
                        line.hasValue("shard") ? line.getInt("shard") : null,
                        line.getInt("shardCount"));
            }
            isSalvage = line.hasValue("salvage");
            lacksBlocks = line.hasValue("lacksBlocks");
            version = line.getLong("version");
        }
    }

    private StitchgraphException createIncompleteError(String reason, @Nullable Throwable cause) {
        return new StitchgraphException(
                ErrorCode.INCOMPLETE_EXPORT,
                "the export stopped after " + itemCount + " " + itemName + "s: " + reason,
                cause);
    }
}
