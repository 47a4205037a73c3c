package io.stitchgraph.importer.read;

import io.stitchgraph.importer.format.InputText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A random table, its text in a random dialect, the options that read it, and the edges and bans that it states. */
final class GeneratedTable {
    enum Kind {
        EDGES,
        PAYMENTS,
        BAN_STATES,
        NODES
    }

    /** What happens to a file between its writer and the import. */
    enum Defect {
        NONE,
        REORDERED_SECOND_FILE,
        SECOND_FILE_WITH_OTHER_DELIMITER,
        LOST_CELL,
        STRAY_QUOTES,
        UNQUOTED_DELIMITER,
        COMMENT_MARKER_IN_CELL,
        FORMATTED_NUMBER,
        TRUNCATED_ROW,
        MISSING_HEADER,
        MISSING_LINE_END_BEFORE_SECOND_FILE
    }

    /** In place of a delimiter, this selects JSON Lines. */
    private static final char JSON = '{';

    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|', ' ', JSON);
    private static final List<String> NOTES = List.of(
            "gift",
            "big tv",
            "tea, milk",
            "a;b|c",
            "55\" screen",
            "# 12, Elm St",
            "% off",
            "two\nlines",
            "see case\n4711",
            "12 Elm St\nFloor 2, Unit 14, 62701",
            "");

    /** The two keys of each edge, which has no direction. */
    final Set<Set<String>> expectedEdges = new HashSet<>();

    final Set<String> expectedBans = new HashSet<>();
    final List<String> arguments = new ArrayList<>();

    private final Random random;
    private final Kind kind;
    private final List<String> columns = new ArrayList<>();
    private final List<Map<String, String>> rows = new ArrayList<>();
    private final String lineEnd;
    private final boolean quotesAllCells;
    private final boolean hasByteOrderMark;
    private char delimiter;
    private boolean hasHeader;

    GeneratedTable(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        kind = pickValue(List.of(Kind.values()));
        delimiter = pickValue(DELIMITERS);
        lineEnd = pickValue(List.of("\n", "\r\n", "\r"));
        quotesAllCells = delimiter != ' ' && random.nextInt(4) == 0;
        hasByteOrderMark = random.nextBoolean();
        switch (kind) {
            case EDGES -> columns.addAll(List.of("source", "target"));
            case PAYMENTS -> {
                columns.addAll(List.of("account_id", "card_id", "device_id"));
                arguments.addAll(List.of(
                        "--source-column=account_id",
                        "--source-prefix=account:",
                        "--link=card_id,card:",
                        "--link=device_id,device:"));
            }
            case BAN_STATES -> columns.addAll(List.of("node", "banned"));
            case NODES -> columns.add("node");
        }
        if (kind == Kind.NODES || (kind == Kind.BAN_STATES && random.nextBoolean())) {
            arguments.add("--bans");
        }
        hasHeader = kind == Kind.PAYMENTS || kind == Kind.BAN_STATES || random.nextBoolean();
        if (hasHeader) {
            List.of("created_at", "country", "note").stream()
                    .filter(_ -> random.nextBoolean())
                    .forEach(columns::add);
            Collections.shuffle(columns, random);
        }
        int rowCount = pickValue(List.of(4, 12, 2 * InputText.SAMPLE_LINE_COUNT));
        while (rows.size() < rowCount) {
            addRow();
        }
    }

    /** Returns the text, as one file or as two that are concatenated. Call it once. */
    String formatText(Defect defect) {
        int defectIndex = random.nextInt(1, rows.size() - 1);
        boolean isConcatenated = random.nextBoolean()
                || defect == Defect.MISSING_LINE_END_BEFORE_SECOND_FILE
                || defect == Defect.REORDERED_SECOND_FILE
                || defect == Defect.SECOND_FILE_WITH_OTHER_DELIMITER;
        hasHeader &= defect != Defect.MISSING_HEADER;
        // A comment without a line end would include the next line, and --comments states that no row has a marker.
        boolean hasComments = defect != Defect.MISSING_LINE_END_BEFORE_SECOND_FILE
                && defect != Defect.COMMENT_MARKER_IN_CELL
                && random.nextBoolean();
        if (hasComments) {
            arguments.add("--comments");
        }
        StringBuilder text = new StringBuilder(formatFileStart());
        String strayColumn = columns.contains("note") ? "note" : "country";
        for (int index = 0; index < rows.size(); index++) {
            if (index == defectIndex && isConcatenated) {
                if (defect == Defect.MISSING_LINE_END_BEFORE_SECOND_FILE && hasHeader && columns.size() > 1) {
                    text.setLength(text.length() - lineEnd.length());
                    Collections.shuffle(columns, random);
                } else if (defect == Defect.REORDERED_SECOND_FILE && hasHeader) {
                    columns.add("currency");
                    Collections.shuffle(columns, random);
                } else if (defect == Defect.SECOND_FILE_WITH_OTHER_DELIMITER) {
                    delimiter = pickValue(DELIMITERS);
                }
                text.append(formatFileStart());
            }
            Map<String, String> cells = new LinkedHashMap<>();
            for (String column : columns) {
                cells.put(column, formatCell(column, rows.get(index).getOrDefault(column, "EUR")));
            }
            if (index == defectIndex) {
                alterCells(cells, defect);
            }
            if (defect == Defect.STRAY_QUOTES && delimiter != JSON) {
                String altered = index == defectIndex ? "\"big" : index == defectIndex + 1 ? "55\"" : null;
                cells.computeIfPresent(strayColumn, (_, cell) -> altered == null ? cell : altered);
            }
            String line = joinCells(cells);
            if (defect == Defect.TRUNCATED_ROW && index == rows.size() - 1 && columns.size() > 1) {
                int lastCellStart =
                        line.length() - List.copyOf(cells.values()).getLast().length();
                String start = line.substring(0, random.nextInt(1, Math.max(2, lastCellStart)));
                // Nothing shows a cut before the first value of a row.
                return text.append(start.replace(delimiter, ' ').isBlank() ? line : start)
                        .toString();
            }
            text.append(line).append(lineEnd);
            if (hasComments && random.nextInt(rows.size()) == 0) {
                text.append(pickValue(List.of("", "# checked", "# see \"notes", "# nodes: 4, edges: 2")))
                        .append(lineEnd);
            }
        }
        return text.toString();
    }

