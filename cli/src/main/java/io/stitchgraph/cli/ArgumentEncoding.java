package io.stitchgraph.cli;

import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects arguments that the JVM did not decode as UTF-8. It decodes them with the locale's character set and replaces
 * undecodable bytes with U+FFFD, so such an argument would name another node or file than the user's.
 */
final class ArgumentEncoding {
    private ArgumentEncoding() {}

    /** Returns the error message for the first such argument, or null. charsetName is the one that decoded them. */
    static @Nullable String findError(String[] arguments, String charsetName) {
        boolean isUtf8 = charsetName.equals("UTF-8");
        for (int index = 0; index < arguments.length; index++) {
            if (arguments[index].chars().anyMatch(character -> isUtf8 ? character == '\uFFFD' : character > 127)) {
                return "argument " + (index + 1) + " was not read as UTF-8: the locale (" + describeLocale()
                        + ") has the character set " + charsetName
                        + "; pass UTF-8 text, and set LC_ALL to a UTF-8 locale that 'locale -a' lists";
            }
        }
        return null;
    }

    private static String describeLocale() {
        String variables = Stream.of("LC_ALL", "LC_CTYPE", "LANG")
                .filter(name -> System.getenv(name) != null)
                .map(name -> name + "=" + System.getenv(name))
                .collect(Collectors.joining(" "));
        return variables.isEmpty() ? "unset" : variables;
    }
}
