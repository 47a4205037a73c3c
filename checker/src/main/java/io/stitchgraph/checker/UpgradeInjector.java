package io.stitchgraph.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Takes a local cluster through the steps of a rolling upgrade between two launchers. Single-threaded. */
record UpgradeInjector(
        LocalCluster cluster, RecordingClient client, Restarter restarter, Path launcher, Path nextLauncher) {
    /** Stops one server gracefully as a fault, runs whileStopped, and starts the server with the cluster's launcher. */
    interface Restarter {
        void restartServer(String faultName, int serverId, FaultRunner.Action whileStopped)
                throws IOException, InterruptedException;
    }

    /** Requires that the upgrade cannot be finalized before the last server has it. */
    void upgradeServers(String faultName) throws IOException, InterruptedException {
        List<Integer> serverIds = client.getServerIds();
        cluster.setLauncher(nextLauncher);
        for (int serverId : serverIds) {
            if (serverId == serverIds.getLast()) {
                requireRefusal(
                        "servers [" + serverId + "] do not support",
                        () -> cluster.finalizeUpgrade(serverIds.getFirst()));
            }
            restarter.restartServer(faultName, serverId, () -> {});
        }
    }

    void rollBackServers(String faultName) throws IOException, InterruptedException {
        cluster.setLauncher(launcher);
        for (int serverId : client.getServerIds()) {
            restarter.restartServer(faultName, serverId, () -> {});
        }
    }

    /** Requires that every server learns a higher cluster version, and that the earlier release then refuses to start. */
    void finalizeUpgrade(String faultName) throws IOException, InterruptedException {
        List<Integer> serverIds = client.getServerIds();
        int previousVersion = fetchClusterVersion(serverIds.getFirst());
        cluster.finalizeUpgrade(serverIds.getFirst());
        for (int serverId : serverIds) {
            Recorder.waitUntil(
                    () -> "serverId=" + serverId + " still has clusterVersion=" + previousVersion,
                    () -> fetchClusterVersion(serverId) > previousVersion);
        }
        restarter.restartServer(faultName, serverIds.getLast(), () -> {
            cluster.setLauncher(launcher);
            requireRefusal(
                    "an upgrade has been finalized",
                    () -> cluster.runCommand("start", "--server", serverIds.getLast()));
            cluster.setLauncher(nextLauncher);
        });
    }

    private int fetchClusterVersion(int serverId) throws InterruptedException {
        return client.fetchStatus(serverId).path("clusterVersion").asInt();
    }

    private static void requireRefusal(String expectedText, FaultRunner.Action command)
            throws IOException, InterruptedException {
        try {
            command.run();
        } catch (Recorder.StallException failure) {
            if (String.valueOf(failure.getMessage()).contains(expectedText)) {
                return;
            }
            throw failure;
        }
        throw new Recorder.StallException("a command succeeded, but had to fail with: " + expectedText);
    }
}
