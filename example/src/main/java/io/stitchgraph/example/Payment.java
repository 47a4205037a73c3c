package io.stitchgraph.example;

/** One payment. The ids are the shop's own, without a node type. */
public record Payment(String paymentId, String userId, String cardId, String deviceId) {
    /** Parses "PAYMENT USER CARD DEVICE". Throws IllegalArgumentException for any other number of fields. */
    static Payment parseLine(String line) {
        String[] fields = line.split(" ", -1);
        if (fields.length != 4) {
            throw new IllegalArgumentException(
                    "a line has " + fields.length + " fields, expected PAYMENT USER CARD DEVICE");
        }
        return new Payment(fields[0], fields[1], fields[2], fields[3]);
    }
}
