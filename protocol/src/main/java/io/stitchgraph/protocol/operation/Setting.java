package io.stitchgraph.protocol.operation;

/** The settings that the root replicates, and that can change while the cluster runs. Each is a number of days. The ordinals are stored. */
public enum Setting {
    EDGE_LIFETIME_DAYS("edgeLifetimeDays"),
    EXPIRY_PERIOD_DAYS("expiryPeriodDays"),
    HISTORY_DAYS("historyDays");

    public static final double MIN_DAYS = 0.000001;
    public static final double MAX_DAYS = 36_500;

    private final String fieldName;

    Setting(String fieldName) {
        this.fieldName = fieldName;
    }

    public String getFieldName() {
        return fieldName;
    }
}
