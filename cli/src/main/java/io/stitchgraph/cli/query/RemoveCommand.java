package io.stitchgraph.cli.query;

import static io.stitchgraph.platform.TerminalText.escapeText;
import static io.stitchgraph.platform.TerminalText.formatCount;
import static io.stitchgraph.platform.TerminalText.formatNumber;

import io.stitchgraph.client.Component;
import io.stitchgraph.client.Edge;
import io.stitchgraph.client.OperationStatus;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.Removal;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.importer.column.InputOptions;
import io.stitchgraph.importer.record.RecordSink;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code remove} commands, each of which selects what a {@link RemovalRunner} takes out of the graph. */
@Command(
        name = "remove",
        synopsisSubcommandLabel = "WHAT",
        description = "Remove edges, nodes, a bulk load, a range of versions or old edges. It needs the admin token.",
        footer = "%nEach shows what it would remove, and asks before it does. Earlier versions read as before.",
        subcommands = {
            RemoveCommand.Edges.class,
            RemoveCommand.Nodes.class,
            RemoveCommand.Load.class,
            RemoveCommand.Versions.class,
            RemoveCommand.Unseen.class
        })
public final class RemoveCommand {
    private RemoveCommand() {}

    @Command(
            name = "edges",
            sortOptions = false,
            abbreviateSynopsis = true,
            description = "Remove the edges in files, which are read as by 'import'. Their nodes stay.")
    static final class Edges implements Callable<Integer> {
        @Mixin
        private RemovalRunner runner;

        @Parameters(
                paramLabel = "FILE",
                arity = "1..*",
                description = "Files, archives or directories. '-' reads standard input.")
        private List<String> files;

        @Mixin
        private InputOptions input;

        @Override
        public Integer call() throws IOException {
            Set<Edge> edges = new LinkedHashSet<>();
            RecordSink sink = runner.readFiles(files, input, edges::add);
            edges.addAll(sink.getExports().getPlaceholderEdges());
            if (edges.isEmpty()) {
                throw new IllegalArgumentException("the input has no edge");
            }
            int ignoredCount = sink.getBans().selectNodes(_ -> true).size();
            if (ignoredCount > 0) {
                runner.printNote("ignored the ban state of " + formatCount(ignoredCount, "node") + " in the input");
            }
            runner.runRemovals(
                    splitItems(edges, Removal::ofEdges),
                    _ -> describeItems(
                            "the input has " + formatCount(edges.size(), "distinct edge"),
                            edges.stream().map(edge -> edge.source() + " -[" + edge.type() + "]-> " + edge.target())));
            return 0;
        }
    }

    @Command(
            name = "nodes",
            sortOptions = false,
            abbreviateSynopsis = true,
            description = "Remove nodes with their edges and bans.")
    static final class Nodes implements Callable<Integer> {
        @Mixin
        private RemovalRunner runner;

        @Parameters(paramLabel = "NODE", arity = "0..*", description = "Node keys.")
        private List<String> arguments = List.of();

        @Option(
                names = "--block",
                description = "Make later writes, loads and imports skip these nodes, until 'unblock'.")
        private boolean blocks;

        @Option(
                names = "--file",
                paramLabel = "FILE",
                description = "A list of nodes, which is read as by 'import --bans'. Repeatable.")
        private List<String> files = new ArrayList<>();

        @Mixin
        private InputOptions input;

        @Override
        public Integer call() throws IOException {
            Set<String> nodes = new LinkedHashSet<>(arguments);
            if (!files.isEmpty()) {
                input.isBanList = true;
                input.isRemovalList = true;
                RecordSink sink = runner.readFiles(files, input, _ -> {
                    throw new IOException("a list of nodes must have no edge");
                });
                List<String> unbannedNodes = sink.getBans().selectNodes(state -> !state.banned());
                if (!unbannedNodes.isEmpty()) {
                    throw new IOException(
                            ("the list has %s with the ban state false, such as %s, and nothing was removed; pass"
                                            + " --banned-column '' to remove every node of the list, or delete those rows")
                                    .formatted(
                                            formatCount(unbannedNodes.size(), "node"),
                                            escapeText(unbannedNodes.getFirst())));
                }
                nodes.addAll(sink.getBans().getBannedNodes());
            }
            if (nodes.isEmpty()) {
                throw runner.createUsageError("name at least one NODE, or a --file with one");
            }
            runner.runRemovals(
                    _ -> splitItems(nodes, batch -> Removal.ofNodes(batch, blocks)),
                    client -> describeNodes(client, nodes),
                    (client, operations) -> reportNodes(client, nodes, operations));
            return 0;
        }

