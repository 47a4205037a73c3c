package io.stitchgraph.protocol.shard.ban;

import io.stitchgraph.core.BanDecision;
import io.stitchgraph.protocol.api.HistoryId;
import io.stitchgraph.protocol.api.SourceExport;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ban requests that have taken effect for one key.
 *
 * @param decision the requests of users, which take precedence over every export whose history lacks them
 * @param loggedVersions by the version of each request that was in flight across a gap, its loggedVersion
 */
public record BanRecord(BanDecision decision, List<ExportState> exportStates, Map<Long, Long> loggedVersions) {
    public static final BanRecord NONE = new BanRecord(BanDecision.NONE, List.of());

    /** The state that export has for the key. version is this cluster's at the last request for it. */
    record ExportState(SourceExport export, boolean banned, long version) {}

    public BanRecord(BanDecision decision, List<ExportState> exportStates) {
        this(decision, exportStates, Map.of());
    }

    public boolean isBanned() {
        return mergeRequests().isBanned();
    }

    /** Returns the last ban and the last unban, of users and exports alike. */
    public BanDecision mergeRequests() {
        return exportStates.stream()
                .map(state -> BanDecision.createFor(state.banned(), state.version()))
                .reduce(decision, BanDecision::mergeWith);
    }

    /** Like {@link #mergeRequests}, without the states of a restore, which precede every user's request. */
    public BanDecision mergeLiveRequests() {
        return new BanRecord(
                        decision,
                        exportStates.stream()
                                .filter(state -> !state.export().isRestore())
                                .toList())
                .mergeRequests();
    }

    /**
     * Returns whether a request for banned must skip the key. A restore's state blocks a request without export only if
     * basedOnVersion is 0, with which the importer of release 0.4.0 sends the states of exports.
     * The requests up to the version at which clusterHistoryId has branched from export's history do not block export.
     */
    public boolean blocksRequest(
            boolean banned, long basedOnVersion, @Nullable SourceExport export, @Nullable HistoryId clusterHistoryId) {
        if (export == null) {
            return mergeLiveRequests().getVersion(!banned) > basedOnVersion
                    || (basedOnVersion == 0 && !exportStates.isEmpty() && isBanned() != banned);
        }
        if (isBanned() == banned) {
            return false;
        }
        long branchVersion = export.findBranchVersion(clusterHistoryId, banned);
        // Without a branch version, an export's unban may be the very decision that another export's ban has replaced.
        boolean ignoresDecision = decision.isBanned() == banned && (banned || branchVersion > 0);
        return (!ignoresDecision
                        && decision.getVersion(decision.isBanned()) > branchVersion
                        && !isLoggedBeforeState(
                                decision.getVersion(decision.isBanned()), banned, export, clusterHistoryId))
                || exportStates.stream()
                        .anyMatch(state -> state.banned() != banned
                                && state.version() > branchVersion
                                && !isLoggedBeforeState(state.version(), banned, export, clusterHistoryId)
                                && !export.supersedesExport(state.export(), banned));
    }

    /**
     * Returns true if the request at version was in the shard's log before the branch, and the state in export follows it there.
     * Rounds are serial, so every change that precedes it in the log has at most its loggedVersion. A ban counts as
     * requested at the export's version: the other branch may have discarded the request, and a repeated ban is no change.
     */
    private boolean isLoggedBeforeState(
            long version, boolean banned, SourceExport export, @Nullable HistoryId clusterHistoryId) {
        Long loggedVersion = loggedVersions.get(version);
        return loggedVersion != null
                && loggedVersion <= export.findBranchVersion(clusterHistoryId, true)
                && (banned || export.hasChangeAfter(loggedVersion));
    }

    public BanRecord mergeWith(BanRecord other) {
        return new BanRecord(
                decision.mergeWith(other.decision),
                Stream.concat(exportStates.stream(), other.exportStates.stream())
                        .toList(),
                Stream.concat(loggedVersions.entrySet().stream(), other.loggedVersions.entrySet().stream())
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Math::max)));
    }
}
