package io.stitchgraph.cli.importer;

import io.stitchgraph.cli.ConnectionOptions;
import io.stitchgraph.importer.file.InputFiles;
import io.stitchgraph.importer.write.ClusterWriter;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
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
        if (edgeWriter.wasOnlyWriter(startVersion)) {
            printCommand(
                    "versions " + (startVersion + 1) + " " + edgeWriter.getEdgeVersion(),
                    "it removes the edges that this run has added"
                            + (isResumed ? ", but not those of the earlier runs" : ""));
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
