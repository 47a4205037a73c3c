package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;

/** The root's leader polls every server with these while a retention is running. */
public sealed interface RetentionMessage extends Message {
    /** No server begins a phase before all have completed the one before. The ordinals are part of the messages. */
    enum Phase {
        /** Every replica has all that the kept versions need, and no queue has anything older. */
        PREPARE,
        /** The labels, the edges and the ban records are rewritten. */
        COMPACT,
        /** The files that may still have old bytes are replaced. */
        PURGE
    }

    /** Asks a server to work on phase. startVersion is the version that has raised oldestVersion. */
    record Poll(Phase phase, long oldestVersion, long startVersion, long placementEpoch) implements RetentionMessage {
        static Poll decode(ByteReader reader) {
            return new Poll(
                    Phase.values()[reader.readVarintBelow(Phase.values().length)],
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(phase.ordinal())
                    .writeVarint(oldestVersion)
                    .writeVarint(startVersion)
                    .writeVarint(placementEpoch);
        }
    }

    /** waitReason follows the server's name in a sentence, and is empty if the server has completed the phase of poll. */
    record Answer(Poll poll, String waitReason) implements RetentionMessage {
        static Answer decode(ByteReader reader) {
            return new Answer(Poll.decode(reader), reader.readString());
        }

        @Override
        public void encode(ByteWriter writer) {
            poll.encode(writer);
            writer.writeString(waitReason);
        }
    }
}
