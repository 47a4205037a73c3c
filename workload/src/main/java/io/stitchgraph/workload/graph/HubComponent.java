package io.stitchgraph.workload.graph;

import java.util.Arrays;

/**
 * A giant whose customers are strangers, connected only by hubs: carrier IPs and shared addresses. The fourth node of
 * every CUSTOMERS_PER_HUB-th customer is a hub. An account attaches to a hub, to its household, or to its ring, and
 * each of its later edges leads to another hub. Nodes attach in index order.
 */
record HubComponent(long baseId, long seed) implements PlantedComponent {
    private static final int CUSTOMERS_PER_HUB = 128;
    private static final int HUBS_PER_SHARED_ADDRESS = 8;
    private static final double HOUSEHOLD_SHARE = 0.15;

    /** A ring consists of consecutive customers, from RING_OFFSET on in each CUSTOMERS_PER_RING. */
    private static final int CUSTOMERS_PER_RING = 512;

    private static final int RING_OFFSET = 64;
    private static final int MIN_RING_ACCOUNTS = 4;
    private static final int MAX_RING_ACCOUNTS = 12;

    /** Of the four rings in BAN_PERIOD customers, three have a banned account. So have three customers outside rings. */
    private static final int BAN_PERIOD = 4 * CUSTOMERS_PER_RING;

    private static final int[] BANNED_CUSTOMERS = {
        RING_OFFSET + 1, 300, CUSTOMERS_PER_RING + RING_OFFSET, 900, 2 * CUSTOMERS_PER_RING + RING_OFFSET + 2, 1700
    };

    private static final int CARD = 1;
    private static final int DEVICE = 2;
    private static final int ADDRESS = 3;

    static boolean isCarrierIp(long index) {
        return isHub(index) && (index / CUSTOMER_NODES / CUSTOMERS_PER_HUB + 1) % HUBS_PER_SHARED_ADDRESS != 0;
    }

    @Override
    public Kind kind() {
        return Kind.GIANT;
    }

    @Override
    public long stepCount() {
        return Long.MAX_VALUE;
    }

    @Override
    public long splitIndex() {
        return 0;
    }

    @Override
    public Node getStepNode(long step) {
        return getNode(step + 1);
    }

    @Override
    public long getAttachStep(long index) {
        return Math.max(0, index - 1);
    }

    @Override
    public long findRoot(long index, long completedSteps) {
        return getAttachStep(index) < completedSteps ? 0 : -1;
    }

    @Override
    public long getSize(long rootIndex, long completedSteps) {
        return completedSteps + 1;
    }

    @Override
    public boolean isBanned(long index) {
        return index % CUSTOMER_NODES == 0
                && Arrays.binarySearch(BANNED_CUSTOMERS, (int) (index / CUSTOMER_NODES % BAN_PERIOD)) >= 0;
    }

    @Override
    public long countBans(long completedSteps) {
        long lastCustomer = completedSteps / CUSTOMER_NODES;
        int position = Arrays.binarySearch(BANNED_CUSTOMERS, (int) (lastCustomer % BAN_PERIOD));
        return lastCustomer / BAN_PERIOD * BANNED_CUSTOMERS.length + Math.abs(position + 1);
    }

    @Override
    public boolean isInRing(long index) {
        return getRingRank(index / CUSTOMER_NODES) >= 0;
    }

    @Override
    public SyntheticEdge getEdge(long index, long ordinal) {
        long customer = index / CUSTOMER_NODES;
        long offset = index % CUSTOMER_NODES;
        Node account = getNode(index - offset);
        if (offset != 0 && (ordinal == 0 || customer == 0)) {
            return new SyntheticEdge(account, getNode(index), ordinal);
        }
        long hash = Hashing.hash(seed, customer);
        long sharedIndex = ordinal == 0 ? findSharedNode(customer, Hashing.mix(hash)) : -1;
        if (sharedIndex >= 0) {
            return new SyntheticEdge(account, getNode(sharedIndex), 0);
        }
        // The customer's nodes use the hubs in turn, and then again with another edge type.
        long turn = ordinal == 0 ? 0 : (ordinal - 1) * CUSTOMER_NODES + offset + 1;
        long hubCount = Math.ceilDiv(customer, CUSTOMERS_PER_HUB);
        long hub = (Hashing.toSkewedIndex(hash, hubCount) + turn) % hubCount;
        return new SyntheticEdge(account, getNode(hub * CUSTOMERS_PER_HUB * CUSTOMER_NODES + ADDRESS), turn / hubCount);
    }

    /** Returns the index of an earlier customer's node that this one shares, or -1 if it only shares hubs. */
    private long findSharedNode(long customer, long hash) {
        long ringRank = getRingRank(customer);
        if (ringRank > 0) {
            long accomplice = customer - ringRank + Hashing.toSkewedIndex(hash, ringRank);
            return accomplice * CUSTOMER_NODES + (hash % 4 == 0 ? CARD : DEVICE);
        }
        long address = (customer - 1) * CUSTOMER_NODES + ADDRESS;
        return Hashing.toFraction(hash) < HOUSEHOLD_SHARE && !isHub(address) ? address : -1;
    }

    /** Returns the number of earlier customers in the customer's ring, or a negative number if it is in none. */
    private long getRingRank(long customer) {
        long rank = customer % CUSTOMERS_PER_RING - RING_OFFSET;
        long hash = Hashing.hash(~seed, customer / CUSTOMERS_PER_RING);
        return rank < MIN_RING_ACCOUNTS + Math.floorMod(hash, MAX_RING_ACCOUNTS - MIN_RING_ACCOUNTS + 1) ? rank : -1;
    }

    private static boolean isHub(long index) {
        return index % (CUSTOMERS_PER_HUB * CUSTOMER_NODES) == ADDRESS;
    }
}
