package io.stitchgraph.client;

import java.util.List;

/** A ban change was applied to all of its nodes except blocked ones, and those for which a newer request asked for the opposite state. */
public final class SkippedNodesException extends StitchgraphException {
    private final long version;
    private final String[] skippedNodes;
    private final String[] blockedNodes;

    public SkippedNodesException(BanResult result) {
        super(
                ErrorCode.CONFLICT,
                "skippedNodeCount=" + result.skippedNodes().size() + " at version=" + result.version()
                        + ", because a newer request asked for the opposite state"
                        + (result.blockedNodes().isEmpty() ? "" : " or they are blocked"));
        blockedNodes = result.blockedNodes().toArray(String[]::new);
        version = result.version();
        skippedNodes = result.skippedNodes().toArray(String[]::new);
    }

    public BanResult getResult() {
        return new BanResult(version, List.of(skippedNodes), List.of(blockedNodes));
    }
}
