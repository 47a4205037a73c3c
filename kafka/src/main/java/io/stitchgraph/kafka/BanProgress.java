package io.stitchgraph.kafka;

import java.util.Arrays;

/**
 * How far the ban changes of one partition have been applied.
 *
 * @param appliedEndOffset every change below this offset is acknowledged
 * @param sentEndOffset no change from this offset on has been sent; those between the two offsets may have taken effect
 * @param basedOnVersion the version with which every copy of the changes between the two offsets is sent
 */
record BanProgress(long appliedEndOffset, long sentEndOffset, long basedOnVersion) {
    static final BanProgress NONE = new BanProgress(0, 0, 0);

    static BanProgress decode(String text) {
        long[] numbers =
                Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
        return new BanProgress(numbers[0], numbers[1], numbers[2]);
    }

    /** Kafka stores this text, so later releases must be able to read it. */
    String encode() {
        return appliedEndOffset + " " + sentEndOffset + " " + basedOnVersion;
    }
}
