package io.stitchgraph.client;

import java.io.InputStream;

/** The keys of an export's nodes. */
public final class KeyExportReader extends ExportIterator<String> {
    KeyExportReader(InputStream stream) {
        super(stream, "node", /* isFile= */ false);
    }

    @Override
    String decodeRecord(JsonObject line) {
        return line.getString("node");
    }

    @Override
    boolean isCounted(String record) {
        return true;
    }
}
