package io.stitchgraph.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.Edge;
import io.stitchgraph.core.VersionedEdge;
import io.stitchgraph.protocol.api.ErrorCode;
import io.stitchgraph.protocol.api.GraphPath;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.ReadStamp;
import io.stitchgraph.protocol.api.SearchLimits;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests and responses of searches, whose outcomes the fake service dictates. */
class SearchCallsTest {
    private static final String WRITE = "{'edges':[{'source':'a','target':'b'}],'check':['a'],'nearestBan':%s}";

    @AutoClose
    private final TestServer server = new TestServer();

    private RawClient client;

    @BeforeEach
    void connect() throws IOException {
        client = server.connect();
    }

    @Test
    void appliesDefaultsOfEachCall() throws IOException {
        client.post("/v1/paths?version=0", "{'nodes':['a']}")
                .assertJson("{'found':false,'hops':null,'nodes':[],'edges':[],'skippedHubCount':0,'version':0}");
        assertThat(((PathQuery) server.service.searchQuery).limits())
                .isEqualTo(new SearchLimits(4, SearchLimits.NO_MAX_DEGREE, List.of(), 100_000));

        client.post("/v1/edges", WRITE.formatted("{'maxDegree':30}"));
        assertThat(server.service.searchQuery)
                .isEqualTo(new NearestBanQuery(new SearchLimits(4, 30, List.of(), 10_000), ReadMode.FRESH));
    }

    @Test
    void omitsVersionOfOwnEdge() throws IOException {
        var edge = new Edge("b".getBytes(UTF_8), "a".getBytes(UTF_8), "link".getBytes(UTF_8));
        var path = new GraphPath(
                List.of(edge.target(), edge.source()), List.of(new VersionedEdge(edge, GraphPath.NO_VERSION)), 2);
        server.service.searchOutcome = new NearestBan.Answer(path, new ReadStamp(7, 0));

        assertThat(postSearch())
                .isEqualTo(
                        "{'found':true,'hops':1,'nodes':['a','b'],'edges':[{'source':'b','target':'a','type':'link'}],"
                                + "'skippedHubCount':2,'edgeVersion':7,'lagMillis':0}");
    }

    @Test
    void reportsFailureOfPathAsStatusAndOfCheckAsField() throws IOException {
        server.service.searchOutcome = new NearestBan.Failure(ErrorCode.LIMIT_EXCEEDED, "too many");

        client.post("/v1/paths", "{'nodes':['a']}").assertError(422, "LIMIT_EXCEEDED");
        assertThat(postSearch()).isEqualTo("{'error':{'code':'LIMIT_EXCEEDED','message':'too many'}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {} | nodes is required
            {'nodes':[]} | nodes must have 1 to 100 items
            {'nodes':['a'],'maxHops':65} | maxHops must be an integer from 0 to 64
            {'nodes':['a'],'maxHops':'4'} | maxHops must be an integer from 0 to 64
            {'nodes':['a'],'maxHops':1,'maxHops':1} | maxHops is given twice
            {'nodes':['a'],'maxDegree':-1} | maxDegree must be an integer from 0
            {'nodes':['a'],'maxVisited':1000001} | maxVisited must be an integer from 1 to 1000000
            {'nodes':['a'],'edgeTypes':[]} | edgeTypes must have 1 to 100 items
            {'nodes':['a'],'target':'device:null'} | target has the placeholder
            {'nodes':['a'],'maxLagMillis':5} | maxLagMillis is not a known field
            """)
    void refusesInvalidPathQuery(String body, String expectedMessage) throws IOException {
        assertThat(client.post("/v1/paths", body).assertError(400, "INVALID_ARGUMENT"))
                .startsWith(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {} | nearestBan.maxDegree is required
            {'maxDegree':1,'maxHops':7} | nearestBan.maxHops must be an integer from 0 to 6
            {'maxDegree':1,'maxLagMillis':0} | nearestBan.maxLagMillis must be an integer from 1 to 60000
            {'maxDegree':1,'target':'a'} | nearestBan.target is not a known field
            """)
    void refusesInvalidSearchBeforeItWrites(String query, String expectedMessage) throws IOException {
        assertThat(client.post("/v1/edges", WRITE.formatted(query)).assertError(400, "INVALID_ARGUMENT"))
                .startsWith(expectedMessage);
        assertThat(server.service.edges).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 17})
    void refusesCheckWithoutKeysOrWithTooMany(int keyCount) throws IOException {
        String body = WRITE.formatted("{'maxDegree':1}")
                .replace("['a']", Collections.nCopies(keyCount, "'a'").toString());

        assertThat(client.post("/v1/edges", body).assertError(400, "INVALID_ARGUMENT"))
                .startsWith("check must have 1 to 16 items");
    }

    private String postSearch() throws IOException {
        return client.post("/v1/edges", WRITE.formatted("{'maxDegree':30}"))
                .parseJson()
                .at("/components/0/nearestBan")
                .toString()
                .replace('"', '\'');
    }
}
