package io.stitchgraph.workload.report;

/** A row of the latency table. The constants' names are the keys in the JSON report. */
public enum Measure {
    WRITE_CHECK("write-then-check"),
    WRITE_CHECK_MERGING("  merging edges"),
    WRITE_CHECK_NEGATIVE("  negative answer"),
    WRITE_CHECK_NEAR_BAN("  path to a ban"),
    /** The lagMillis of each successful search for the nearest ban. */
    SEARCH_LAG("lag of the search"),
    READ("fresh read"),
    READ_JUST_MERGED("  just merged"),
    READ_NEGATIVE("  negative answer"),
    LISTING("member listing"),
    BAN("ban"),
    HUGE_MERGE("merge of the giants"),
    /** From the scheduled time of a write whose first attempt failed to its acknowledgement. */
    RETRIED_WRITE("retried write"),
    /** From the scheduled time to the return of the socket write or the client's call: the generator's own error. */
    SEND_DELAY("send delay"),
    /** An upper bound for the time from a response's arrival to its timestamp. Only polling event loops record it. */
    RECEIVE_DELAY("receive delay");

    private final String label;

    Measure(String label) {
        this.label = label;
    }

    String getLabel() {
        return label;
    }
}
