package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.List;

/**
 * How far the edges have been handed over, according to the root. Each destination has those shipments in its log, at or
 * before its cut in the same version update.
 *
 * @param minimum the limit of every destination without an element in laggingDestinations
 * @param laggingDestinations the lower limits of single destinations
 * @param requestedVersion the newest version whose edges a read has waited for
 * @param markers those of the root's version
 */
public record ShippingStatus(
        Limit minimum, List<DestinationLimit> laggingDestinations, long requestedVersion, VersionMarkers markers) {
    public static final ShippingStatus NONE = new ShippingStatus(new Limit(0, 0), List.of(), 0, VersionMarkers.NONE);

    /** Every origin has handed over its edges through version, and originId may have later ones that it has not. */
    public record Limit(long version, int originId) {
        static Limit decode(ByteReader reader) {
            return new Limit(reader.readVarint(), reader.readVarint32());
        }

        void encode(ByteWriter writer) {
            writer.writeVarint(version).writeVarint(originId);
        }
    }

    /** A destination's log up to cutIndex has every shipment through version. */
    public record Coverage(long version, long cutIndex) {
        public static final Coverage NONE = new Coverage(0, 0);
    }

    /** A limit that concerns only the edges for destinationId. */
    public record DestinationLimit(int destinationId, Limit limit) {
        public static DestinationLimit decode(ByteReader reader) {
            return new DestinationLimit(reader.readVarint32(), Limit.decode(reader));
        }

        public void encode(ByteWriter writer) {
            limit.encode(writer.writeVarint(destinationId));
        }
    }

    static ShippingStatus decode(ByteReader reader) {
        return new ShippingStatus(
                Limit.decode(reader),
                reader.readList(DestinationLimit::decode),
                reader.readVarint(),
                VersionMarkers.decode(reader));
    }

    void encode(ByteWriter writer) {
        minimum.encode(writer);
        writer.writeList(laggingDestinations, DestinationLimit::encode).writeVarint(requestedVersion);
        markers.encode(writer);
    }

    public Limit getLimit(int destinationId) {
        for (DestinationLimit lagging : laggingDestinations) {
            if (lagging.destinationId() == destinationId) {
                return lagging.limit();
            }
        }
        return minimum;
    }

    /**
     * Returns what this status and the cut of update prove together. That is {@link Coverage#NONE} if the cut is unknown or
     * from a version before this status, as in a heartbeat of a relay that runs release 0.6.0.
     */
    public Coverage computeCoverage(ShardUpdate update) {
        return update.cutIndex() == ShardUpdate.UNKNOWN_CUT || update.version() < markers.version()
                ? Coverage.NONE
                : new Coverage(getLimit(update.shardId()).version(), update.cutIndex());
    }

    /** Returns the version through which every destination has its edges. */
    public long computeLowestVersion() {
        return laggingDestinations.stream()
                .mapToLong(lagging -> lagging.limit().version())
                .reduce(minimum.version(), Math::min);
    }
}
