package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Creating a {@link Connector} opens no connection and looks up no name. */
class ClientOptionsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "http://db.test:7400",
                "HTTP://192.0.2.1",
                "http://[2001:db8::1]",
                "http://127.0.0.1.test",
                "http://localhost.test"
            })
    void refusesClearTextTokenUnlessAllowed(String url) {
        var options = new ClientOptions(List.of(URI.create("http://127.0.0.1"), URI.create(url)));
        assertThatNoException().isThrownBy(() -> new Connector(options));
        options.setToken("secret");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Connector(options))
                .withMessageContainingAll("clear text", "setAllowClearTextToken")
                .withMessageNotContaining("secret");
        assertThatNoException().isThrownBy(() -> new Connector(options.setAllowClearTextToken(true)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"https://db.test", "http://127.0.0.2:7400", "http://[::1]:7400", "http://LOCALHOST"})
    void sendsTokenOverTlsOrLoopback(String url) {
        assertThat(new Connector(new ClientOptions(List.of(URI.create(url))).setToken("secret")).getAuthorization())
                .isEqualTo("Bearer secret");
    }

    @Test
    void refusesClearTextTokenToServerThatStatusNames() {
        var connector = new Connector(new ClientOptions(List.of(URI.create("http://127.0.0.1"))).setToken("secret"));
        assertThat(connector.findRefusal(URI.create("http://127.0.0.1:7401"))).isNull();
        assertThat(connector.findRefusal(URI.create("http://db.test:7400"))).contains("clear text");
    }

    @ParameterizedTest
    @CsvSource({
        "http://graph_db_1:7400/,http://graph_db_1:7400",
        "https://graph_db_1.test/a,https://graph_db_1.test:443/a",
        "http://[::1],http://[::1]:80"
    })
    void normalizesUrl(URI url, String expected) {
        assertThat(ClientOptions.normalizeUrl(url)).hasToString(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "http://graph_db:port",
                "http://graph_db:70000",
                "http://user:secret@graph_db",
                "graph:7400",
                "http:///a"
            })
    void refusesMalformedUrl(URI url) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> ClientOptions.normalizeUrl(url))
                .withMessageNotContaining("secret");
    }
}
