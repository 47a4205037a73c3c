package io.stitchgraph.tools.deadlines;

import io.stitchgraph.example.Decision;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The payments, each a function of its index. Of 100, one comes from a new user with a banned card, nine from other new
 * users, and the rest from a fixed set of users, of whom a few are far busier than the others.
 */
final class Traffic {
    private static final int BANNED_CARD_COUNT = 100;
    private static final int REGULAR_USER_COUNT = 100_000;

    private Traffic() {}

    static List<String> listBannedNodes() {
        return IntStream.range(0, BANNED_CARD_COUNT)
                .mapToObj(index -> "card:stolen" + index)
                .toList();
    }

    static String formatPayment(int index) {
        var random = new SplittableRandom(index);
        String id =
                index % 10 == 0 ? "new" + index : "regular" + (int) Math.pow(REGULAR_USER_COUNT, random.nextDouble());
        String cardId =
                getExpectedDecision(index) == Decision.DECLINE ? "stolen" + random.nextInt(BANNED_CARD_COUNT) : id;
        return index + " " + id + " " + cardId + " " + id + "\n";
    }

    static Decision getExpectedDecision(int index) {
        return index % 100 == 0 ? Decision.DECLINE : Decision.APPROVE;
    }
}
