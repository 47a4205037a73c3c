package io.stitchgraph.kafka;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.sink.SinkConnector;

/** Writes the records of Kafka topics to a Stitchgraph cluster, as edges or as ban changes. See docs/kafka.md. */
public final class StitchgraphSinkConnector extends SinkConnector {
    static final String VERSION = Objects.requireNonNullElse(
            StitchgraphSinkConnector.class.getPackage().getImplementationVersion(), "unknown");

    private Map<String, String> properties = Map.of();

    @Override
    public String version() {
        return VERSION;
    }

    @Override
    public ConfigDef config() {
        return SinkConfig.DEFINITION;
    }

    @Override
    public Config validate(Map<String, String> candidateProperties) {
        Config result = super.validate(candidateProperties);
        if (result.configValues().stream()
                .allMatch(value -> value.errorMessages().isEmpty())) {
            Map<String, String> errorsByName = new SinkConfig(candidateProperties).findErrors();
            for (ConfigValue value : result.configValues()) {
                String error = errorsByName.get(value.name());
                if (error != null) {
                    value.addErrorMessage(error);
                }
            }
        }
        return result;
    }

    @Override
    public void start(Map<String, String> newProperties) {
        properties = newProperties;
    }

    @Override
    public Class<? extends Task> taskClass() {
        return StitchgraphSinkTask.class;
    }

    @Override
    public List<Map<String, String>> taskConfigs(int maxTaskCount) {
        return Collections.nCopies(maxTaskCount, properties);
    }

    @Override
    public void stop() {}
}
