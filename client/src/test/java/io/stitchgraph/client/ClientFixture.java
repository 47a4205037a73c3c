package io.stitchgraph.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Creates stub servers and clients, and closes them after each test. */
@Timeout(60)
abstract class ClientFixture {
    private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

    <T extends AutoCloseable> T register(T resource) {
        resources.push(resource);
        return resource;
    }

    StubServer startServer(HttpHandler handler) throws IOException {
        return register(new StubServer(handler));
    }

    static ClientOptions createOptions(StubServer... servers) {
        return new ClientOptions(Arrays.stream(servers).map(StubServer::getUrl).toList())
                .setIoThreadCount(1)
                .setTimeout(Duration.ofSeconds(20));
    }

    StitchgraphClient createClient(ClientOptions options) {
        return register(new StitchgraphClient(options));
    }

    StitchgraphClient createClient(StubServer... servers) {
        return createClient(createOptions(servers));
    }

    static StitchgraphException assertFails(ErrorCode expectedCode, ThrowingCallable call) {
        StitchgraphException error = catchThrowableOfType(StitchgraphException.class, call);
        assertThat(error).isNotNull();
        assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
        return error;
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }
}
