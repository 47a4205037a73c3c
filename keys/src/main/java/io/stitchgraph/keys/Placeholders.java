package io.stitchgraph.keys;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The ids that mark a missing value. An id matches after its surrounding whitespace, quotes and brackets are removed, so
 * {@code nil} covers {@code <nil>} and {@code "NIL"}. journal/placeholders.md explains the selection. Thread-safe.
 */
final class Placeholders {
    private static final String EXEMPTION_PREFIX = "!";
    private static final String OPENING_CHARACTERS = "\"'<([{";
    private static final String CLOSING_CHARACTERS = "\"'>)]}";
    private static final int ASCII_COUNT = 128;

    /** In other letter cases these are personal names or initials. */
    private static final List<String> CASE_SENSITIVE_MARKERS = List.of("NA", "NaT", "TBA", "TBC");

    /** In this order: languages, data frames and databases, spreadsheets, forms and logs, and devices. */
    private static final List<String> MARKERS =
            Pattern.compile("\\s*[,\n]\\s*").splitAsStream("""
            none, nil, nullptr, undef, nothing, no value, %!s(<nil>), optional.empty, dbnull, system.dbnull
            object object, object null, object undefined, object promise, -nan, 1.#ind, -1.#ind, 1.#qnan, -1.#qnan
            nonetype, class 'nonetype', nilclass, nsnull, null null, undefined undefined, none none, invalid date
            optional[null], optional(null), optional[none], optional(none), optional(nil), some(null), some(none)
            1.#inf, -1.#inf, na_integer_, na_real_, pd.nat, numpy.nan, np.float64(nan)
            \\N, \\\\N, missing, np.nan, pd.na, na_character_, __hive_default_partition__, 0000-00-00, 0000-00-00 00:00:00
            __debezium_unavailable_value, X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==, X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ
            5f5f646562657a69756d5f756e617661696c61626c655f76616c7565, np.float32(nan), np.float16(nan)
            #n/a, #n/a n/a, #na, #null!, #ref!, #value!, #div/0!, #name?, #num!, #spill!, #calc!, #error!, (blank), (empty)
            #n/d, #nv, #n/b, #yok, #saknas!, #i/t, #puuttuu!, #hiányzik, #není_k_dispozici, #н/д
            #wert!, #bezug!, #zahl!, #valeur!, #nom?, #nombre!, #nul!, #valor!, #nome?, #núm!, #nulo!, #valore!, #rif!
            #¡valor!, #¡ref!, #¡div/0!, #¡num!, #¡nulo!, #¿nombre?, #waarde!, #verw!, #naam?, #знач!, #ссылка!, #имя?, #дел/0!
            #field!, #unknown!, #blocked!, #connect!, #busy!, #getting_data, #error, (leer), (vide), (en blanco), (vazio)
            tbd, t.b.d., to be determined, n/d, n.d., k.a., n.a, n\\a, redacted, no data, not found, not known, not specified
            ---, \u2013, \u2014, ??, ???, ...
            n/a, n.a., unknown, unspecified, unavailable, not available, not applicable, not provided, not set, -, --, ?, .
            00000000-0000-0000-0000-000000000000, 00000000000000000000000000000000, 000000000000000, 9774d56d682e549c
            00:00:00:00:00:00, 02:00:00:00:00:00, 00-00-00-00-00-00, 00:00:00:00:00, 0.0.0.0
            """).toList();

    private final Set<String> markers = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<String> caseSensitiveMarkers = new HashSet<>();
    private final Set<String> exemptIds = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

    // Bit (length mod 64) is set if a marker of that length has the character at the index in that position.
    private final long[] lengthsByFirstCharacter = new long[ASCII_COUNT];
    private final long[] lengthsByMiddleCharacter = new long[ASCII_COUNT];
    private final long[] lengthsByLastCharacter = new long[ASCII_COUNT];

    /** The built-in markers are added to configuredIds unless it is empty. An entry "!ID" exempts ID. */
    Placeholders(Collection<String> configuredIds) {
        for (String id : configuredIds) {
            if (id.startsWith(EXEMPTION_PREFIX)) {
                exemptIds.add(id.substring(EXEMPTION_PREFIX.length()));
            } else if (!id.isEmpty()) {
                markers.add(id);
            }
        }
        if (!markers.isEmpty() || !exemptIds.isEmpty()) {
            markers.addAll(MARKERS);
            caseSensitiveMarkers.addAll(CASE_SENSITIVE_MARKERS);
        }
        Stream.concat(markers.stream(), caseSensitiveMarkers.stream()).forEach(this::addToFilter);
    }

    private void addToFilter(String marker) {
        for (int character = 0; character < ASCII_COUNT; character++) {
            String text = Character.toString(character);
            if (marker.regionMatches(true, 0, text, 0, 1)) {
                lengthsByFirstCharacter[character] |= 1L << marker.length();
            }
            if (marker.regionMatches(true, marker.length() / 2, text, 0, 1)) {
                lengthsByMiddleCharacter[character] |= 1L << marker.length();
            }
            if (marker.regionMatches(true, marker.length() - 1, text, 0, 1)) {
                lengthsByLastCharacter[character] |= 1L << marker.length();
            }
        }
    }

    /**
     * Returns false only if {@link #matchesId} is false for the UTF-8 text from key[idStart] to below key[end], which must be
     * ASCII. It reads three bytes and allocates nothing.
     */
    boolean mayMatchAsciiId(byte[] key, int idStart, int end) {
        if (idStart == end) {
            return true;
        }
        byte first = key[idStart];
        byte last = key[end - 1];
        long lengths = lengthsByFirstCharacter[first]
                & lengthsByMiddleCharacter[key[idStart + (end - idStart) / 2]]
                & lengthsByLastCharacter[last];
        return first == ' '
                || last == ' '
                || (lengths & (1L << (end - idStart))) != 0
                || (!Character.isLetterOrDigit(first) && isEnclosure(first, last));
    }

    /** A blank id always matches. */
    boolean matchesId(String id) {
        String text = stripPadding(id);
        while (!text.isEmpty()) {
            if (exemptIds.contains(text)) {
                return false;
            }
            if (markers.contains(text) || caseSensitiveMarkers.contains(text)) {
                return true;
            }
            if (text.length() < 2 || !isEnclosure(text.charAt(0), text.charAt(text.length() - 1))) {
                return false;
            }
            text = stripPadding(text.substring(1, text.length() - 1));
        }
        return true;
    }

    /** Removes surrounding spaces of any script, and invisible characters such as a byte order mark. */
    static String stripPadding(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && isPadding(text.charAt(start))) {
            start++;
        }
        while (start < end && isPadding(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }

    private static boolean isPadding(char character) {
        return Character.isSpaceChar(character) || Character.getType(character) == Character.FORMAT;
    }

    private static boolean isEnclosure(int first, int last) {
        int index = OPENING_CHARACTERS.indexOf(first);
        return index >= 0 && CLOSING_CHARACTERS.charAt(index) == last;
    }
}
