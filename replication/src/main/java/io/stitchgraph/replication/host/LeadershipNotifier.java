package io.stitchgraph.replication.host;

import io.stitchgraph.replication.Replica;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.replication.checkpoint.StateMachineDriver;
import io.stitchgraph.replication.group.GroupContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs a replica's elections, and reports each change of leadership to its state machine, from the end of the
 * first restore on. Owned by the event loop.
 */
final class LeadershipNotifier {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipNotifier.class);

    private record Leadership(int term, int leaderId, boolean isLeader) {}

    private final GroupContext context;
    private final StateMachineDriver driver;
    private final StateMachine machine;
    private Leadership notified = new Leadership(0, Replica.NO_LEADER, false);
    private int countedTerm;
    private long electionCount;

    LeadershipNotifier(GroupContext context, StateMachineDriver driver, StateMachine machine) {
        this.context = context;
        this.driver = driver;
        this.machine = machine;
    }

    long getElectionCount() {
        return electionCount;
    }

    void updateLeadership(int leaderId, boolean isLeader) {
        var current = new Leadership(context.log.getTerm(), leaderId, isLeader);
        if (leaderId != Replica.NO_LEADER && current.term() != countedTerm) {
            countedTerm = current.term();
            electionCount++;
            LOGGER.info("groupId={} has leaderId={} in term={}", context.log.getGroupId(), leaderId, countedTerm);
        }
        if (!current.equals(notified) && driver.hasFinishedFirstRestore() && !context.isStopped()) {
            notified = current;
            machine.handleLeaderChange();
        }
    }
}
