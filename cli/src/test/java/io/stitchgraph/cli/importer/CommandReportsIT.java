package io.stitchgraph.cli.importer;

import static io.stitchgraph.cli.importer.ClusterCommands.runCommand;
import static io.stitchgraph.cli.importer.ClusterCommands.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.client.Edge;
import io.stitchgraph.client.ReadMode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The commands print what the cluster has done, and skip no row in silence. */
@Timeout(300)
class CommandReportsIT extends RestoreTestBase {
    @Test
    void undoOfImportBesideAnotherWriterKeepsItsEdges() throws Exception {
        var payment = new Edge("account:7", "card:7");
        var isWritten = new AtomicBoolean();

        var result = runIntercepted(
                path -> {
                    if (path.endsWith("/edges") && !isWritten.getAndSet(true)) {
                        client.writeEdges(List.of(payment));
                    }
                    return true;
                },
                "--no-header",
                "--verbatim-keys",
                "--source-column=1",
                "--source-prefix=account:",
                "--link=2,card:",
                "--link=3,device:,used",
                writeFile(List.of("1,2,3", "4,5,6")));
        String undo =
                result.error().lines().toList().getLast().replaceFirst("^# stitchgraph (.*) --url .*", "$1 --yes");

        assertThat(undo).contains("--no-header");
        assertThat(runSuccessfully(cluster, undo.split(" ")).output()).startsWith("removed 4 edges");
        assertThat(readEdges()).containsExactly(payment);
    }

    @Test
    void removalOfNodesRefusesListWithUnbannedRows() throws Exception {
        client.writeEdges(List.of(new Edge("account:1", "card:1"), new Edge("account:2", "card:1")));
        String file = writeFile(List.of("node,banned", "account:1,true", "account:2,false", "acount:3,false"));

        var refusal = runCommand(cluster, "remove", "nodes", "--file", file, "--yes");

        assertThat(refusal.exitCode()).isOne();
        assertThat(refusal.error()).contains("2 nodes with the ban state false", "--banned-column ''");
        assertThat(readEdges()).hasSize(2);
        var removal = runSuccessfully(cluster, "remove", "nodes", "--file", file, "--banned-column", "", "--yes");
        assertThat(removal.output()).startsWith("removed 2 edges and 2 nodes");
        assertThat(removal.error()).containsOnlyOnce("did not exist").contains("acount:3 did not exist");
        runSuccessfully(
                cluster, "remove", "nodes", "--file", writeFile(List.of("node,status", "card:1,deleted")), "--yes");
    }

    @Test
    void countsAndNamesKeysThatMatchNothing() {
        client.writeEdges(List.of(new Edge("account:7", "email:ann"), new Edge("account:8", "card:8")));

        assertThat(runSuccessfully(cluster, "ban", "account:8", "acount:9").error())
                .containsOnlyOnce("did not exist")
                .contains("acount:9 did not exist");
        var unban = runSuccessfully(cluster, "unban", "acount:8", "card:8", "acount:9");
        assertThat(unban.output()).startsWith("unbanned 1 node ");
        assertThat(unban.error()).contains("acount:8 was not banned", "card:8 was not banned");
        assertThat(runSuccessfully(cluster, "unban", "device:null").output()).startsWith("unbanned 0 nodes");

        var erasure = runSuccessfully(cluster, "erase", "account:7", "email:Ann");
        assertThat(erasure.output()).startsWith("blocked 2 nodes and removed 1, with 1 edge");
        assertThat(erasure.error()).contains("email:Ann did not exist");
        assertThat(runSuccessfully(cluster, "erase", "account:7").output()).startsWith("blocked 1 node and removed 0,");
        assertThat(client.readComponent("email:ann", ReadMode.FRESH).component().exists())
                .isTrue();
    }
}
