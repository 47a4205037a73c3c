package io.stitchgraph.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An expected failure that accepts any exception still passes when its setup is broken. */
class ExpectedFailureTest {
    /** An annotation without withExceptions among its arguments, or with a class that almost any exception has. */
    private static final Pattern UNSPECIFIC_ANNOTATION = Pattern.compile(
            "^ *@(\\w+\\.)*ExpectedToFail\\b(?!\\((\"[^\"]*\"|[^\")])*?"
                    + "withExceptions = (?!(Throwable|Error|Exception|RuntimeException)\\.)\\w+\\.class)",
            Pattern.MULTILINE);

    @Test
    void everyExpectedFailureOfEveryModuleNamesItsException() throws IOException {
        List<Path> sources = listTestSources();
        List<Path> unspecificSources = new ArrayList<>();
        for (Path source : sources) {
            if (UNSPECIFIC_ANNOTATION.matcher(Files.readString(source)).find()) {
                unspecificSources.add(source);
            }
        }

        assertThat(sources).anyMatch(source -> source.startsWith("../protocol"));
        assertThat(unspecificSources)
                .as("sources with an ExpectedToFail that lacks a specific withExceptions")
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | true
            ("reason") | true
            (withExceptions = Throwable.class, value = "reason") | true
            (withExceptions = AssertionError.class, value = "reason") | false
            (value = "reason (a)", withExceptions = IOException.class) | false
            """)
    void detectsAnnotationWithoutSpecificException(String arguments, boolean isUnspecific) {
        assertThat(UNSPECIFIC_ANNOTATION
                        .matcher("    @ExpectedToFail" + arguments)
                        .find())
                .isEqualTo(isUnspecific);
    }

    private static List<Path> listTestSources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (Stream<Path> modules = Files.list(Path.of(".."))) {
            for (Path directory : modules.map(module -> module.resolve("src/test/java"))
                    .filter(Files::isDirectory)
                    .toList()) {
                try (Stream<Path> files = Files.walk(directory)) {
                    files.filter(Files::isRegularFile).forEach(sources::add);
                }
            }
        }
        return sources;
    }
}
