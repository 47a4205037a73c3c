package io.stitchgraph.replication.checkpoint;

import io.stitchgraph.platform.CheckpointRepairer;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.DamagedEntryException;
import io.stitchgraph.replication.group.GroupContext;
import io.stitchgraph.replication.log.Checkpoint;
import io.stitchgraph.replication.message.Message.RepairRequest;
import io.stitchgraph.replication.message.Message.RepairResponse;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a peer's {@link CheckpointRepair} from this replica's checkpoint, even a damaged one. Owned by the event loop. */
public final class RepairSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(RepairSender.class);

    private final GroupContext context;
    private final StateMachineDriver driver;
    private final Set<Integer> pendingReceiverIds = new HashSet<>();

    public RepairSender(GroupContext context, StateMachineDriver driver) {
        this.context = context;
        this.driver = driver;
    }

    /** A request that this replica cannot answer gets no response. */
    public void handleRequest(int senderId, RepairRequest request) {
        Checkpoint checkpoint = context.log.getCheckpoint();
        String name = checkpoint.name();
        CheckpointRepairer repairer = driver.createRepairer();
        if (repairer == null
                || context.isStopped()
                || checkpoint.isInitial()
                || checkpoint.getIndex() < request.minIndex()
                || driver.checkpoints.isDiscarded(name)
                || !pendingReceiverIds.add(senderId)) {
            return;
        }
        long binding = driver.checkpoints.computeBinding(name);
        driver.checkpoints.retainDirectory(name);
        driver.checkpoints.<Optional<byte[]>>runRead(
                root -> {
                    try {
                        CheckpointFiles files = CheckpointFiles.readManifest(name, binding, root.openDirectory(name));
                        files.verifyUnsharedFiles();
                        return Optional.of(repairer.answerRequest(files.directory(), request.content()));
                    } catch (CorruptDataException | DamagedEntryException failure) {
                        LOGGER.debug("{} cannot repair serverId={}: {}", name, senderId, failure.getMessage());
                        return Optional.empty();
                    }
                },
                content -> {
                    pendingReceiverIds.remove(senderId);
                    content.ifPresent(bytes ->
                            context.sendMessage(senderId, new RepairResponse(request.requestId(), checkpoint, bytes)));
                    driver.checkpoints.releaseDirectory(name);
                });
    }
}
