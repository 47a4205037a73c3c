package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.escapeText;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.ChangeEvent;
import io.stitchgraph.client.ChangePage;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code changes} command. */
@Command(
        name = "changes",
        sortOptions = false,
        description = "List the flagged components, ban changes, bulk loads and removals after a version.",
        footer = "%nWithout --follow it ends at a version that was fresh at its start.")
public final class ChangesCommand implements Callable<Integer> {
    private static final int PAGE_LIMIT = 1000;
    private static final Duration MAX_WAIT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    @Spec
    private CommandSpec command;

    @Mixin
    private ConnectionOptions connection;

    @Option(
            names = "--after-version",
            paramLabel = "V",
            converter = VersionArgument.Converter.class,
            description = "Start after this version or time. Default: a fresh version.")
    private @Nullable VersionArgument afterVersion;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description =
                    "Store the position here after each page. If the file exists, continue from it instead of --after-version.")
    private @Nullable Path cursorFile;

    @Option(names = "--follow", description = "Wait for new events, and retry while the cluster is unavailable.")
    private boolean isFollowing;

    @Mixin
    private OutputOptions output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (afterVersion == null && cursorFile == null && !isFollowing) {
            throw new ParameterException(command.commandLine(), "pass --after-version, --cursor-file or --follow");
        }
        if (cursorFile != null && !Files.isDirectory(cursorFile.toAbsolutePath().resolveSibling("."))) {
            throw new ParameterException(
                    command.commandLine(), "--cursor-file " + cursorFile + " must be in an existing directory");
        }
        try (StitchgraphClient client = connection.createClient()) {
            ChangePage page = cursorFile != null && Files.exists(cursorFile)
                    ? client.readNextChanges(Files.readString(cursorFile).strip(), PAGE_LIMIT, Duration.ZERO)
                    : client.readChanges(
                            afterVersion != null ? afterVersion.resolveVersion(client) : client.readVersion(),
                            PAGE_LIMIT,
                            Duration.ZERO);
            long endVersion = page.latestVersion();
            printPage(page);
            while (isFollowing || page.resolvedVersion() < endVersion) {
                page = readNextPage(client, page.nextCursor());
                printPage(page);
            }
            output.printNote("listed all events up to version " + page.resolvedVersion());
        }
        return 0;
    }

    private ChangePage readNextPage(StitchgraphClient client, String cursor) throws InterruptedException {
        while (true) {
            try {
                return client.readNextChanges(cursor, PAGE_LIMIT, isFollowing ? MAX_WAIT : Duration.ZERO);
            } catch (StitchgraphException failure) {
                if (!isFollowing || !failure.getCode().isTransient()) {
                    throw failure;
                }
                output.printNote("retrying after " + escapeText(String.valueOf(failure.getMessage())));
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    private void printPage(ChangePage page) throws IOException {
        for (ChangeEvent event : page.events()) {
            Map<String, Object> fields = listFields(event);
            if (output.isJson()) {
                output.printObject(json -> {
                    for (Map.Entry<String, Object> field : fields.entrySet()) {
                        json.writePOJOField(field.getKey(), field.getValue());
                    }
                });
            } else {
                output.printLine(fields.values().stream()
                        .map(value -> escapeText(value.toString()))
                        .collect(Collectors.joining("\t")));
            }
        }
        output.flush();
        if (cursorFile != null) {
            OutputFile.replaceFile(cursorFile, file -> Files.writeString(file, page.nextCursor()));
        }
    }

    /** Returns the fields of the HTTP API, in its order. */
    private static Map<String, Object> listFields(ChangeEvent event) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("kind", event.getClass().getSimpleName().toLowerCase(Locale.ROOT));
        fields.put("version", event.version());
        if (event instanceof ChangeEvent.Flagged flagged) {
            fields.put("previousComponentId", flagged.previousComponentId());
            fields.put("previousSize", flagged.previousSize());
            fields.put("componentId", flagged.componentId());
        } else if (event instanceof ChangeEvent.Ban ban) {
            fields.put("node", ban.node());
            fields.put("banned", ban.banned());
        }
        return fields;
    }
}
