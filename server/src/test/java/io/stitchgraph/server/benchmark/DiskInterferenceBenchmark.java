package io.stitchgraph.server.benchmark;

import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.server.platform.FileDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/** Measures how writing and deleting large files delays the syncs of a log. Argument: a parent directory. */
public final class DiskInterferenceBenchmark {
    private static final int MEBIBYTE = 1 << 20;

    private DiskInterferenceBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path path = Files.createTempDirectory(Path.of(arguments[0]), "interference-");
        Directory root = FileDirectory.open(path);
        try {
            measureTask(root, "idle", () -> pauseFor(Duration.ofSeconds(1)));
            for (int syncMebibytes : new int[] {1, 2, 8, 512}) {
                measureTask(
                        root, "append 512 MiB, syncMebibytes=" + syncMebibytes, () -> appendData(root, syncMebibytes));
            }
            measureTask(root, "delete 2 GiB", () -> {
                root.deleteEntry("large");
                root.sync();
                pauseFor(Duration.ofSeconds(2));
            });
        } finally {
            FileDirectory.open(path.getParent()).deleteEntry(path.getFileName().toString());
        }
    }

    private static void appendData(Directory root, int syncMebibytes) {
        var bytes = new byte[MEBIBYTE];
        new SplittableRandom(1).nextBytes(bytes);
        try (DiskFile file = root.openFile("large")) {
            for (int count = 1; count <= 512; count++) {
                file.write(file.getSize(), ByteBuffer.wrap(bytes));
                if (count % syncMebibytes == 0) {
                    file.sync();
                }
            }
        }
    }

    private static void measureTask(Directory root, String description, Runnable task) {
        var isDone = new AtomicBoolean();
        CompletableFuture<String> syncs = Meters.sampleLogSyncs(root, isDone::get);
        long startNanos = System.nanoTime();
        task.run();
        long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        isDone.set(true);
        System.out.printf("%s (%d ms): log sync %s%n", description, elapsedMillis, syncs.join());
    }

    private static void pauseFor(Duration duration) {
        LockSupport.parkNanos(duration.toNanos());
    }
}
