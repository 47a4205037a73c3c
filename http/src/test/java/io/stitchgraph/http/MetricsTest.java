package io.stitchgraph.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.platform.Release;
import io.stitchgraph.platform.TimedStep;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MetricsTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @Test
    void reportsLatenciesRefusalsAndStatus() throws IOException {
        RawClient client = server.connect();
        client.post("/v1/bans", "{'nodes':['secret:1'],'banned':true}");
        client.get("/v1/component?node=secret:1");
        client.get("/v1/component?node=secret:2");
        client.get("/v1/component");
        client.get("/missing");
        server.service.stepDurations.getHistogram(TimedStep.SYNC).addDuration(3_000_000);

        RawClient.Response response = client.get("/metrics");

        assertThat(response.headers().get("content-type")).startsWith("text/plain; version=0.0.4");
        assertThat(response.body())
                .contains("jvm_memory_used_bytes{", "disk_free_bytes{")
                .doesNotContain("secret");
        assertThat(response.body().replace('"', '\'').lines())
                .contains(
                        "stitchgraph_request_duration_seconds_count{call='component'} 2",
                        "stitchgraph_request_duration_seconds_bucket{call='bans',le='+Inf'} 1",
                        "stitchgraph_request_errors_total{call='component',code='INVALID_ARGUMENT'} 1.0",
                        "stitchgraph_request_errors_total{call='unknown',code='NOT_FOUND'} 1.0",
                        "stitchgraph_request_errors_total{call='edges',code='UNAVAILABLE'} 0.0",
                        "stitchgraph_step_duration_seconds_bucket{step='sync',le='0.002'} 0",
                        "stitchgraph_step_duration_seconds_bucket{step='sync',le='0.005'} 1",
                        "stitchgraph_step_duration_seconds_count{step='sync'} 1",
                        "stitchgraph_step_duration_seconds_sum{step='sync'} 0.003",
                        "stitchgraph_replica_version_lag{group='1'} 1.0",
                        "stitchgraph_release{release='" + Release.NAME + "'} 1.0",
                        "stitchgraph_servers{state='up'} 3.0",
                        "stitchgraph_servers{state='down'} 0.0",
                        "stitchgraph_groups_without_leader 1.0",
                        "stitchgraph_elections_total 4.0",
                        "stitchgraph_root_backlog_bytes 512.0",
                        "stitchgraph_http_connections 1.0",
                        "stitchgraph_http_in_flight_bytes 0.0");
    }
}
