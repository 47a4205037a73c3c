package io.stitchgraph.cli.importer;

import java.util.HashMap;
import java.util.Map;

/** A node's last row wins, so this refuses opposite rows in two files unless the order of those files is stated. */
final class BanOrder {
    /** @param isPart true for a file of a directory or an archive, whose position no argument states */
    private record Change(String inputName, boolean isPart, boolean isBanned) {}

    private final Map<String, Change> lastChanges = new HashMap<>();

    void addChange(String node, boolean isBanned, String inputName, boolean isPart) throws InputFailure {
        addChange(node, new Change(inputName, isPart, isBanned));
    }

    void addAll(BanOrder later) throws InputFailure {
        for (Map.Entry<String, Change> entry : later.lastChanges.entrySet()) {
            addChange(entry.getKey(), entry.getValue());
        }
    }

    private void addChange(String node, Change change) throws InputFailure {
        Change last = lastChanges.put(node, change);
        if (last == null || last.inputName().equals(change.inputName()) || isInOrder(last, change)) {
            return;
        }
        if (last.isBanned() != change.isBanned()) {
            throw new InputFailure(
                    change.inputName(),
                    "the node '" + node + "' has the opposite ban state in " + last.inputName() + ", and the names do"
                            + " not show that this file is newer; import the files one at a time, the oldest first");
        }
        lastChanges.put(node, last);
    }

    /** Names that differ only in numbers state the order, which a shell's wildcard or a tar archive may not follow. */
    private static boolean isInOrder(Change first, Change second) {
        // A shell numbers the pipes of its process substitutions downward.
        if (PartNames.differOnlyInNumbers(first.inputName(), second.inputName())
                && !first.inputName().startsWith("/dev/fd/")) {
            return PartNames.ORDER.compare(first.inputName(), second.inputName()) < 0
                    && PartNames.hasOrderedNumbers(first.inputName(), second.inputName());
        }
        return !first.isPart() || !second.isPart();
    }
}
