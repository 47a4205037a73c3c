package io.stitchgraph.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** An import learns whether its token suffices before it changes anything. */
class RestoreRoleIT extends RestoreTestBase {
    @Test
    void beginsNoRestoreOfBlocksWithoutAdminRole() throws Exception {
        String hash = "2c26b46b68ffc68ff99b453c1d304134";
        String export = writeFile(List.of(
                "{\"block\":\"%s\",\"secret\":\"%s\",\"version\":9}".formatted(hash, hash),
                "{\"end\":true,\"version\":9,\"edgeCount\":0,\"blockCount\":1,\"clusterId\":\"a1\",\"shardCount\":1}"));

        try (var proxy = new InterceptingProxy(
                cluster.getUrls().getFirst(),
                path -> !path.startsWith("/v1/admin/") && !path.equals("/v1/restore/add-blocks"),
                403,
                "PERMISSION_DENIED")) {
            assertThat(ClusterCommands.runCommand(proxy.getUrl(), "import", "--no-discovery", export)
                            .error())
                    .contains("need the admin token; nothing was imported");
        }

        assertThat(isRestoring()).isFalse();
        assertThat(runImport(export).exitCode()).isZero();
    }
}
