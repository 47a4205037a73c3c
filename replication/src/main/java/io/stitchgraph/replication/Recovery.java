package io.stitchgraph.replication;

/**
 * How a group came to trust its disks again, in ascending order of doubt. A recovery raises the term by an increment
 * that elections do not reach, so every later leader can tell from its log alone that an audit is due.
 */
public enum Recovery {
    /** A majority of verified voters vouched for every disk. */
    NONE(0),
    /** No such majority was left, as after a power loss. Nothing is lost unless several disks are old copies. */
    WITHOUT_MAJORITY(1 << 7),
    /** An operator forced a replica, which may lack committed entries. */
    FORCED(1 << 16);

    private final int termIncrement;

    Recovery(int termIncrement) {
        this.termIncrement = termIncrement;
    }

    /** Half an increment suffices, because a replica that took no part may have entries of a few later terms. */
    public static Recovery findBetween(int earlierTerm, int laterTerm) {
        int distance = laterTerm - earlierTerm;
        if (distance >= FORCED.termIncrement / 2) {
            return FORCED;
        }
        return distance >= WITHOUT_MAJORITY.termIncrement / 2 ? WITHOUT_MAJORITY : NONE;
    }

    public int raiseTerm(int term) {
        return Math.addExact(term, termIncrement);
    }
}
