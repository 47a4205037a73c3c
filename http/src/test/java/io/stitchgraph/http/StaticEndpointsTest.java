package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StaticEndpointsTest {
    @AutoClose
    private static final TestServer SERVER = TestServer.startWithTokens(null);

    @ParameterizedTest
    @CsvSource({"?node=a&other=1,text/html", "cluster.html,text/html", "d3.js,text/javascript", "style.css,text/css"})
    void servesConsoleFilesWithoutATokenUnderAStrictPolicy(String fileName, String expectedType) throws IOException {
        RawClient client = SERVER.connect();
        for (int repetition = 0; repetition < 2; repetition++) {
            RawClient.Response response = client.get("/console/" + fileName);
            assertThat(response.body()).isNotEmpty();
            assertThat(response.headers().get("content-type")).startsWith(expectedType);
            assertThat(response.headers().get("content-security-policy"))
                    .contains("default-src 'none'", "frame-ancestors 'none'")
                    .doesNotContain("unsafe");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing.js", "../HttpServer.class", "../console/api.js", "%2e%2e/openapi.yaml", "/api.js"})
    void servesNoOtherResource(String fileName) throws IOException {
        SERVER.connect().get("/console/" + fileName).assertError(404, "NOT_FOUND");
    }

    @ParameterizedTest
    @CsvSource({"/,console/", "/console?node=a%3Ab,console/?node=a%3Ab"})
    void redirectsToTheConsole(String target, String expectedLocation) throws IOException {
        assertThat(SERVER.connect().get(target).headers()).containsEntry("location", expectedLocation);
    }
}
