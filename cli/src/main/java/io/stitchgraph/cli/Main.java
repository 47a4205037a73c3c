package io.stitchgraph.cli;

import io.stitchgraph.cli.cluster.ClusterCommand;
import io.stitchgraph.cli.cluster.ServerCommand;
import io.stitchgraph.cli.importer.ImportCommand;
import io.stitchgraph.cli.importer.ReplicateCommand;
import io.stitchgraph.cli.query.AuditCommand;
import io.stitchgraph.cli.query.BanCommand;
import io.stitchgraph.cli.query.BansCommand;
import io.stitchgraph.cli.query.ChangesCommand;
import io.stitchgraph.cli.query.ComponentCommand;
import io.stitchgraph.cli.query.ConnectedCommand;
import io.stitchgraph.cli.query.EraseCommand;
import io.stitchgraph.cli.query.ExportCommand;
import io.stitchgraph.cli.query.HubsCommand;
import io.stitchgraph.cli.query.MembersCommand;
import io.stitchgraph.cli.query.NeighborsCommand;
import io.stitchgraph.cli.query.OperationsCommand;
import io.stitchgraph.cli.query.PathCommand;
import io.stitchgraph.cli.query.RemoveCommand;
import io.stitchgraph.cli.query.RetainCommand;
import io.stitchgraph.cli.query.SettingsCommand;
import io.stitchgraph.cli.query.StatusCommand;
import io.stitchgraph.cli.query.UnblockCommand;
import io.stitchgraph.cli.query.VersionCommand;
import io.stitchgraph.platform.Release;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/**
 * The {@code stitchgraph} executable. Every subcommand inherits {@code --help}. A subcommand fails by throwing: the
 * exception's message becomes one line on standard error, and the exit code is 1 (2 for a usage error).
 */
@Command(
        name = "stitchgraph",
        description = "A sharded, replicated graph store with exact, versioned connectivity queries.",
        synopsisSubcommandLabel = "COMMAND",
        footer = "%nSet STITCHGRAPH_DEBUG=1 to print the stack trace of a failure.")
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help and exit.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the release and exit.")
    boolean isVersionRequested;

    private Main() {}

    /** Building the model of a command takes reflection, so a run builds only that of its own. */
    public static void main(String[] arguments) {
        List<Class<?>> namedCommands = listCommands().stream()
                .filter(command -> arguments.length > 0
                        && command.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        boolean needsAllCommands =
                namedCommands.isEmpty() && !List.of(arguments).equals(List.of("--version"));
        runAndExit(createParser(needsAllCommands ? listCommands() : namedCommands), arguments);
    }

    public static void runAndExit(CommandLine commandLine, String[] arguments) {
        String encodingError = ArgumentEncoding.findError(arguments, System.getProperty("sun.jnu.encoding"));
        if (encodingError != null) {
            printError(commandLine, encodingError);
            System.exit(ExitCode.USAGE);
        }
        System.exit(commandLine.execute(arguments));
    }

    /** Returns the configured parser. Tests redirect its output and call {@code execute}. */
    public static CommandLine createCommandLine() {
        return createCommandLine(List.of());
    }

    public static CommandLine createCommandLine(List<Class<?>> extraCommands) {
        return createParser(
                Stream.concat(listCommands().stream(), extraCommands.stream()).toList());
    }

    /** No constant, because a server initializes this class and its class path lacks most of these. */
    private static List<Class<?>> listCommands() {
        return List.of(
                ClusterCommand.class,
                ServerCommand.class,
                ImportCommand.class,
                ExportCommand.class,
                ReplicateCommand.class,
                ConnectedCommand.class,
                ComponentCommand.class,
                MembersCommand.class,
                NeighborsCommand.class,
                ChangesCommand.class,
                PathCommand.class,
                BanCommand.Ban.class,
                BanCommand.Unban.class,
                BansCommand.class,
                HubsCommand.class,
                VersionCommand.class,
                RemoveCommand.class,
                SettingsCommand.class,
                UnblockCommand.class,
                EraseCommand.class,
                RetainCommand.class,
                StatusCommand.class,
                AuditCommand.class,
                OperationsCommand.class);
    }

    private static CommandLine createParser(List<Class<?>> commands) {
        var commandLine = new CommandLine(new Main());
        commands.forEach(commandLine::addSubcommand);
        commandLine.getCommandSpec().version("stitchgraph " + Release.NAME);
        return configureParser(commandLine);
    }

    static CommandLine configureParser(CommandLine commandLine) {
        return commandLine
                .setExpandAtFiles(false) // A node key may start with '@'.
                .setPosixClusteredShortOptionsAllowed(false) // Otherwise the key -hKEY would be a request for help.
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setUsageHelpLongOptionsMaxWidth(30)
                .setExecutionStrategy(Main::executeCommand)
                .setParameterExceptionHandler(Main::reportUsageError)
                .setExecutionExceptionHandler(Main::reportFailure);
    }

    /** Flushes standard output, and throws if any of it was lost, for example to a closed pipe or a full disk. */
    public static void flushOutput(CommandLine command) throws IOException {
        // The writer and the stream below it each swallow their own errors.
        if (command.getOut().checkError() || System.out.checkError()) {
            throw new IOException("cannot write to standard output");
        }
    }

    /** A codec unpacks its native library into the temporary directory, and throws a LinkageError if that is full. */
    private static int executeCommand(ParseResult parseResult) {
        try {
            return new CommandLine.RunLast().execute(parseResult);
        } catch (LinkageError error) {
            return reportFailure(
                    new IOException("cannot load a library: " + error, error),
                    parseResult.commandSpec().commandLine(),
                    parseResult);
        }
    }

    private static int reportUsageError(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        String hint = " (see '" + command.getCommandSpec().qualifiedName() + " --help')";
        printError(command, describeFailure(exception) + hint);
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception exception, CommandLine command, ParseResult parseResult) {
        if (System.getenv("STITCHGRAPH_DEBUG") != null) {
            exception.printStackTrace(command.getErr());
        }
        printError(command, describeFailure(exception));
        return ExitCode.SOFTWARE;
    }

    private static void printError(CommandLine command, String message) {
        command.getErr().println("stitchgraph: " + message.replaceAll("[\\s\\p{Cc}]+", " "));
        command.getErr().flush();
    }

    private static String describeFailure(Throwable failure) {
        boolean isWrapper = failure instanceof UncheckedIOException
                || failure instanceof CompletionException
                || failure instanceof ExecutionException;
        Throwable cause = failure.getCause();
        if (isWrapper && cause != null && cause.toString().equals(failure.getMessage())) {
            return describeFailure(cause);
        }
        return switch (failure) {
            case NoSuchFileException exception -> exception.getFile() + ": no such file or directory";
            case AccessDeniedException exception -> exception.getFile() + ": permission denied";
            case FileAlreadyExistsException exception -> exception.getFile() + ": already exists";
            default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    }
}
