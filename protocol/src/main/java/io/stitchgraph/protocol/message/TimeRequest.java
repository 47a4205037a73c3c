package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/** A conversion between times and versions, for the root's leader. */
public sealed interface TimeRequest extends GroupRequest {
    /** Returns the version that the leader must have applied. */
    long minVersion();

    /** Asks for the newest version that was committed by epochMillis. */
    record FindVersion(long minVersion, long epochMillis) implements TimeRequest {
        static FindVersion decode(ByteReader reader) {
            return new FindVersion(reader.readVarint(), reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(minVersion).writeLong(epochMillis);
        }
    }

    /** Asks for the list of the times of versions, in epoch milliseconds. */
    record FindTimes(List<Long> versions) implements TimeRequest {
        static FindTimes decode(ByteReader reader) {
            return new FindTimes(reader.readList(ByteReader::readVarint));
        }

        @Override
        public long minVersion() {
            return versions.stream().reduce(0L, Math::max);
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeList(versions, (version, output) -> output.writeVarint(version));
        }
    }

    /** Asks for the start of the last period before which every version is older than epochMillis. */
    record FindPeriod(long minVersion, long epochMillis) implements TimeRequest {
        static FindPeriod decode(ByteReader reader) {
            return new FindPeriod(reader.readVarint(), reader.readLong());
        }

        @Override
        public void encode(ByteWriter writer) {
            writer.writeVarint(minVersion).writeLong(epochMillis);
        }
    }
}
