package io.stitchgraph.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import io.stitchgraph.platform.MemoryBudget;
import io.stitchgraph.server.ServerConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;

/**
 * Chooses a server's JVM options from its share of this machine's cores and memory. The server sizes its thread pools
 * from the processor count that these options set. journal/jvm-options.md has the measurements.
 */
public final class ServerJvmOptions {
    private static final String EXTRA_OPTIONS_VARIABLE = "STITCHGRAPH_SERVER_JAVA_OPTS";
    private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");
    private static final Pattern HEAP_OPTION = Pattern.compile(COLLECTOR_OPTION + "|-Xm[sx].*");

    private static final long MIN_SERVER_MEBIBYTES = MemoryBudget.MIN_SERVER_BYTES >> 20;

    /** What a server may allocate during a concurrent cycle that starts late. */
    private static final long HEAP_HEADROOM_MEBIBYTES = 1024;

    /** A larger cluster on one machine is an experiment whose servers seldom fill their heaps, so it may overcommit. */
    private static final int MAX_CHECKED_SERVER_COUNT = 3;

    /** From this many servers on one machine, footprint matters more than pauses. */
    private static final int DENSE_SERVER_COUNT = 16;

    /** A smaller share of a core cannot pay for a concurrent collector or the optimizing compiler. */
    private static final double MIN_OPTIMIZING_CORE_COUNT = 0.25;

    /** Without a warm-up, the optimizing compiler takes a third of a smaller share under load (journal/http-offload.md). */
    private static final double MIN_DENSE_OPTIMIZING_CORE_COUNT = 0.5;

    private static final int MAJOR_CYCLE_SECONDS = 120;

    private ServerJvmOptions() {}

    /** For the launcher script: prints a line "option OPTION" for each option, given the arguments of the server command. */
    public static void main(String[] arguments) {
        try {
            chooseOptions(countServersOnMachine(List.of(arguments)))
                    .forEach(option -> System.out.print("option " + option + "\n"));
        } catch (IllegalArgumentException exception) {
            System.err.println("stitchgraph: " + exception.getMessage());
            System.exit(1);
        }
    }

    /** Returns the options for each of serverCount servers that share this machine. */
    static List<String> chooseOptions(int serverCount) {
        var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        List<String> extraOptions = Pattern.compile("\\s+")
                .splitAsStream(System.getenv().getOrDefault(EXTRA_OPTIONS_VARIABLE, ""))
                .filter(option -> !option.isEmpty())
                .toList();
        return chooseOptions(
                serverCount, system.getAvailableProcessors(), system.getTotalMemorySize() >> 20, extraOptions);
    }

    public static List<String> chooseOptions(
            int serverCount, int machineCoreCount, long machineMebibytes, List<String> extraOptions) {
        double coreCount = (double) machineCoreCount / serverCount;
        long serverMebibytes = machineMebibytes / serverCount;
        boolean hasExplicitHeap = extraOptions.stream().anyMatch(option -> option.startsWith("-Xmx"));
        long requiredMebibytes = MIN_SERVER_MEBIBYTES * Math.min(serverCount, MAX_CHECKED_SERVER_COUNT);
        if (!hasExplicitHeap && machineMebibytes < requiredMebibytes) {
            throw new IllegalArgumentException(
                    ("this machine or container has %d MiB of memory, and serverCount=%d needs at least %d MiB;"
                                    + " add memory, run fewer servers, or set -Xmx in %s to skip this check")
                            .formatted(machineMebibytes, serverCount, requiredMebibytes, EXTRA_OPTIONS_VARIABLE));
        }
        long heapMebibytes = MemoryBudget.createForServer(serverMebibytes << 20).heapBytes() >> 20;
        List<String> options = new ArrayList<>(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow", // Netty's buffers use Unsafe only with this option.
                "-XX:+ExitOnOutOfMemoryError",
                // A write to the memory-mapped statistics file can wait for the disk inside a safepoint.
                "-XX:-UsePerfData",
                "-XX:+UseCompactObjectHeaders",
                "-XX:ActiveProcessorCount=" + Math.max(1, Math.round(coreCount)),
                "-Xmx" + heapMebibytes + "m",
                "-Dio.netty.leakDetection.level=disabled"));
        if (serverCount < DENSE_SERVER_COUNT && coreCount >= MIN_OPTIMIZING_CORE_COUNT) {
            // Growing the heap stalls the allocating thread, so the collector aims to stay within the initial size.
            // Each cycle stalls the event loops for milliseconds, so that size is large (journal/saturation.md).
            long initialMebibytes = Math.min(
                    Math.max(1024, (long) (coreCount * 768)),
                    Math.max(heapMebibytes / 2, heapMebibytes - HEAP_HEADROOM_MEBIBYTES));
            options.addAll(List.of(
                    "-XX:+UseZGC",
                    "-XX:SoftMaxHeapSize=" + initialMebibytes + "m",
                    "-XX:+AlwaysPreTouch",
                    // Less inlining halves the compiler's work. journal/jit-warm-up.md also has the next two choices.
                    "-XX:FreqInlineSize=100",
                    "-XX:InlineSmallCode=1000"));
            if (extraOptions.stream().anyMatch(HEAP_OPTION.asMatchPredicate())) {
                options.add("-Xms" + initialMebibytes + "m");
            } else {
                options.addAll(List.of(
                        "-Xms128m", "-XX:-ZUncommit", "-Dstitchgraph.residentHeapMebibytes=" + initialMebibytes));
                // A resident heap gains nothing from early cycles. The periodic one releases unreachable native memory.
                options.addAll(List.of("-XX:-ZProactive", "-XX:ZCollectionIntervalMajor=" + MAJOR_CYCLE_SECONDS));
            }
            if (coreCount >= 1) {
                // On fewer than 2 cores, the optimizing compiler would not finish in the longer time either.
                options.add("-Dstitchgraph.warmUpMillis=" + (coreCount >= 2 ? 6000 : 3000));
            }
            if (coreCount >= 2 && coreCount < 4) {
                options.add("-XX:CICompilerCount=3"); // Two optimizing threads, which is the default from 4 cores.
            }
        } else {
            options.addAll(List.of("-XX:+UseSerialGC", "-Xms32m", "-Xmn16m"));
            if (coreCount < MIN_DENSE_OPTIMIZING_CORE_COUNT) {
                options.add("-XX:TieredStopAtLevel=1"); // Halves the CPU time of a start, and lowers peak throughput.
            }
        }
        if (extraOptions.stream().anyMatch(COLLECTOR_OPTION.asMatchPredicate())) {
            options.removeIf(COLLECTOR_OPTION.asMatchPredicate());
        }
        if (hasExplicitHeap) {
            // The default sizes could exceed the new maximum, which the JVM rejects.
            options.removeIf(option -> option.startsWith("-Xms") || option.startsWith("-XX:SoftMaxHeapSize"));
        }
        options.addAll(extraOptions);
        return options;
    }

    private static int countServersOnMachine(List<String> arguments) {
        try {
            var command = new ServerCommand();
            new CommandLine(command).parseArgs(arguments.toArray(String[]::new));
            return ServerConfig.read(command.configFile).countServersOnMachine();
        } catch (IOException | RuntimeException exception) {
            return 1; // The server command reports the problem.
        }
    }
}
