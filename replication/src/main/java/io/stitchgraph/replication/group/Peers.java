package io.stitchgraph.replication.group;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.replication.Membership;
import io.stitchgraph.replication.log.DiskState;
import io.stitchgraph.replication.log.GroupLog;
import io.stitchgraph.replication.message.Heartbeat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one replica has heard from the other replicas of its group. Owned by the event loop. */
public final class Peers {
    /** A healthy replica is at most a few entries behind the commit index that its peers last reported. */
    public static final int MAX_CAUGHT_UP_LAG = 256;

    /** Peers exchange heartbeats several times in this period, and it is safely below the promised 2 s. */
    static final long CONTACT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1600);

    /** A peer's last report, when it arrived, when the heartbeat that it answers was sent, and that heartbeat's fields. */
    public record Contact(
            Heartbeat.ReplicaState report,
            long receivedNanos,
            long roundTripStartNanos,
            long syncNanos,
            boolean isStopping) {}

    private final int ownId;
    private final EventLoop loop;
    private final GroupLog log;
    private final Map<Integer, Contact> contacts = new TreeMap<>();
    private final Map<Integer, Long> tokens = new TreeMap<>();
    private final Map<Integer, Long> storedIndexes = new TreeMap<>();

    /** The peers that were behind at their last report. */
    private final Set<Integer> laggingIds = new HashSet<>();

    private final Set<Integer> disconnectedIds = new HashSet<>();

    /** When each peer whose last report announced its stop has sent that. */
    private final Map<Integer, Long> stopNanosById = new TreeMap<>();

    /** The last computed contact with a majority of contactMembership. It is computed again once it has expired. */
    private long majorityContactNanos;

    private @Nullable Membership contactMembership;

    Peers(int ownId, EventLoop loop, GroupLog log) {
        this.ownId = ownId;
        this.loop = loop;
        this.log = log;
    }

    public void putContact(int serverId, Contact contact) {
        contacts.put(serverId, contact);
        storedIndexes.put(serverId, contact.report().storedIndex());
        disconnectedIds.remove(serverId);
        if (contact.isStopping()) {
            stopNanosById.put(serverId, contact.receivedNanos());
        } else {
            stopNanosById.remove(serverId);
        }
        if (log.getCommitIndex() - contact.report().last().index() > MAX_CAUGHT_UP_LAG) {
            laggingIds.add(serverId);
        } else {
            laggingIds.remove(serverId);
        }
    }

    public void markDisconnected(int serverId) {
        disconnectedIds.add(serverId);
    }

    /** Returns false from the close of the peer's connection until its next report. */
    public boolean isConnected(int serverId) {
        return !disconnectedIds.contains(serverId);
    }

    /** Returns whether the last report of serverId announced its stop, and arrived in the last periodNanos. */
    public boolean hasAnnouncedStop(int serverId, long periodNanos) {
        Long stopNanos = stopNanosById.get(serverId);
        return stopNanos != null && loop.getNanoTime() - stopNanos < periodNanos;
    }

    /** See {@code Replica.listCurrentPeers}. */
    public boolean isCurrent(int serverId) {
        return isVerified(serverId) && isConnected(serverId) && !laggingIds.contains(serverId);
    }

    public void removeExpiredContacts() {
        long now = loop.getNanoTime();
        contacts.values().removeIf(contact -> now - contact.receivedNanos() > CONTACT_TIMEOUT_NANOS);
    }

    /** Returns the peers that were heard from recently, by server id. */
    public Map<Integer, Contact> getContacts() {
        return contacts;
    }

    public boolean isReachable(int serverId) {
        return contacts.containsKey(serverId);
    }

    public boolean isPresent(int serverId) {
        return isReachable(serverId) && isConnected(serverId);
    }

    public boolean isVerified(int serverId) {
        Contact contact = contacts.get(serverId);
        return contact != null && contact.report().diskState() == DiskState.VERIFIED;
    }

    public boolean hasSameGenerations(int serverId) {
        Contact contact = contacts.get(serverId);
        return contact != null && contact.report().generations().equals(log.getGenerations());
    }

    /** Returns whether a majority of verified voters has answered a heartbeat that was sent recently. */
    public boolean hasMajorityContact() {
        long now = loop.getNanoTime();
        if (log.getMembership().equals(contactMembership) && now - majorityContactNanos < CONTACT_TIMEOUT_NANOS) {
            return true;
        }
        contactMembership = log.getMembership();
        majorityContactNanos = now + contactMembership.findMajorityValue(id -> -getContactAgeNanos(id, now));
        return now - majorityContactNanos < CONTACT_TIMEOUT_NANOS;
    }

    /** Returns the other members, as this replica and its peers know them: any of these views may be outdated. */
    public List<Integer> getKnownMembers() {
        List<Integer> serverIds = new ArrayList<>();
        addMembers(log.getMembership(), serverIds);
        addMembers(log.getMembershipAt(log.getCommitIndex()), serverIds);
        for (Contact contact : contacts.values()) {
            addMembers(contact.report().membership(), serverIds);
            addMembers(contact.report().committedMembership(), serverIds);
        }
        return serverIds;
    }

    public boolean hasHeardFromAllMembers(long periodNanos) {
        long now = loop.getNanoTime();
        for (Integer serverId : log.getMembership().getMembers()) {
            Contact contact = contacts.get(serverId);
            if (serverId != ownId && (contact == null || now - contact.receivedNanos() > periodNanos)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the last committed index that serverId has reported as durable, however long ago, or 0. */
    public long getStoredIndex(int serverId) {
        return storedIndexes.getOrDefault(serverId, 0L);
    }

    /** Returns whether serverId is connected and verified, knows of no damage, and has stored the entries up to index. */
    public boolean hasIntactState(int serverId, long index) {
        Contact contact = contacts.get(serverId);
        return contact != null
                && isConnected(serverId)
                && isVerified(serverId)
                && contact.report().isIntact()
                && contact.report().storedIndex() >= index;
    }

    public long findHighestCommitIndex() {
        return contacts.values().stream()
                .mapToLong(contact -> contact.report().committed().index())
                .reduce(log.getCommitIndex(), Math::max);
    }

    public long getToken(int serverId) {
        return tokens.getOrDefault(serverId, 0L);
    }

    /** Records a peer's token and returns whether it has changed. */
    public boolean updateToken(int serverId, long token) {
        if (getToken(serverId) == token) {
            return false;
        }
        tokens.put(serverId, token);
        return true;
    }

    private long getContactAgeNanos(int serverId, long now) {
        Contact contact = contacts.get(serverId);
        if (contact != null && isVerified(serverId)) {
            return now - contact.roundTripStartNanos();
        }
        return serverId == ownId && log.getDiskState() == DiskState.VERIFIED ? 0 : CONTACT_TIMEOUT_NANOS;
    }

    private void addMembers(Membership membership, List<Integer> serverIds) {
        if (serverIds.isEmpty() || !membership.equals(log.getMembership())) {
            for (Integer serverId : membership.getMembers()) {
                if (serverId != ownId && !serverIds.contains(serverId)) {
                    serverIds.add(serverId);
                }
            }
        }
    }
}
