package io.stitchgraph.protocol.upgrade;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.api.UnsupportedClusterVersionException;

/**
 * The lowest cluster version at which a data directory may be used, because it may hold formats of that version. Like the stamp, it is the
 * name of an empty subdirectory. Calls block.
 */
public record MinVersionStore(Directory dataDirectory) {
    private static final String PREFIX = "cluster-version-";

    /**
     * Returns the cluster versions at which a release with the range supported can run on this directory. A directory that has
     * none yet gets the release's lowest.
     *
     * @throws UnsupportedClusterVersionException if the release cannot use the directory; nothing has been changed then
     */
    public ClusterVersionRange openRange(ClusterVersionRange supported) {
        int minVersion = dataDirectory.listNames().stream()
                .filter(name -> name.matches(PREFIX + "[0-9]{1,9}"))
                .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                .max()
                .orElse(0);
        if (minVersion == 0) {
            raiseVersion(supported.min());
            return supported;
        }
        if (minVersion > supported.max()) {
            throw new UnsupportedClusterVersionException(
                    "the data directory has cluster version %d, and this release supports %s: an upgrade has been finalized, so start the newer release"
                            .formatted(minVersion, supported));
        }
        if (minVersion < supported.min()) {
            throw new UnsupportedClusterVersionException(
                    "the data directory has cluster version %d, and this release supports %s: upgrade to the previous release first, and run 'stitchgraph cluster finalize-upgrade'"
                            .formatted(minVersion, supported));
        }
        return new ClusterVersionRange(minVersion, supported.max());
    }

    /** The entries of earlier versions stay, so that no crash can leave the directory without one. */
    void raiseVersion(int minVersion) {
        dataDirectory.openDirectory(PREFIX + minVersion);
    }
}
