package io.stitchgraph.cli.importer;

import static io.stitchgraph.platform.TerminalText.escapeText;
import static io.stitchgraph.platform.TerminalText.formatCount;

import io.stitchgraph.client.RestoreStatus;
import io.stitchgraph.importer.record.BanSet;
import io.stitchgraph.importer.record.ExportSummary;
import io.stitchgraph.importer.record.RecordSink;
import io.stitchgraph.importer.write.ClusterWriter;
import io.stitchgraph.importer.write.RestoreSession;
import java.io.PrintWriter;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Prints what an import of sink has done, and what it has left undone. */
record ImportReport(RecordSink sink, ClusterWriter.Result result, PrintWriter outputWriter, PrintWriter errorWriter) {
    /** The summary does not count the edges and bans that the cluster has skipped for a blocked node. */
    void printSummary(String verb, boolean isJson, long blockedEdgeCount, int blockedBanCount) {
        long edgeCount = sink.getEdgeCount() - blockedEdgeCount;
        BanSet bans = sink.getBans();
        long skippedBanCount = countSkippedBans();
        long banCount = bans.getBannedNodes().size() - skippedBanCount - blockedBanCount;
        long unbanCount = bans.getUnbannedNodes().size() - result.skippedNodes().size() + skippedBanCount;
        int skippedCount =
                result.skippedNodes().size() + result.conflicts().keptBans().size();
        int overriddenCount = result.conflicts().overriddenUnbans().size();
        long version = result.version();
        boolean hasVersion = version > 0;
        if (isJson) {
            outputWriter.printf(
                    Locale.ROOT,
                    "{\"edgeCount\":%d,\"banCount\":%d,\"badRowCount\":%d,\"version\":%d,\"skippedNodeCount\":%d,"
                            + "\"restoreIncomplete\":%b,\"missingCellCount\":%d,\"unbanCount\":%d,\"overriddenUnbanCount\":%d}%n",
                    edgeCount,
                    banCount,
                    sink.getBadRowCount(),
                    hasVersion ? version : null,
                    skippedCount,
                    result.incompleteRestore() != null,
                    sink.getMissingCellCount(),
                    unbanCount,
                    overriddenCount);
        } else {
            outputWriter.println(verb + " " + formatCount(edgeCount, "edge")
                    + (banCount == 0 ? "" : " and " + formatCount(banCount, "ban"))
                    + (unbanCount == 0 ? "" : " and " + formatCount(unbanCount, "unban"))
                    + (overriddenCount == 0 ? "" : ", overriding " + formatCount(overriddenCount, "unban"))
                    + (skippedCount == 0 ? "" : ", skipped the ban state of " + formatCount(skippedCount, "node"))
                    + (hasVersion ? " (version " + version + ")" : "")
                    + (sink.getMissingCellCount() == 0
                            ? ""
                            : "; skipped " + formatCount(sink.getMissingCellCount(), "missing value")));
        }
        outputWriter.flush();
    }

    void printBlockedRecords(long edgeCount, Set<String> bannedNodes) {
        if (edgeCount > 0) {
            errorWriter.println("skipped " + formatCount(edgeCount, "edge") + " of the input with a blocked node");
        }
        bannedNodes.forEach(node -> errorWriter.println("skipped the ban of " + escapeText(node) + ": it is blocked"));
    }

    /** Follows the skipping of an export's records in a cluster that was restored from an older export. */
    static IllegalArgumentException createEndedBlockError() {
        return new IllegalArgumentException(
                "this cluster has the blocks of an older export, and has skipped records of this newer one; unless you have"
                        + " blocked those nodes here, unblock them and import it again, or restore it into a new cluster");
    }

    /** Throws if the cluster lacks a ban of the input, or any row of unorderedNodes. An unban that yields to a newer ban is only printed. */
    void checkBans(int blockedBanCount, Set<String> unorderedNodes) {
        long unorderedCount =
                result.skippedNodes().stream().filter(unorderedNodes::contains).count();
        if (unorderedCount > 0) {
            throw new IllegalArgumentException("did not store the ban state of " + formatCount(unorderedCount, "node")
                    + ", because the cluster no longer has the version at which this import began, and cannot tell which"
                    + " decision is newer; review the nodes above, and import their rows anew. The rest is imported");
        }
        long count = countSkippedBans() + blockedBanCount;
        if (count > 0) {
            throw new IllegalArgumentException("did not store " + formatCount(count, "ban")
                    + " of the input, for a newer unban or a block; review the nodes above. The rest is imported");
        }
    }

    private long countSkippedBans() {
        return result.skippedNodes().stream()
                .filter(node -> sink.getBans().getState(node).banned())
                .count();
    }

    void printSkippedNodes() {
        for (String node : result.skippedNodes()) {
            errorWriter.println("skipped " + escapeText(node)
                    + ": this cluster has the opposite ban decision; in the input it is "
                    + (sink.getBans().getState(node).banned() ? "banned" : "not banned"));
        }
    }

    /**
     * Explains a restore that is still in progress. Throws unless the user has expected that.
     *
     * @param isRestore true with --restore
     * @param hasDirectory true if an argument is a directory, which stands for a whole backup
     */
    void checkRestore(boolean isRestore, boolean hasDirectory, URI url) {
        RestoreStatus restore = result.incompleteRestore();
        if (restore == null) {
            return;
        }
        errorWriter.println(restore.description());
        errorWriter.println(
                "to end it as it is, run with the admin token: stitchgraph cluster end-restore --url " + url);
        List<ExportSummary> files = sink.getExports().getCompleteFiles();
        boolean isRelease030 = files.stream().anyMatch(file -> file.findClusterId() == null && !file.isWhole());
        if (isRelease030) {
            errorWriter.println("a file of release 0.3.0 does not say whether it has every shard; if none is missing,"
                    + " import the last one again with --completes-restore");
        }
        String failure = null;
        if (sink.getExports().getAllFiles().isEmpty()) {
            return;
        }
        if (!RestoreSession.isExact(sink)) {
            failure = "an incomplete export cannot end the restore";
        } else if (isRestore) {
            return;
        } else if (restore.exportVersions().size() > 1) {
            failure = "the restore has files of different clusters or versions, and lacks some of their shards";
        } else if (hasDirectory
                || files.stream().anyMatch(ExportSummary::isWhole)
                || (isRelease030 && files.size() == 1)) {
            failure = "the input has not ended the restore; pass "
                    + (isRelease030 ? "--completes-restore if it is whole, or " : "")
                    + "--restore if more files follow";
        }
        if (failure != null) {
            throw new IllegalArgumentException("the cluster still refuses checks: " + failure);
        }
    }
}
