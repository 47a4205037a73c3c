package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.ChangeEvent;
import io.stitchgraph.client.ChangePage;
import io.stitchgraph.client.Edge;
import io.stitchgraph.example.RecheckService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The change feed through the client, the commands and the example, against a real process. */
class ChangeFeedIT extends RestoreTestBase {
    @Test
    void commandResumesFromItsCursorFileAfterRestart() throws Exception {
        String cursorFile = directory.resolve("cursor").toString();
        String previousId = client.writeEdges(List.of(new Edge("account:1", "card:1")), List.of("card:1"))
                .components()
                .getFirst()
                .componentId();
        long banVersion = client.writeBans(List.of("account:2"), true);
        assertThat(runSuccessfully(cluster, "changes", "--after-version=0", "--cursor-file", cursorFile)
                        .output())
                .isEqualTo("ban\t" + banVersion + "\taccount:2\ttrue\n");
        long version = client.writeEdges(List.of(new Edge("account:2", "card:1")));
        cluster.stop();
        cluster.startServer(0);
        client.readVersion();

        assertThat(runSuccessfully(cluster, "changes", "--after-version=0", "--cursor-file", cursorFile, "--json")
                        .output())
                .isEqualTo(
                        "{\"kind\":\"flagged\",\"version\":%d,\"previousComponentId\":\"%s\",\"previousSize\":2,\"componentId\":\"%s\"}\n"
                                .formatted(version, previousId, previousId));
        assertThat(runSuccessfully(cluster, "changes", "--cursor-file", cursorFile)
                        .output())
                .isEmpty();
        assertThat(runSuccessfully(cluster, "members", "--component-id", previousId, "--version=" + (version - 1))
                        .output()
                        .lines())
                .containsExactlyInAnyOrder("account:1", "card:1");
        assertThat(runCommand(cluster, "members").exitCode()).isEqualTo(2);
    }

    @Test
    void clientWaitsLongerThanItsTimeout() throws Exception {
        CompletableFuture<ChangePage> page = client.async()
                .withTimeout(Duration.ofSeconds(1))
                .readChanges(client.readVersion(), 10, Duration.ofSeconds(30));
        Thread.sleep(1500);
        long version = client.writeBans(List.of("account:1"), true);

        assertThat(page.get().events()).containsExactly(new ChangeEvent.Ban(version, "account:1", true));
    }

    @Test
    void exampleRevokesTheAccountsNearNewBans() throws Exception {
        Set<String> approved = new HashSet<>(Set.of("user:merged", "user:near", "user:far", "user:loaded"));
        client.writeEdges(List.of(
                new Edge("user:merged", "card:1"),
                new Edge("user:loaded", "card:4"),
                new Edge("user:near", "card:2"),
                new Edge("user:second", "card:2"),
                new Edge("user:near", "card:3"),
                new Edge("user:far", "card:3")));
        client.writeBans(List.of("user:first"), true);
        List<String> revoked = new ArrayList<>();
        var service = new RecheckService(
                client, approved, path -> revoked.add(path.nodes().getFirst()));
        String cursor = service.recheckAllAccounts();

        client.writeEdges(List.of(new Edge("user:first", "card:1")));
        cursor = service.processNextPage(cursor, Duration.ZERO);
        assertThat(revoked).containsExactly("user:merged");
        client.writeBans(List.of("user:second"), true);
        cursor = service.processNextPage(cursor, Duration.ZERO);
        assertThat(revoked).containsExactly("user:merged", "user:near");
        runSuccessfully(cluster, "import", "--bulk", writeFile(List.of("user:first,card:4")));
        service.processNextPage(cursor, Duration.ZERO);
        assertThat(approved).containsExactly("user:far");
    }

    @Test
    void exampleRevokesNewAccountAndAccountBehindFormerHub() throws Exception {
        Set<String> approved = new HashSet<>(Set.of("user:later", "user:0", "user:erased"));
        client.writeBans(List.of("user:banned"), true);
        List<Edge> hubEdges = IntStream.range(0, 30)
                .mapToObj(index -> new Edge("user:" + index, "device:hub"))
                .toList();
        client.writeEdges(hubEdges);
        client.writeEdges(List.of(new Edge("user:banned", "device:hub"), new Edge("user:banned", "card:1")));
        runSuccessfully(cluster, "erase", "user:erased");
        var service = new RecheckService(client, approved, _ -> {});
        String cursor = service.recheckAllAccounts();

        client.writeEdges(List.of(new Edge("user:later", "card:1"), new Edge("user:added", "card:1")));
        service.addApprovedAccount("user:added");
        cursor = service.processNextPage(cursor, Duration.ZERO);
        assertThat(approved).containsExactlyInAnyOrder("user:0", "user:erased");
        runSuccessfully(cluster, "remove", "nodes", "user:1", "--yes");
        service.processNextPage(cursor, Duration.ZERO);
        assertThat(approved).containsExactly("user:erased");
    }
}
