package io.stitchgraph.core;

/** The versions at which a key's last ban request and last unban request took effect, or 0 if there was none. */
public record BanDecision(long banVersion, long unbanVersion) {
    public static final BanDecision NONE = new BanDecision(0, 0);

    public static BanDecision createFor(boolean banned, long version) {
        return banned ? new BanDecision(version, 0) : new BanDecision(0, version);
    }

    /** Opposite requests for one key never share a version. */
    public boolean isBanned() {
        return banVersion > unbanVersion;
    }

    public long getVersion(boolean banned) {
        return banned ? banVersion : unbanVersion;
    }

    public BanDecision mergeWith(BanDecision other) {
        return new BanDecision(Math.max(banVersion, other.banVersion), Math.max(unbanVersion, other.unbanVersion));
    }
}
