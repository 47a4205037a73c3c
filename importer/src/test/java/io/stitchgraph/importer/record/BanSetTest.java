package io.stitchgraph.importer.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.BanChange;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BanSetTest {
    @Test
    void takesNoteOfNewestExportedBanInAnyOrder() {
        var newest = new BanChange("a:1", true, 9, "confirmed", "CASE-2", null, Instant.EPOCH);
        List<BanChange> changes = List.of(
                newest,
                new BanChange("a:1", true, 4, "suspected", "CASE-1", null, Instant.EPOCH),
                new BanChange("a:1", true, 9, "confirmed", "CASE-2", null, null));
        for (List<BanChange> order : List.of(changes, changes.reversed())) {
            var bans = new BanSet();
            for (BanChange change : order) {
                bans.addChange(change, true);
                bans.closeExport();
            }

            assertThat(bans.getState("a:1").getOptions()).isEqualTo(newest.toOptions());
        }
    }

    @Test
    void ignoresLastChangeOfSalvageThatNewerExportLacks() {
        for (List<Long> versions : List.of(List.of(5L, 10L), List.of(10L, 5L))) {
            var bans = new BanSet();
            for (long version : versions) {
                bans.addChange(new BanChange("a:1", true, 4), true);
                if (version == 5) {
                    bans.addChange(new BanChange("a:1", false, 5), true);
                }
                bans.closeExport();
            }

            assertThat(bans.getBannedNodes()).containsExactly("a:1");
        }
    }
}
