package io.stitchgraph.protocol.link;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The servers through which one peer has answered probes: the one in use, and a spare. Age is counted in rounds of probes
 * and not in time, so neither a pause of this process nor a period without traffic expires them.
 */
final class Intermediaries {
    static final int MAX_COUNT = 2;

    /** A stalled intermediary is still better than a link that is known to be cut. */
    private static final int MAX_UNANSWERED_PROBES = 10;

    private final Map<Integer, Integer> unansweredCountsById = new LinkedHashMap<>();
    private @Nullable Integer selectedId;

    @Nullable
    Integer getSelectedId() {
        return selectedId;
    }

    /** Returns the number of intermediaries whose last probe was answered. */
    int countResponsive() {
        return (int) unansweredCountsById.values().stream()
                .filter(count -> count == 0)
                .count();
    }

    /** Returns the intermediaries to probe, and counts their probes as unanswered. */
    List<Integer> startRound() {
        unansweredCountsById.values().removeIf(count -> count >= MAX_UNANSWERED_PROBES);
        selectIntermediary(0);
        unansweredCountsById.replaceAll((_, count) -> count + 1);
        return new ArrayList<>(unansweredCountsById.keySet());
    }

    void recordReply(int intermediaryId) {
        if (!unansweredCountsById.containsKey(intermediaryId) && unansweredCountsById.size() == MAX_COUNT) {
            unansweredCountsById.entrySet().stream()
                    .filter(entry -> entry.getValue() > 1)
                    .map(Map.Entry::getKey)
                    .findFirst()
                    .ifPresent(unansweredCountsById::remove);
        }
        if (unansweredCountsById.containsKey(intermediaryId) || unansweredCountsById.size() < MAX_COUNT) {
            unansweredCountsById.put(intermediaryId, 0);
            selectIntermediary(1);
        }
    }

    void removeIntermediary(int intermediaryId) {
        if (unansweredCountsById.remove(intermediaryId) != null) {
            selectIntermediary(1);
        }
    }

    /** A change of the route reorders frames, so the selection stays while at most toleratedCount probes are open. */
    private void selectIntermediary(int toleratedCount) {
        Integer selectedCount = unansweredCountsById.get(selectedId);
        if (selectedCount == null || selectedCount > toleratedCount) {
            selectedId = unansweredCountsById.entrySet().stream()
                    .min(Comparator.comparingInt(Map.Entry::getValue))
                    .map(Map.Entry::getKey)
                    .orElse(null);
        }
    }
}
