package io.stitchgraph.cli.importer;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.client.VersionedEdge;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.write.ClusterWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Prints the command that removes the edges that an import has added, and what else it matches or leaves. */
record UndoAdvice(String connectionArguments, boolean hasBans, PrintWriter writer) {
    private static final String PIPE_PLACEHOLDER = "INPUT";

    void printForLoad(String operationId, int partCount) {
        printCommand(
                "load " + operationId,
                "it removes the edges of " + (partCount > 1 ? "all parts of this load" : "this load")
                        + " that no other write has stored");
    }

    /**
     * Prints a range of versions only if that has no edge of another writer.
     *
     * @param isResumed true if an earlier run has written some of the edges
     * @param inputArguments the input's options and files
     */
    void printForWrites(
            ClusterWriter edgeWriter,
            long startVersion,
            boolean isResumed,
            List<String> inputArguments,
            boolean hasBadRows) {
        if (edgeWriter.getEdgeVersion() <= startVersion) {
            return;
        }
        String exactEffect = "it removes the edges that this run has added"
                + (isResumed ? ", but not those of the earlier runs" : "");
        if (edgeWriter.wasOnlyWriter(startVersion)) {
            printCommand("versions " + (startVersion + 1) + " " + edgeWriter.getEdgeVersion(), exactEffect);
            return;
        }
        boolean isRereadable = !hasBadRows
                && !inputArguments.contains(PIPE_PLACEHOLDER)
                && !inputArguments.contains(InputFiles.STANDARD_INPUT);
        Path file = isRereadable ? null : saveAddedEdges(edgeWriter, startVersion);
        if (file != null) {
            printCommand(
                    "edges " + ConnectionOptions.quoteArgument(file.toString())
                            + " --verbatim-keys --placeholder-ids ''",
                    exactEffect + ", from a file that has their keys, so delete that if you do not need it");
        } else {
            printCommand(
                    inputArguments.stream()
                            .map(ConnectionOptions::quoteArgument)
                            .collect(Collectors.joining(" ", "edges ", "")),
                    "its versions may have edges of other writers, so this reads the same input again and removes all of"
                            + " its edges, also those that were stored before"
                            + (inputArguments.contains(PIPE_PLACEHOLDER)
                                    ? "; replace " + PIPE_PLACEHOLDER + " by a file or a pipe with the same rows"
                                    : "")
                            + (inputArguments.contains(InputFiles.STANDARD_INPUT)
                                    ? "; give it the same standard input"
                                    : "")
                            + (hasBadRows ? "; first delete the bad rows from the input" : ""));
        }
    }

    /** Returns the arguments with which another command reads files as command does. */
    static List<String> listInputArguments(CommandSpec command, List<String> files) {
        List<String> arguments = new ArrayList<>();
        for (OptionSpec option :
                Objects.requireNonNull(command.mixins().get("input")).options()) {
            if (!command.commandLine().getParseResult().hasMatchedOption(option)) {
                continue;
            }
            String name = option.longestName();
            if (option.typeInfo().isBoolean()) {
                if (Boolean.TRUE.equals(option.getValue())) {
                    arguments.add(name);
                } else if (option.negatable()) {
                    arguments.add(command.negatableOptionTransformer().makeNegative(name, command));
                }
            } else {
                option.originalStringValues().forEach(value -> arguments.addAll(List.of(name, value)));
            }
        }
        files.forEach(file -> arguments.add(file.equals(InputFiles.STANDARD_INPUT) ? file : formatPath(Path.of(file))));
        return arguments;
    }

    /** Returns a new file that only its owner can read, or null if the edges cannot be read or stored. */
    private static @Nullable Path saveAddedEdges(ClusterWriter edgeWriter, long startVersion) {
        Path file = null;
        boolean isComplete = false;
        try {
            file = Files.createTempFile("stitchgraph-undo-", ".jsonl.gz");
            try (JsonGenerator json = new JsonFactory()
                    .setRootValueSeparator("")
                    .createGenerator(new GZIPOutputStream(Files.newOutputStream(file)))) {
                isComplete = edgeWriter.readAddedEdges(startVersion, edge -> writeEdge(json, edge));
            }
        } catch (IOException | UncheckedIOException _) {
            isComplete = false; // The import has succeeded, and its undo then names its input.
        }
        if (!isComplete && file != null) {
            file.toFile().delete();
        }
        return isComplete ? file : null;
    }

    private static void writeEdge(JsonGenerator json, VersionedEdge edge) {
        try {
            json.writeStartObject();
            json.writeStringField("source", edge.source());
            json.writeStringField("target", edge.target());
            json.writeStringField("type", edge.type());
            json.writeEndObject();
            json.writeRaw('\n');
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A descriptor such as /dev/fd/63 is another file in another process. */
    private static String formatPath(Path file) {
        Path path = file.toAbsolutePath();
        boolean isDescriptor = path.startsWith("/dev/fd") || path.startsWith("/dev/stdin") || path.startsWith("/proc");
        return !isDescriptor && (Files.isRegularFile(path) || Files.isDirectory(path))
                ? path.toString()
                : PIPE_PLACEHOLDER;
    }

    /** The lines are comments, so that standard error stays a ban list that can be imported. */
    private void printCommand(String selector, String effect) {
        writer.println("# an administrator can undo this import; " + effect + (hasBans ? "; the bans stay:" : ":"));
        writer.println("# stitchgraph remove " + selector.replaceAll("\\p{Cc}", "?") + " --isolated-nodes "
                + connectionArguments);
    }
}
