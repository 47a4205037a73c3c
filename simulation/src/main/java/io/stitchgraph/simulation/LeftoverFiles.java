package io.stitchgraph.simulation;

import io.stitchgraph.protocol.api.ServerStatus;
import io.stitchgraph.testkit.DiskEditor;
import io.stitchgraph.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the files that a healthy, idle cluster must have deleted. */
final class LeftoverFiles {
    private static final Pattern CHECKPOINT_PATH = Pattern.compile("(raft/checkpoints/group-(\\d+)-[^/]+)/.*");

    private LeftoverFiles() {}

    /**
     * Lists the runs of release 0.3.0, the log archives, the unfinished label snapshots, and the checkpoints beyond one
     * for each replica.
     */
    static List<String> listPaths(GraphCluster cluster) {
        List<String> paths = new ArrayList<>();
        for (ServerStatus status : cluster.getStatuses()) {
            SimulatedDisk disk = cluster.getServer(status.serverId()).getDisk();
            List<String> serverPaths = new ArrayList<>(LegacyRuns.listLegacyPaths(disk));
            serverPaths.addAll(new DiskEditor(disk).listPaths("raft/archive/.*|history/.*/snapshot\\.tmp"));
            serverPaths.addAll(listExtraCheckpoints(status, disk));
            serverPaths.forEach(path -> paths.add(status.serverId() + ":" + path));
        }
        return paths;
    }

    private static List<String> listExtraCheckpoints(ServerStatus status, SimulatedDisk disk) {
        Set<Integer> unmatchedGroupIds = new HashSet<>();
        status.replicas().forEach(replica -> unmatchedGroupIds.add(replica.groupId()));
        Set<String> seenPaths = new HashSet<>();
        List<String> extraPaths = new ArrayList<>();
        for (String path : disk.getFileSizes().keySet()) {
            Matcher matcher = CHECKPOINT_PATH.matcher(path);
            if (matcher.matches()
                    && seenPaths.add(matcher.group(1))
                    && !unmatchedGroupIds.remove(Integer.parseInt(matcher.group(2)))) {
                extraPaths.add(matcher.group(1));
            }
        }
        return extraPaths;
    }
}
