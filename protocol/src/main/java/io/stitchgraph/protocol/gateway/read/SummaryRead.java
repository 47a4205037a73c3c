package io.stitchgraph.protocol.gateway.read;

import io.stitchgraph.core.Summary;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.gateway.call.Request;
import io.stitchgraph.protocol.gateway.lookup.Lookups;
import org.jspecify.annotations.Nullable;

/** Reads the summary of one label at one version. */
public final class SummaryRead extends Request<Summary> implements Lookups.Listener {
    private final Services services;
    private final long label;
    private final long version;

    public SummaryRead(Services services, long label, long version, Callback<Summary> callback) {
        super(callback);
        this.services = services;
        this.label = label;
        this.version = version;
    }

    @Override
    public void start() {
        services.lookups().findSummary(label, new Lookups.At(version, false), this, 0);
    }

    @Override
    public Request<?> getRequest() {
        return this;
    }

    @Override
    public void handleNode(int index, long nodeLabel, boolean banned, long replicaVersion) {
        throw new IllegalStateException("a summary read looks up no node");
    }

    @Override
    public void handleSummary(int index, @Nullable Summary summary, long replicaVersion) {
        if (summary == null) {
            fail(ErrorCode.INVALID_ARGUMENT, "label=%d does not exist at version=%d".formatted(label, version));
        } else {
            complete(summary);
        }
    }
}
