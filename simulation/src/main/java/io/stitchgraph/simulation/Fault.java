package io.stitchgraph.simulation;

/** The kinds of fault. Each seed enables a subset, because a fault that is always present hides others. */
enum Fault {
    CRASH(4),
    /** One server loses power, and with it unsynced writes and its volatile marker. */
    POWER_LOSS(3),
    CLUSTER_CRASH(1),
    CLUSTER_POWER_LOSS(1),
    PAUSE(3),
    PARTITION(3),
    ONE_WAY_PARTITION(3),
    FRAME_LOSS(2),
    FRAME_DUPLICATION(2),
    FRAME_REORDERING(2),
    /** One server's frames arrive seconds late and in order, as they do when TCP outlasts a partition. */
    DELAYED_LINKS(3),
    CLOCK_JUMP(2),
    SLOW_DISK(2),
    FULL_DISK(1),
    FAILED_SYNC(1),
    EMPTY_DISK(3),
    ROLLED_BACK_DISK(3),
    /** A server moves between two machines, each of which keeps its disk and its volatile marker. */
    MOVED_SERVER(5),
    FLIPPED_BIT(2),
    /** A group's majority moves to its lagging replicas, while the only server in both majorities fails. */
    SHIFTED_MAJORITY(4),
    ADDED_SERVER(2),
    REMOVED_SERVER(2),
    /** A server is lost for good, and is then removed from the placement. */
    DESTROYED_SERVER(2),
    /** A bit flips under a running server. */
    LATENT_FLIPPED_BIT(4),
    /** A file is overwritten with an intact one of another server, group or time. */
    MISPLACED_FILE(4),
    /** A server is lost for good as one or all of the others lose power. Its replacement needs the root as a witness. Most draws of it are not allowed, so its weight is high. */
    POWER_LOSS_BESIDE_DESTROYED_SERVER(10),
    /** A server stays down until the root has stood in for it, while another loses its power or its disk's newest state. */
    REBOOT_BESIDE_DEAD_SERVER(3),
    /** A server stays down until the root has replaced it. With this fault, the root does that after a few seconds. */
    LONG_OUTAGE(3),
    /** The free space that a disk reports falls below its margin, on one server or on all. */
    LOW_DISK_SPACE(2),
    /** One server's frames take some milliseconds longer, for long enough that the others avoid it. */
    SLOW_SERVER(3),
    /** One server drains, as it does before it stops, and then continues. */
    DRAINING_SERVER(3),
    /** Every server in turn drains as after SIGTERM, and ends at any point of that. */
    ROLLING_RESTART(2),
    /**
     * A server stops cleanly, mostly beside a dead one, and returns with or without its marker. Its disk may later return
     * to the copy from that stop.
     */
    CLEAN_STOP(5);

    private final int weight;

    Fault(int weight) {
        this.weight = weight;
    }

    /** Returns false if the fault leaves every disk intact and verified, so that no group needs a recovery. */
    boolean canCauseRecovery() {
        return switch (this) {
            case POWER_LOSS,
                    CLUSTER_POWER_LOSS,
                    FULL_DISK,
                    FAILED_SYNC,
                    EMPTY_DISK,
                    ROLLED_BACK_DISK,
                    MOVED_SERVER,
                    FLIPPED_BIT,
                    SHIFTED_MAJORITY,
                    DESTROYED_SERVER,
                    LATENT_FLIPPED_BIT,
                    MISPLACED_FILE,
                    POWER_LOSS_BESIDE_DESTROYED_SERVER,
                    CLEAN_STOP,
                    REBOOT_BESIDE_DEAD_SERVER -> true;
            default -> false;
        };
    }

    /** Returns the relative frequency among the enabled faults. */
    int getWeight() {
        return weight;
    }
}
