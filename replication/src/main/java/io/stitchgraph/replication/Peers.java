package io.stitchgraph.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.stitchgraph.platform.EventLoop;
import java.util.Map;
import java.util.TreeMap;

/** What one replica has heard from the other replicas of its group. Owned by the event loop. */
final class Peers {
    /** Peers exchange heartbeats several times in this period, and it is safely below the promised 2 s. */
    static final long CONTACT_TIMEOUT_NANOS = MILLISECONDS.toNanos(1600);

    /** A peer's last report, when it arrived, when the heartbeat that it answers was sent, and the peer's sync time. */
    record Contact(Heartbeat.Report report, long receivedNanos, long roundTripStartNanos, long syncNanos) {}

    private final EventLoop loop;
    private final Map<Integer, Contact> contacts = new TreeMap<>();
    private final Map<Integer, Long> tokens = new TreeMap<>();

    Peers(EventLoop loop) {
        this.loop = loop;
    }

    void putContact(int serverId, Contact contact) {
        contacts.put(serverId, contact);
    }

    void removeExpiredContacts() {
        long now = loop.getNanoTime();
        contacts.values().removeIf(contact -> now - contact.receivedNanos() > CONTACT_TIMEOUT_NANOS);
    }

    /** Returns the peers that were heard from recently, by server id. */
    Map<Integer, Contact> getContacts() {
        return contacts;
    }

    boolean isReachable(int serverId) {
        return contacts.containsKey(serverId);
    }

    boolean isVerified(int serverId) {
        Contact contact = contacts.get(serverId);
        return contact != null && contact.report().trust() == Trust.VERIFIED;
    }

    long getToken(int serverId) {
        return tokens.getOrDefault(serverId, 0L);
    }

    /** Records a peer's token and returns whether it has changed. */
    boolean updateToken(int serverId, long token) {
        if (getToken(serverId) == token) {
            return false;
        }
        tokens.put(serverId, token);
        return true;
    }
}
