package io.stitchgraph.importer.read;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/** A node's last row wins, so this refuses opposite rows in two files unless the order of those files is stated. */
final class BanOrder {
    /** @param isPart true for a file of a directory or an archive, whose position no argument states */
    private record Change(String inputName, boolean isPart, boolean isBanned) {}

    /** A date with the year first, as in ISO 8601, and its time of day. It does not continue a day and a month. */
    private static final Pattern TIMESTAMP = Pattern.compile("(?<![0-9]|[0-9][-_.][0-9]{1,2}[-_.])"
            + "(19|20)[0-9]{2}([-_./]?)(0[1-9]|1[0-2])"
            + "(\\2[0-3][0-9]([-_T ]?[0-2][0-9]([-_.:]?[0-5][0-9]){1,2})?)?(?![0-9])");

    /** On a 12-hour clock, this hour precedes the hour 1. After a year and a month, 12 is the day. */
    private static final Pattern HOUR_TWELVE =
            Pattern.compile("(?i)(?<!(?<![0-9])(19|20)[0-9]{2}[-_./]?[01][0-9][-_./]?)"
                    + "12([-_.:]?[0-5][0-9]){0,2}[-_ ]?[ap]m(?![a-z])");

    /** Such a number may be a date without separators, in any order of its parts. */
    private static final Pattern PACKED_NUMBER = Pattern.compile("(?!00)[0-9]{4,}");

    private final Map<String, Change> lastChanges = new HashMap<>();
    private final boolean isOldestFirst;

    /** @param isOldestFirst true if an option states that the inputs are read in the order of their ages */
    BanOrder(boolean isOldestFirst) {
        this.isOldestFirst = isOldestFirst;
    }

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
        if (last == null || isOldestFirst || last.inputName().equals(change.inputName()) || isInOrder(last, change)) {
            return;
        }
        if (last.isBanned() != change.isBanned()) {
            throw new InputFailure(
                    change.inputName(),
                    "the node '" + node + "' has the opposite ban state in " + last.inputName() + ", and the names do"
                            + " not show that this file is newer; pass the files as arguments from the oldest to the newest,"
                            + " with --oldest-first");
        }
        lastChanges.put(node, last);
    }

    /** What the names state overrules the arguments, which a shell's wildcard may have sorted. */
    private static boolean isInOrder(Change first, Change second) {
        String name = first.inputName();
        String laterName = second.inputName();
        List<String> times = findMatches(TIMESTAMP, name);
        List<String> laterTimes = findMatches(TIMESTAMP, laterName);
        int[] orders = IntStream.range(0, times.size() == laterTimes.size() ? times.size() : 0)
                .map(index -> compareTimestamps(times.get(index), laterTimes.get(index)))
                .filter(order -> order != 0)
                .toArray();
        if (IntStream.of(orders).anyMatch(order -> order > 0)) {
            return false;
        }
        // A shell numbers the pipes of its process substitutions downward.
        if (PartNames.maskNumbers(name).equals(PartNames.maskNumbers(laterName)) && !name.startsWith("/dev/fd/")) {
            if (HOUR_TWELVE.matcher(laterName).find()) {
                return false;
            }
            if (orders.length > 0) {
                // In 30-Nov-2026-10-15, what looks like a date is a year and a time, and the day precedes them.
                List<String> numbers = findLeadingNumbers(name);
                List<String> laterNumbers = findLeadingNumbers(laterName);
                return numbers.size() == laterNumbers.size() && hasNoDecrease(numbers, laterNumbers);
            }
            // The number of a subdirectory may be that of a region or a partition.
            return (!first.isPart() || PartNames.getDirectory(name).equals(PartNames.getDirectory(laterName)))
                    && hasNoDecrease(findMatches(PartNames.NUMBER, name), findMatches(PartNames.NUMBER, laterName));
        }
        return !first.isPart() || !second.isPart();
    }

    /** If no number decreases, the order is the same whichever of them is the most significant. */
    private static boolean hasNoDecrease(List<String> numbers, List<String> laterNumbers) {
        for (int index = 0; index < numbers.size(); index++) {
            String number = numbers.get(index);
            String laterNumber = laterNumbers.get(index);
            boolean isPacked = number.length() == laterNumber.length()
                    && PACKED_NUMBER.matcher(number).matches();
            int partLength = isPacked ? 2 : Integer.MAX_VALUE;
            for (int end = Math.max(number.length(), laterNumber.length()); end > 0; end -= partLength) {
                int start = Math.max(0, end - partLength);
                if (PartNames.padNumbers(StringUtils.substring(number, start, end))
                                .compareTo(PartNames.padNumbers(StringUtils.substring(laterNumber, start, end)))
                        > 0) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns 0 if one includes the other, as a day includes its hours. */
    private static int compareTimestamps(String time, String otherTime) {
        String digits = StringUtils.getDigits(time);
        String otherDigits = StringUtils.getDigits(otherTime);
        return digits.startsWith(otherDigits) || otherDigits.startsWith(digits) ? 0 : digits.compareTo(otherDigits);
    }

    /** Returns the numbers before the first timestamp of name. */
    private static List<String> findLeadingNumbers(String name) {
        return findMatches(PartNames.NUMBER, TIMESTAMP.split(name, 2)[0]);
    }

    private static List<String> findMatches(Pattern pattern, String name) {
        return pattern.matcher(name).results().map(MatchResult::group).toList();
    }
}
