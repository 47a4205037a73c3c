package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.http.request.Role;
import io.stitchgraph.protocol.api.RestoreStatus;
import io.stitchgraph.protocol.block.BlockList;
import io.stitchgraph.protocol.operation.RetentionState;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Who may change a restore and the record of a standby, and what a salvage withholds. */
class BackupAccessTest {
    private static final String BEGIN = "{'basedOnVersion':9,'exportVersion':18,'clusterId':'a1','force':%s}";
    private static final String FINISH = "{'restoreId':7,'files':[{'version':18,'clusterId':'a1','shardCount':1}]}";

    @AutoClose
    private final TestServer server = TestServer.startWithTokens(null);

    private RawClient client;

    @BeforeEach
    void connectClient() throws IOException {
        setReadTokens("replicate", "analyst");
        server.service.version = 20;
        client = server.connect();
    }

    @Test
    void restoreIntoClusterWithNodesNeedsAdmin() throws IOException {
        assertThat(post("writer", "/v1/restore/begin", BEGIN.formatted(true)).status())
                .isEqualTo(200);
        assertThat(post("writer", "/v1/restore/finish-files", FINISH).status()).isEqualTo(200);

        server.service.refusesUnforcedRestore = true;
        post("writer", "/v1/restore/begin", BEGIN.formatted(false)).assertJson("{'restore':null}");
        post("writer", "/v1/restore/begin", BEGIN.formatted(true)).assertError(403, "PERMISSION_DENIED");
        assertThat(post("admin", "/v1/restore/begin", BEGIN.formatted(true)).body())
                .contains("incomplete");

        server.service.restore = new RestoreStatus(7, "incomplete", List.of(), "a1", /* hadNodes= */ true);
        post("writer", "/v1/restore/begin", BEGIN.formatted(false)).assertError(403, "PERMISSION_DENIED");
        post("writer", "/v1/restore/finish-files", FINISH).assertError(403, "PERMISSION_DENIED");
        assertThat(post("admin", "/v1/restore/finish-files", FINISH).status()).isEqualTo(200);
    }

    @Test
    void onlyOwnerOrAdminChangesRecordOfStandby() throws IOException {
        recordStandby("replicate", 10).assertJson(formatStandby(10, "replicate"));

        recordStandby("analyst", 0).assertError(403, "PERMISSION_DENIED");
        recordStandby("writer", 99).assertError(403, "PERMISSION_DENIED");
        recordStandby("admin", 11).assertJson(formatStandby(11, "replicate"));
        recordStandby("replicate", 12).assertJson(formatStandby(12, "replicate"));

        setReadTokens("rotated");
        recordStandby("rotated", 13).assertJson(formatStandby(13, "rotated"));
        recordStandby("admin", 0).assertJson("{'standbys':[]}");
        assertThat(server.service.operations.retention.standbyVersions()).isEmpty();
    }

    @Test
    void refusesRecordOfAVersionThatTheSourceLacks() throws IOException {
        recordStandby("analyst", 21).assertError(400, "INVALID_ARGUMENT");

        listStandbys().assertJson("{'standbys':[]}");
    }

    @Test
    void forgetsStandbyWhosePromotionTheEarlierReleaseHasRecorded() throws IOException {
        recordStandby("replicate", 10);

        server.service.operations.retention = server.service.operations.retention.withStandby("b2", 0);

        listStandbys().assertJson("{'standbys':[]}");
    }

    @Test
    void keepsStandbyWhoseVersionARetentionHasDroppedBeforeTheStatusShowsIt() throws IOException {
        recordStandby("replicate", 10);
        assertThat(post("admin", "/v1/admin/retention", "{'requestId':'r','oldestVersion':15}")
                        .status())
                .isEqualTo(202);

        server.service.operations.retention = server.service.operations.retention.withStandby("b2", 0);

        assertThat(listStandbys().body()).contains("b2");
    }

    @Test
    void oneTokenCannotFillTheTable() throws IOException {
        for (int index = 0; index < 32; index++) {
            assertThat(post("analyst", "/v1/standbys/record", "{'clusterId':'x" + index + "','version':9}")
                            .status())
                    .isEqualTo(index < 8 ? 200 : 409);
        }

        assertThat(recordStandby("replicate", 10).status()).isEqualTo(200);
        assertThat(server.service.operations.retention.standbyVersions()).hasSize(18);
    }

    @Test
    void standbyAdvancesInFullTable() throws IOException {
        recordStandby("replicate", 10);
        for (int index = 1; index < 32; index++) {
            assertThat(post("admin", "/v1/standbys/record", "{'clusterId':'x" + index + "','version':9}")
                            .status())
                    .isEqualTo(200);
        }

        assertThat(recordStandby("replicate", 11).body()).contains("\"version\":11,\"tokenName\":\"replicate\"");
    }

    @Test
    void adoptsRecordOfEarlierRelease() throws IOException {
        server.service.operations.retention = RetentionState.NONE.withStandby("b2", 5);
        listStandbys().assertJson("{'standbys':[{'clusterId':'b2','version':5}]}");

        recordStandby("replicate", 10).assertJson(formatStandby(10, "replicate"));
    }

    @Test
    void retentionForgetsStandbyOnlyBeyondTheVersionThatItMayHave() throws IOException {
        recordStandby("replicate", 10);

        setOldestVersion(20);
        listStandbys().assertJson(formatStandby(20, "replicate"));

        setOldestVersion(21);
        listStandbys().assertJson("{'standbys':[]}");
    }

    @Test
    void salvageHasTheBlocksAndNotTheirNodes() throws IOException {
        BlockList none = BlockList.EMPTY;
        server.service.operations.blocks =
                none.withChange(30, none.createBlock(List.of("a".getBytes(UTF_8)), new Random(1)));

        List<String> lines = client.get("/v1/export?content=salvage&shard=1", "Authorization: Bearer analyst")
                .body()
                .replace('"', '\'')
                .lines()
                .toList();

        assertThat(lines).hasSize(3).startsWith("{'node':'b','banned':true,'version':2}");
        assertThat(lines.get(1)).startsWith("{'block':").endsWith("'version':30}");
        assertThat(lines.get(2)).contains("'blockCount':1", "'salvage':true");
    }

    private void setOldestVersion(long version) {
        Map<String, Long> entries = server.service.operations.retention.standbyVersions();
        // Deleting an absent entry also drops those before oldestVersion, as the start of a retention does.
        server.service.operations.retention = new RetentionState(version, 0, 0, 0, entries).withStandby("", 0);
    }

    private void setReadTokens(String... names) {
        server.access.setTokenHashes(Map.of(
                Role.ADMIN,
                createEntries("admin"),
                Role.WRITE,
                createEntries("writer"),
                Role.READ,
                createEntries(names)));
    }

    private static List<String> createEntries(String... names) {
        return List.of(names).stream()
                .map(name -> TestServer.hashToken(name) + " " + name)
                .toList();
    }

    private static String formatStandby(long version, String tokenName) {
        return "{'standbys':[{'clusterId':'b2','version':%d,'tokenName':'%s'}]}".formatted(version, tokenName);
    }

    private RawClient.Response listStandbys() throws IOException {
        return client.get("/v1/standbys", "Authorization: Bearer analyst");
    }

    private RawClient.Response recordStandby(String token, long version) throws IOException {
        return post(token, "/v1/standbys/record", "{'clusterId':'b2','version':" + version + "}");
    }

    private RawClient.Response post(String token, String path, String body) throws IOException {
        return client.post(path, body, "Authorization: Bearer " + token);
    }
}
