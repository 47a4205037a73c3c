package io.stitchgraph.cli.importer;

import java.io.PrintWriter;

/** Prints the command that removes the edges that an import has added, and what else it matches or leaves. */
record UndoAdvice(String connectionArguments, boolean hasBans, PrintWriter writer) {
    void printForLoad(String operationId, int partCount) {
        printCommand(
                "load " + operationId,
                "it removes the edges of " + (partCount > 1 ? "all parts of this load" : "this load")
                        + " that no other write has stored");
    }

    /** @param isResumed true if an earlier run has written some of the edges */
    void printForVersions(long fromVersion, long toVersion, boolean isResumed) {
        if (fromVersion <= toVersion) {
            printCommand(
                    "versions " + fromVersion + " " + toVersion,
                    "it removes every edge that was new in these versions, also those of other writers"
                            + (isResumed ? ", but not those of the earlier runs" : ""));
        }
    }

    /** The lines are comments, so that standard error stays a ban list that can be imported. */
    private void printCommand(String selector, String effect) {
        writer.println("# an administrator can undo this import; " + effect + (hasBans ? "; the bans stay:" : ":"));
        writer.println("# stitchgraph remove " + selector + " --isolated-nodes " + connectionArguments);
    }
}
