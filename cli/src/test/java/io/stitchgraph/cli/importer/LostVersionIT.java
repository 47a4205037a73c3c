package io.stitchgraph.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.client.Edge;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Versions that have acknowledged an import's writes become unreadable while it runs. */
class LostVersionIT extends RestoreTestBase {
    private static final List<String> EDGE_ROWS = List.of("a:1,b:1", "a:2,b:2", "a:3,b:3", "a:4,b:4");

    private final AtomicInteger writeCount = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({"false, edges", "true, edges", "true, /restore/begin"})
    void failsAfterRestoreOfDisk(boolean isExport, String firstLostCall) throws Exception {
        List<String> lines = isExport
                ? new SourceHistory("a1", new Random(1)).createExport(40, SourceHistory.ALL_SHARDS, true)
                : EDGE_ROWS;

        var result = runIntercepted(
                Failable.asPredicate(path -> {
                    int writeNumber = path.endsWith("/edges") ? writeCount.incrementAndGet() : 0;
                    if (path.endsWith(firstLostCall) && Files.notExists(getCopy())) {
                        copyDisk();
                    } else if (writeNumber == 4) {
                        restoreDisk();
                    }
                    return true;
                }),
                "--batch-size=1",
                "--concurrency=1",
                "--timeout-seconds=250",
                writeFile(lines));

        assertThat(result.exitCode()).as(result.error()).isOne();
        assertThat(result.error()).contains("the cluster has lost version");
        assertThat(isRestoring()).isEqualTo(isExport);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/restore/begin", "read-bans", "/bans"})
    void storesNoEdgeAfterLossOfItsRestoreOrBan(String firstLostCall) throws Exception {
        String file = firstLostCall.equals("/bans")
                ? writeFile(List.of("{\"node\":\"a:1\",\"banned\":true}", "{\"source\":\"a:1\",\"target\":\"b:1\"}"))
                : writeExport();

        var result = runAcrossRestoreOfDisk(firstLostCall, "/edges", file);

        client.endRestore();
        assertThat(readEdges()).isEmpty();
        assertThat(result.error()).contains("the cluster has lost version");
    }

    @Test
    void labelsNoLoadAfterLossOfItsBan() throws Exception {
        var result = runIntercepted(
                Failable.asPredicate(path -> {
                    if (path.endsWith("/bans") && Files.notExists(getCopy())) {
                        copyDisk();
                    } else if (path.endsWith("/finish-part") && writeCount.incrementAndGet() == 2) {
                        restoreDisk();
                    }
                    return true;
                }),
                "--bulk",
                "--timeout-seconds=250",
                writeFile(List.of("{\"node\":\"a:1\",\"banned\":true}", "{\"source\":\"a:1\",\"target\":\"b:1\"}")));

        assertThat(result.error()).contains("the cluster has lost version");
        assertThat(readEdges()).isEmpty();
    }

    @Test
    void acceptsRequiredVersionThatEndsOfTwoRestoresHaveSkipped() {
        beginRestore();
        long version = client.readVersion();
        client.endRestore();
        beginRestore();
        client.endRestore();
        var edge = new Edge("a:1", "b:1");

        client.withRequiredVersion(() -> version).writeEdges(List.of(edge));

        assertThat(readEdges()).containsExactly(edge);
    }

    @ParameterizedTest
    @CsvSource({"/bans, finish-files, false", "/edges, finish-files, false", "/restore/begin, /v1/loads, true"})
    void keepsRestoreOpenAfterLossBeforeCall(String firstLostCall, String nextCall, boolean isBulk) throws Exception {
        String file =
                isBulk ? writeFile(new SourceHistory("a1", new Random(1)).createExport(40, 0, true)) : writeExport();

        var result = runAcrossRestoreOfDisk(firstLostCall, nextCall, isBulk ? "--bulk" : "--concurrency=1", file);

        assertThat(isRestoring()).isTrue();
        assertThat(result.error()).contains("the cluster has lost version");
    }

    @Test
    void acceptsRequiredVersionThatOnlyEndOfRestoreHasSkipped() {
        beginRestore();
        long version = client.writeBans(List.of("a:1"), true);
        client.endRestore();
        var edge = new Edge("a:1", "b:1");

        client.withRequiredVersion(() -> version).writeEdges(List.of(edge));

        assertThatThrownBy(() ->
                        client.withRequiredVersion(() -> version + 1000).writeEdges(List.of(new Edge("a:2", "b:2"))))
                .hasMessageContaining("was skipped");
        assertThat(readEdges()).containsExactly(edge);
    }

    @Test
    void succeedsAcrossEndOfRestore() throws Exception {
        client.writeEdges(List.of(new Edge("a:0", "b:0")));
        beginRestore();

        var result = runIntercepted(
                path -> {
                    if (path.endsWith("/edges") && writeCount.incrementAndGet() == 3) {
                        client.endRestore();
                    }
                    return true;
                },
                "--batch-size=1",
                "--concurrency=1",
                writeFile(EDGE_ROWS));

        assertThat(result.exitCode()).as(result.error()).isZero();
        assertThat(readEdges()).hasSize(5);
    }

    @Test
    void failsAfterRestoreOfDiskHasLostEndOfUpload() throws Exception {
        var result = runIntercepted(
                Failable.asPredicate(path -> {
                    if (path.endsWith("/finish-part") && Files.notExists(getCopy())) {
                        copyDisk();
                    } else if (path.startsWith("/v1/operations/")
                            && Files.exists(getCopy())
                            && writeCount.getAndIncrement() == 0) {
                        restoreDisk();
                    }
                    return true;
                }),
                "--bulk",
                "--timeout-seconds=250",
                writeFile(EDGE_ROWS));

        assertThat(result.error()).contains("the cluster has lost the upload of part 1");
    }

    private String writeExport() throws IOException {
        return writeFile(new SourceHistory("a1", new Random(1)).createExport(40, SourceHistory.ALL_SHARDS, true));
    }

    /** Copies the disk before the first firstLostCall, and restores it before the first nextCall. */
    private ClusterCommands.Result runAcrossRestoreOfDisk(String firstLostCall, String nextCall, String... arguments)
            throws IOException {
        return runIntercepted(
                Failable.asPredicate(path -> {
                    if (path.endsWith(firstLostCall) && Files.notExists(getCopy())) {
                        copyDisk();
                    } else if (path.endsWith(nextCall) && writeCount.getAndIncrement() == 0) {
                        restoreDisk();
                    }
                    return true;
                }),
                Stream.concat(Stream.of("--timeout-seconds=250"), Stream.of(arguments))
                        .toArray(String[]::new));
    }
}
