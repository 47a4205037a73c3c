package io.stitchgraph.workload.graph;

/**
 * An edge from an account to a card, device, address or IP.
 *
 * @param variant distinguishes edges between the same two nodes by their type
 */
public record SyntheticEdge(Node source, Node target, long variant) {
    private static final String[] TYPES = {"link", "paid_with", "used_device", "shipped_to"};

    public String getType() {
        String type = target.component() instanceof HubComponent && HubComponent.isCarrierIp(target.index())
                ? "logged_in_from"
                : TYPES[(int) (target.index() % PlantedComponent.CUSTOMER_NODES)];
        return variant == 0 ? type : type + "_" + variant;
    }
}
