package io.stitchgraph.protocol.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.Network;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.protocol.job.model.Assignment;
import io.stitchgraph.protocol.job.model.JobFailure;
import io.stitchgraph.protocol.job.model.JobKind;
import io.stitchgraph.protocol.message.JobMessage;
import io.stitchgraph.protocol.message.Messenger;
import io.stitchgraph.testkit.SimulatedCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Simulated servers that have only a {@link JobHost}. Server 0 coordinates, and the workers are spread over all. */
public final class JobCluster {
    public final SimulatedCluster simulation;
    public long freeMemoryBytes = Long.MAX_VALUE;
    public boolean hasChecks;
    public Job job;
    public JobFailure failure;
    public List<byte[]> results;
    public int closedProgramCount;

    private final int serverCount;
    private final long heapBytes;
    private final Map<Integer, JobHost> hosts = new HashMap<>();
    private Consumer<Worker> command;

    /** A heap of 1 MiB gives the smallest blocks and caches. */
    public JobCluster(long seed, int serverCount, long heapBytes) {
        this.serverCount = serverCount;
        this.heapBytes = heapBytes;
        simulation = new SimulatedCluster(seed);
        IntStream.range(0, serverCount).forEach(this::startServer);
    }

    public void startServer(int serverId) {
        simulation.getServer(serverId).getMemory().setMaxHeapBytes(heapBytes);
        simulation.getServer(serverId).start(platform -> createListener(serverId, platform));
    }

    public JobHost getHost(int serverId) {
        return hosts.get(serverId);
    }

    /** Starts a job whose one command runs program on each worker. */
    public void startJob(int workerCount, Consumer<Worker> program) {
        command = program;
        failure = null;
        results = null;
        List<Assignment> assignments = IntStream.range(0, workerCount)
                .mapToObj(workerId -> new Assignment(workerId, workerId % serverCount))
                .toList();
        simulation.getServer(0).execute(() -> {
            job = getHost(0).startJob(JobKind.AUDIT, assignments, new byte[0], cause -> failure = cause);
            job.runCommand(new byte[0], values -> {
                results = values;
                job.close();
            });
        });
    }

    /** Returns whether the job has finished or failed within timeout. */
    public boolean awaitEnd(Duration timeout) {
        return simulation.getScheduler().runUntil(() -> results != null || failure != null, timeout);
    }

    public void runJob(int workerCount, Consumer<Worker> program) {
        startJob(workerCount, program);
        assertThat(awaitEnd(Duration.ofHours(1))).isTrue();
        assertThat(failure).isNull();
    }

    private Network.Listener createListener(int serverId, Platform platform) {
        platform.network()
                .setAddresses(IntStream.range(0, serverCount)
                        .boxed()
                        .collect(Collectors.toMap(id -> id, id -> "server" + id + ":1")));
        var messenger = new Messenger(
                serverId,
                platform.loop(),
                platform.network(),
                (senderId, message) -> getHost(serverId).handleMessage(senderId, (JobMessage) message));
        var host = new JobHost(serverId, platform, messenger, () -> hasChecks, () -> freeMemoryBytes, _ -> false);
        host.registerProgram(JobKind.AUDIT, (worker, _) -> new JobProgram() {
            @Override
            public void runCommand(ByteReader ignored) {
                command.accept(worker);
            }

            @Override
            public void close() {
                closedProgramCount++;
            }
        });
        hosts.put(serverId, host);
        return new Network.Listener() {
            @Override
            public void handleFrame(int senderId, byte[] frame) {
                messenger.handleFrame(senderId, frame);
            }

            @Override
            public void handleDisconnect(int peerId) {}
        };
    }
}