    private void alterCells(Map<String, String> cells, Defect defect) {
        String column = pickValue(columns);
        if (delimiter == JSON) {
            if (defect == Defect.FORMATTED_NUMBER) {
                cells.put(column, pickValue(List.of("\"4.11111E+15\"", "216.0")));
            }
            return;
        }
        switch (defect) {
            // A row without a key would not state its edges.
            case LOST_CELL -> cells.remove(pickValue(List.of("created_at", "country", "note")));
            case UNQUOTED_DELIMITER -> cells.computeIfPresent("note", (_, _) -> "tea" + delimiter + "milk");
            case COMMENT_MARKER_IN_CELL -> {
                cells.computeIfPresent("created_at", (_, _) -> "########");
                cells.computeIfPresent("note", (_, cell) -> delimiter == ' ' ? cell : "# 12 Elm St");
            }
            case FORMATTED_NUMBER -> cells.put(column, pickValue(List.of("4.11111E+15", "216.0")));
            default -> {}
        }
    }

    private void addRow() {
        String account = Integer.toString(random.nextInt(1, 5000));
        String card = Integer.toString(random.nextInt(1, 5000));
        boolean hasDevice = random.nextInt(5) > 0;
        String device = hasDevice ? "d" + random.nextInt(100) : pickValue(List.of("", "N/A", "\\N"));
        boolean isBanned = kind == Kind.NODES || random.nextBoolean();
        String node = "account:" + account;
        rows.add(Map.of(
                "source",
                node,
                "target",
                "card:" + card,
                "account_id",
                account,
                "card_id",
                card,
                "device_id",
                device,
                "node",
                node,
                "banned",
                Boolean.toString(isBanned),
                "created_at",
                "2026-03-" + random.nextInt(10, 29),
                "country",
                pickValue(List.of("DE", "FR", "US")),
                "note",
                pickValue(NOTES)));
        if (kind == Kind.EDGES || kind == Kind.PAYMENTS) {
            expectedEdges.add(Set.of(node, "card:" + card));
            if (kind == Kind.PAYMENTS && hasDevice) {
                expectedEdges.add(Set.of(node, "device:" + device));
            }
        } else if (isBanned) {
            expectedBans.add(node);
        } else {
            expectedBans.remove(node);
        }
    }

    private String formatFileStart() {
        String header = columns.stream()
                .map(column -> quotesAllCells ? '"' + column + '"' : column)
                .collect(Collectors.joining(String.valueOf(delimiter)));
        return (hasByteOrderMark ? "\uFEFF" : "") + (hasHeader && delimiter != JSON ? header + lineEnd : "");
    }

    private String formatCell(String column, String cell) {
        if (delimiter == JSON) {
            return column.equals("banned")
                    ? cell
                    : '"' + cell.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
        }
        if (delimiter == ' ') {
            return cell.isEmpty() ? "NA" : cell.replaceAll("[^\\w:/\\\\-]", "_");
        }
        boolean needsQuotes = quotesAllCells || cell.indexOf(delimiter) >= 0 || cell.matches("(?s)[#%].*|.*[\"\n].*");
        return needsQuotes ? '"' + cell.replace("\"", "\"\"") + '"' : cell;
    }

    private String joinCells(Map<String, String> cells) {
        return delimiter != JSON
                ? String.join(String.valueOf(delimiter), cells.values())
                : cells.entrySet().stream()
                        .map(cell -> '"' + cell.getKey() + "\":" + cell.getValue())
                        .collect(Collectors.joining(",", "{", "}"));
    }

    private <T> T pickValue(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
