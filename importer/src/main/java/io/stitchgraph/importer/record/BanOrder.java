package io.stitchgraph.importer.record;

import io.stitchgraph.importer.file.InputFailure;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A node's last row wins, so this refuses files that end with opposite states of a node, unless an option states their
 * order. Neither names nor arguments state it: "12-31" may precede "01-01", and a shell sorts what a wildcard matches.
 */
final class BanOrder {
    private record State(String inputName, long lineNumber, boolean isBanned) {}

    private final Map<String, State> openInputStates = new LinkedHashMap<>();
    private final Map<String, State> endedInputStates = new HashMap<>();
    private final boolean isOldestFirst;

    /** isOldestFirst is true if an option states that the inputs are read in the order of their ages. */
    BanOrder(boolean isOldestFirst) {
        this.isOldestFirst = isOldestFirst;
    }

    void addChange(String node, boolean isBanned, String inputName, long lineNumber) {
        if (!isOldestFirst) {
            openInputStates.put(node, new State(inputName, lineNumber, isBanned));
        }
    }

    void endInput() throws InputFailure {
        addStates(openInputStates);
        openInputStates.clear();
    }

    void addAll(BanOrder later) throws InputFailure {
        addStates(later.endedInputStates);
    }

    private void addStates(Map<String, State> states) throws InputFailure {
        for (Map.Entry<String, State> entry : states.entrySet()) {
            State state = entry.getValue();
            State other = endedInputStates.putIfAbsent(entry.getKey(), state);
            if (other != null && other.isBanned() != state.isBanned()) {
                throw new InputFailure(
                        state.inputName() + ":" + state.lineNumber(),
                        "the node '" + entry.getKey() + "' has the opposite ban state in " + other.inputName() + ":"
                                + other.lineNumber() + "; pass the files as arguments from the oldest to the newest,"
                                + " with --oldest-first");
            }
        }
    }
}