        private void reportNodes(StitchgraphClient client, Set<String> nodes, List<OperationStatus> operations) {
            List<List<String>> batches = splitItems(nodes, batch -> batch);
            for (int index = 0; index < batches.size(); index++) {
                long version = Objects.requireNonNull(operations.get(index).version());
                RemovedNodes.reportStates(client, batches.get(index), version, runner::printNote);
            }
            if (blocks) {
                runner.printNote("blocked " + formatCount(nodes.size(), "node"));
            }
        }

        private List<String> describeNodes(StitchgraphClient client, Set<String> nodes) {
            List<Component> states =
                    splitItems(
                                    nodes,
                                    batch -> client.readComponents(batch, ReadMode.FRESH)
                                            .components())
                            .stream()
                            .flatMap(List::stream)
                            .toList();
            return describeItems(
                    "%s%s: %s in the graph, %s banned"
                            .formatted(
                                    formatCount(nodes.size(), "node"),
                                    blocks ? " to remove and block" : " to remove",
                                    formatNumber(states.stream()
                                            .filter(Component::exists)
                                            .count()),
                                    formatNumber(states.stream()
                                            .filter(Component::banned)
                                            .count())),
                    states.stream()
                            .sorted(Comparator.comparing(state -> !state.banned()))
                            .map(state -> state.node()
                                    + (state.exists()
                                            ? (state.banned() ? " (banned, in" : " (in") + " a component of "
                                                    + formatCount(state.size(), "node") + ")"
                                            : " (does not exist)")));
        }
    }

    @Command(
            name = "load",
            sortOptions = false,
            description = "Remove the edges of a bulk load that no other write or load has stored. Its bans stay.")
    static final class Load implements Callable<Integer> {
        @Mixin
        private RemovalRunner runner;

        @Parameters(
                paramLabel = "ID",
                description = "The load's operation, as 'import --bulk' and 'operations' print it.")
        private String operationId;

        @Override
        public Integer call() throws IOException {
            runner.runRemovals(List.of(Removal.ofLoad(operationId)), _ -> List.of());
            return 0;
        }
    }

    @Command(
            name = "versions",
            sortOptions = false,
            description = "Remove every edge that first appeared in a range of versions, whoever wrote it.")
    static final class Versions implements Callable<Integer> {
        @Mixin
        private RemovalRunner runner;

        @Parameters(
                index = "0",
                paramLabel = "FROM",
                converter = VersionArgument.Converter.class,
                description = "The first version, or the time after which the range starts.")
        private VersionArgument fromVersion;

        @Parameters(
                index = "1",
                paramLabel = "TO",
                converter = VersionArgument.Converter.class,
                description = "The last version, or the time at which the range ends.")
        private VersionArgument toVersion;

        @Override
        public Integer call() throws IOException {
            runner.runRemovals(
                    client -> {
                        long firstVersion = fromVersion.resolveFirstVersion(client);
                        long lastVersion = toVersion.resolveVersion(client);
                        runner.printNote("the range is from version " + firstVersion + " to version " + lastVersion);
                        return List.of(Removal.ofVersions(firstVersion, lastVersion));
                    },
                    _ -> List.of(
                            "a range matches the new edges of every writer, also those that were written again later"),
                    (_, _) -> {});
            return 0;
        }
    }

    @Command(
            name = "unseen",
            sortOptions = false,
            description = "Remove the edges that no write has named since a time.")
    static final class Unseen implements Callable<Integer> {
        @Mixin
        private RemovalRunner runner;

        @Option(
                names = "--last-seen-before",
                required = true,
                paramLabel = "TIME",
                converter = VersionArgument.TimeConverter.class,
                description = "A date, or a time such as 2027-01-08T12:00:00Z.")
        private Instant time;

        @Override
        public Integer call() throws IOException {
            runner.runRemovals(
                    List.of(Removal.ofLastSeenBefore(time)),
                    _ -> List.of("edges that were last seen in the week before " + time + " may stay"));
            return 0;
        }
    }

    private static <I, T> List<T> splitItems(Collection<I> items, Function<List<I>, T> convertBatch) {
        return items.stream()
                .gather(Gatherers.<I>windowFixed(Removal.MAX_ITEM_COUNT))
                .map(convertBatch)
                .toList();
    }

    private static List<String> describeItems(String summary, Stream<String> items) {
        int maxShownCount = 10;
        List<String> lines = items.limit(maxShownCount + 1)
                .map(item -> "  " + escapeText(item))
                .collect(Collectors.toCollection(ArrayList::new));
        if (lines.size() > maxShownCount) {
            lines.set(maxShownCount, "  ...");
        }
        lines.addFirst(summary);
        return lines;
    }
}
