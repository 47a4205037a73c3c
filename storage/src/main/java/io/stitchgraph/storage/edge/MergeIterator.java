package io.stitchgraph.storage.edge;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges cursors with a tree of losers, and yields each distinct edge once with the versions that any cursor has of it. */
final class MergeIterator {
    private final RunCursor[] cursors;
    /** The cursors' sort keys, or Long.MAX_VALUE for an exhausted cursor. */
    private final long[] sortKeys;

    private final boolean[] isExhausted;
    /** Set when a cursor loses to an equal edge. Each equal edge loses such a match before the first one is yielded. */
    private final boolean[] isDuplicate;
    /** The loser of the match at each inner tree node. Cursor i is the leaf cursors.length + i. */
    private final int[] losers;

    private int winner = -1;

    /** Each of positionedCursors must view an edge. */
    MergeIterator(List<RunCursor> positionedCursors) {
        cursors = new RunCursor[positionedCursors.size()];
        sortKeys = new long[cursors.length];
        for (int index = 0; index < cursors.length; index++) {
            cursors[index] = positionedCursors.get(index);
            sortKeys[index] = cursors[index].sortKey;
        }
        isExhausted = new boolean[cursors.length];
        isDuplicate = new boolean[cursors.length];
        losers = new int[cursors.length];
    }

    /** Merges all entries of runs. */
    static MergeIterator openRuns(List<Run> runs, int readAheadBytes) {
        return openCursors(
                runs.stream()
                        .map(run -> run.openCursor(readAheadBytes, Long.MAX_VALUE))
                        .toList(),
                EdgeView.createLowerBound(Integer.MIN_VALUE));
    }

    /** Merges the entries of newCursors from start. */
    static MergeIterator openCursors(List<RunCursor> newCursors, EdgeView start) {
        List<RunCursor> cursors = new ArrayList<>();
        for (RunCursor cursor : newCursors) {
            if (cursor.seekEdge(start, Long.MAX_VALUE)) {
                cursors.add(cursor);
            }
        }
        return new MergeIterator(cursors);
    }

    /** Returns a view that is valid until the next call, or null at the end. */
    @Nullable
    EdgeView readNextEdge() {
        if (cursors.length == 0) {
            return null;
        }
        if (winner < 0) {
            winner = buildSubtree(1);
            return cursors[winner];
        }
        while (!isExhausted[winner]) {
            advanceWinner();
            if (!isExhausted[winner] && !isDuplicate[winner]) {
                return cursors[winner];
            }
        }
        return null;
    }

    private int buildSubtree(int treeNode) {
        if (treeNode >= cursors.length) {
            return treeNode - cursors.length;
        }
        int first = buildSubtree(2 * treeNode);
        losers[treeNode] = buildSubtree(2 * treeNode + 1);
        return playMatch(treeNode, first);
    }

    private void advanceWinner() {
        int candidate = winner;
        RunCursor cursor = cursors[candidate];
        isDuplicate[candidate] = false;
        if (cursor.advanceEdge()) {
            sortKeys[candidate] = cursor.sortKey;
        } else {
            sortKeys[candidate] = Long.MAX_VALUE;
            isExhausted[candidate] = true;
        }
        for (int treeNode = (cursors.length + candidate) >> 1; treeNode > 0; treeNode >>= 1) {
            candidate = playMatch(treeNode, candidate);
        }
        winner = candidate;
    }

    /** Leaves the loser at treeNode and returns the winner. */
    private int playMatch(int treeNode, int candidate) {
        int opponent = losers[treeNode];
        long candidateKey = sortKeys[candidate];
        long opponentKey = sortKeys[opponent];
        int matchWinner = opponentKey < candidateKey ? opponent : candidate;
        if (opponentKey == candidateKey) {
            matchWinner = resolveTie(candidate, opponent);
        }
        losers[treeNode] = candidate ^ opponent ^ matchWinner;
        return matchWinner;
    }

    private int resolveTie(int first, int second) {
        if (isExhausted[first] || isExhausted[second]) {
            return isExhausted[first] ? second : first;
        }
        int order = cursors[first].compareEdge(cursors[second]);
        if (order != 0) {
            return order < 0 ? first : second;
        }
        for (int index = 0; index <= cursors[second].laterCount; index++) {
            cursors[first].addVersion(cursors[second].getVersion(index));
        }
        isDuplicate[second] = true;
        return first;
    }
}
