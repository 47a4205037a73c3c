package io.stitchgraph.importer.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Ban lists whose titles, column names and reasons resemble each other lose no ban and ban no cleared node, or are refused. */
@Tag("slow")
class GeneratedBanListTest extends InputTestBase {
    private static final int LIST_COUNT = 3000;

    private final Random random = new Random(1);

    @Test
    void readsEachNodesStateOrRefuses() {
        for (int listIndex = 0; listIndex < LIST_COUNT; listIndex++) {
            String[] states = pickText("", "", "blocked true false", "banned 1 0", "banned banned cleared")
                    .split(" ", -1);
            boolean hasState = states.length > 1;
            var text = new StringBuilder(pickText(
                    "",
                    "",
                    "",
                    "Ban report\n",
                    "Blocklist\n",
                    "Ban report,,March\n",
                    "Blocklist,Unnamed: 1,Unnamed: 2\n",
                    "Ban report,,March\nCreated,2027-01-09,admin\n"));
            text.append(pickText("id", "username", "User Name", "account_id"))
                    .append(pickText(",reason", ",email", ",Matched on"))
                    .append(hasState ? "," + states[0] : "")
                    .append('\n');
            String prefix = pickText("500", "u1", "cus_Nffr", "Shop ");
            List<String> nodes = new ArrayList<>();
            List<String> expected = new ArrayList<>();
            for (int rowIndex = random.nextInt(2, 7); rowIndex > 0; rowIndex--) {
                nodes.add(prefix + (prefix.length() > 3 ? Character.toString('A' + rowIndex) : rowIndex));
                boolean banned = !hasState || random.nextBoolean();
                text.append(nodes.getLast())
                        .append(pickText(",fraud", ",device", ",card", ",a@b.com", ",CB-1001", ","))
                        .append(hasState ? "," + states[banned ? 1 : 2] : "")
                        .append('\n');
                if (banned) {
                    expected.add(nodes.getLast());
                }
            }
            boolean isOrdinary =
                    text.toString().matches("(?s)(id|username|account_id),.*") && (!hasState || states[1].equals("1"));
            RecordSink sink;
            try {
                sink = parseText(text.toString(), "--bans", "--node-column=1", "--header", "--delimiter=,");
            } catch (IOException refusal) {
                assertThat(isOrdinary).as("%s%s", text, refusal).isFalse();
                continue;
            }
            if (sink.getBadRowCount() == 0 || isOrdinary) {
                assertThat(sink.getBans().getBannedNodes())
                        .as("%s", text)
                        .filteredOn(nodes::contains)
                        .isEqualTo(expected);
            }
        }
    }

    private String pickText(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
