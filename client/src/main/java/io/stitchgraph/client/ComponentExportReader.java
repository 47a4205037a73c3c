package io.stitchgraph.client;

import java.io.InputStream;

/** Each node of an export with its component. */
public final class ComponentExportReader extends ExportIterator<NodeComponent> {
    ComponentExportReader(InputStream stream) {
        super(stream, "node", /* isFile= */ false);
    }

    /** Returns the number of nodes read so far. */
    public long getNodeCount() {
        return getItemCount();
    }

    @Override
    NodeComponent decodeRecord(JsonObject line) {
        return new NodeComponent(line.getString("node"), line.getString("componentId"), line.getBoolean("banned"));
    }

    @Override
    boolean isCounted(NodeComponent record) {
        return true;
    }
}
