package io.stitchgraph.cli.query;

import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** A command's argument that is a version, or a time that stands for the newest version committed by then. */
sealed interface VersionArgument {
    long resolveVersion(StitchgraphClient client);

    /** Resolves the start of a range: a time stands for the first version after it. */
    long resolveFirstVersion(StitchgraphClient client);

    static ReadMode resolveReadMode(@Nullable VersionArgument argument, StitchgraphClient client) {
        return argument == null ? ReadMode.FRESH : ReadMode.pinned(argument.resolveVersion(client));
    }

    record Version(long version) implements VersionArgument {
        @Override
        public long resolveVersion(StitchgraphClient client) {
            return version;
        }

        @Override
        public long resolveFirstVersion(StitchgraphClient client) {
            return version;
        }
    }

    record Time(Instant time) implements VersionArgument {
        @Override
        public long resolveVersion(StitchgraphClient client) {
            return client.findVersion(time).version();
        }

        @Override
        public long resolveFirstVersion(StitchgraphClient client) {
            return resolveVersion(client) + 1;
        }
    }

    final class Converter implements ITypeConverter<VersionArgument> {
        @Override
        public VersionArgument convert(String text) {
            try {
                return new Version(Long.parseLong(text));
            } catch (NumberFormatException _) {
                return new Time(TimeConverter.parseTime(text, "a version, a date"));
            }
        }
    }

    /** Takes a time with an offset, or a date, which stands for its start in UTC. */
    final class TimeConverter implements ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            return parseTime(text, "a date");
        }

        private static Instant parseTime(String text, String otherForms) {
            try {
                return text.contains(":")
                        ? OffsetDateTime.parse(text).toInstant()
                        : LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant();
            } catch (DateTimeParseException _) {
                throw new TypeConversionException(
                        "'%s' must be %s such as 2027-01-08, or a time with an offset such as 2027-01-08T12:00:00Z"
                                .formatted(text, otherForms));
            }
        }
    }
}
