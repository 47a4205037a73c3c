package io.stitchgraph.kafka;

import static org.apache.kafka.common.config.ConfigDef.Importance.HIGH;
import static org.apache.kafka.common.config.ConfigDef.Importance.LOW;
import static org.apache.kafka.common.config.ConfigDef.Type.BOOLEAN;
import static org.apache.kafka.common.config.ConfigDef.Type.INT;
import static org.apache.kafka.common.config.ConfigDef.Type.LIST;
import static org.apache.kafka.common.config.ConfigDef.Type.PASSWORD;
import static org.apache.kafka.common.config.ConfigDef.Type.STRING;

import io.stitchgraph.client.ClientOptions;
import io.stitchgraph.client.ClusterBinding;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.mapping.KeyColumn;
import io.stitchgraph.mapping.Link;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.types.Password;
import org.jspecify.annotations.Nullable;

/** The connector's properties. Those of the mapping have the names and meanings of the options of import. */
final class SinkConfig extends AbstractConfig {
    private static final String PREFIX = "stitchgraph.";

    static final String URLS = PREFIX + "urls";
    static final String TOKEN = PREFIX + "token";
    static final String CA_FILE = PREFIX + "ca.file";
    static final String CLUSTER_ID = PREFIX + "cluster.id";
    static final String ALLOW_CLEAR_TEXT_TOKEN = PREFIX + "allow.clear.text.token";
    static final String TIMEOUT_MILLIS = PREFIX + "timeout.ms";
    static final String SOURCE_COLUMN = PREFIX + "source.column";
    static final String SOURCE_PREFIX = PREFIX + "source.prefix";
    static final String TARGET_COLUMN = PREFIX + "target.column";
    static final String TARGET_PREFIX = PREFIX + "target.prefix";
    static final String LINKS = PREFIX + "links";
    static final String TYPE = PREFIX + "type";
    static final String TYPE_COLUMN = PREFIX + "type.column";
    static final String SKIP_MISSING = PREFIX + "skip.missing";
    static final String VERBATIM_KEYS = PREFIX + "verbatim.keys";
    static final String PLACEHOLDER_IDS = PREFIX + "placeholder.ids";
    static final String BANS = PREFIX + "bans";
    static final String NODE_COLUMN = PREFIX + "node.column";
    static final String NODE_PREFIX = PREFIX + "node.prefix";
    static final String BANNED_COLUMN = PREFIX + "banned.column";
    static final String REASON_COLUMN = PREFIX + "reason.column";
    static final String REFERENCE_COLUMN = PREFIX + "reference.column";
    static final String PROGRESS_TOPIC = PREFIX + "progress.topic";
    static final String KAFKA_PREFIX = PREFIX + "kafka.";
    static final String BOOTSTRAP_SERVERS = KAFKA_PREFIX + "bootstrap.servers";
    static final String REPLACE_NULL_WITH_DEFAULT = "value.converter.replace.null.with.default";
    static final String ISOLATION_LEVEL = "consumer.override.isolation.level";

    private static final List<String> EDGE_PROPERTIES =
            List.of(SOURCE_COLUMN, SOURCE_PREFIX, TARGET_COLUMN, TARGET_PREFIX, LINKS, TYPE, TYPE_COLUMN);
    private static final List<String> BAN_PROPERTIES =
            List.of(NODE_COLUMN, NODE_PREFIX, BANNED_COLUMN, REASON_COLUMN, REFERENCE_COLUMN);
    private static final Pattern LINK_SEPARATOR = Pattern.compile("\\s*;\\s*");
    private static final Duration FAILOVER_DELAY = Duration.ofSeconds(1);

    static final ConfigDef DEFINITION = new ConfigDef()
            .define(URLS, LIST, ConfigDef.NO_DEFAULT_VALUE, HIGH, "The URLs of some servers of the cluster.")
            .define(TOKEN, PASSWORD, null, HIGH, "The bearer token.")
            .define(CA_FILE, STRING, null, HIGH, "The PEM file of the cluster's CA. Default: the JDK's trust store.")
            .define(CLUSTER_ID, STRING, null, LOW, "The only cluster to write to. Default: that of the URLs.")
            .define(ALLOW_CLEAR_TEXT_TOKEN, BOOLEAN, false, LOW, "Send the token to http URLs outside loopback.")
            .define(TIMEOUT_MILLIS, INT, 30_000, ConfigDef.Range.atLeast(1), LOW, "The timeout of one request.")
            .define(SOURCE_COLUMN, STRING, null, HIGH, "The field of an edge's source. Default: source.")
            .define(SOURCE_PREFIX, STRING, null, HIGH, "The prefix of each source, such as account:")
            .define(TARGET_COLUMN, STRING, null, HIGH, "The field of an edge's target. Default: target.")
            .define(TARGET_PREFIX, STRING, null, HIGH, "The prefix of each target, such as card:")
            .define(LINKS, STRING, null, HIGH, "Instead of one target: FIELD[,PREFIX[,TYPE]], separated by semicolons.")
            .define(TYPE, STRING, null, LOW, "One type for all edges.")
            .define(TYPE_COLUMN, STRING, null, LOW, "The field of the edge type. Default without links: type.")
            .define(SKIP_MISSING, BOOLEAN, false, LOW, "Skip missing values instead of reporting them. Links imply it.")
            .define(VERBATIM_KEYS, BOOLEAN, false, LOW, "Accept keys that look altered, such as 216.0 or [7].")
            .define(PLACEHOLDER_IDS, LIST, KeyValidator.DEFAULT_PLACEHOLDER_IDS, LOW, "The cluster's placeholderIds.")
            .define(BANS, BOOLEAN, false, HIGH, "Read bans and unbans instead of edges.")
            .define(NODE_COLUMN, STRING, null, HIGH, "The field of the node to ban. Default: node.")
            .define(NODE_PREFIX, STRING, null, HIGH, "The prefix of each node to ban.")
            .define(
                    BANNED_COLUMN,
                    STRING,
                    null,
                    HIGH,
                    "The field of the ban state, or empty if every record bans. Default: banned.")
            .define(REASON_COLUMN, STRING, null, LOW, "The field of the reason, or empty for none. Default: reason.")
            .define(
                    REFERENCE_COLUMN,
                    STRING,
                    null,
                    LOW,
                    "The field of the reference, or empty for none. Default: reference.")
            .define(PROGRESS_TOPIC, STRING, "stitchgraph-ban-progress", LOW, "The topic that records the applied bans.")
            .define(BOOTSTRAP_SERVERS, STRING, null, HIGH, "For bans: the brokers of the worker's Kafka cluster.");

    SinkConfig(Map<String, String> properties) {
        super(DEFINITION, properties, false);
    }

    String getString(String name, String defaultValue) {
        return Objects.requireNonNullElse(getString(name), defaultValue);
    }

    List<Link> getLinks() {
        return LINK_SEPARATOR
                .splitAsStream(getString(LINKS, ""))
                .filter(text -> !text.isEmpty())
                .map(Link::parse)
                .toList();
    }

    String getConnectorName() {
        return String.valueOf(originals().get("name"));
    }

    /**
     * Returns false only if the connector's properties make its converter keep a null in a field with a default. The worker
     * ignores them without the connector's own value.converter, and does not show a task its own.
     */
    boolean mayReplaceNull() {
        return originals().get("value.converter") == null
                || !(hasValue(REPLACE_NULL_WITH_DEFAULT, "false")
                        || hasValue("value.converter.ignore.default.for.nullables", "true"));
    }

    private boolean hasValue(String name, String value) {
        return String.valueOf(originals().get(name)).trim().equalsIgnoreCase(value);
    }

    ClusterBinding createClusterBinding() {
        String clusterId = getString(CLUSTER_ID);
        return clusterId == null ? new ClusterBinding() : new ClusterBinding(clusterId);
    }

    ClientOptions createClientOptions() {
        Password token = getPassword(TOKEN);
        String caFile = getString(CA_FILE);
        return new ClientOptions(getList(URLS).stream().map(URI::create).toList())
                .setToken(token == null ? null : token.value())
                .setAllowClearTextToken(getBoolean(ALLOW_CLEAR_TEXT_TOKEN))
                .setCaFile(caFile == null ? null : Path.of(caFile))
                .setFailoverDelay(FAILOVER_DELAY)
                .setTimeout(Duration.ofMillis(getInt(TIMEOUT_MILLIS)));
    }

    /** Returns an error message for each property that is invalid or contradicts another. */
    Map<String, String> findErrors() {
        Map<String, String> errors = new LinkedHashMap<>();
        try {
            // The constructor reads the CA file, and opens no connection.
            new StitchgraphClient(createClientOptions()).close();
        } catch (IllegalArgumentException e) {
            errors.put(URLS, "the connection properties are invalid: " + e.getMessage());
        }
        for (String name : originals().keySet()) {
            if (name.startsWith(PREFIX)
                    && !name.startsWith(KAFKA_PREFIX)
                    && !DEFINITION.names().contains(name)) {
                // Connect shows errors only for defined properties.
                errors.put(URLS, "the property " + name + " is unknown");
            }
        }
        if ("".equals(getString(CLUSTER_ID))) {
            errors.put(CLUSTER_ID, CLUSTER_ID + " must not be empty; omit it to use the cluster of " + URLS);
        }
        if (hasValue("errors.tolerance", "all")
                && String.valueOf(originals().getOrDefault("errors.deadletterqueue.topic.name", ""))
                        .isBlank()
                && !hasValue("errors.log.enable", "true")) {
            errors.put(
                    URLS,
                    "errors.tolerance=all needs errors.deadletterqueue.topic.name or errors.log.enable=true, or the worker"
                            + " drops a record that it cannot convert without a trace");
        }
        boolean isBanList = getBoolean(BANS);
        for (String name : isBanList ? EDGE_PROPERTIES : BAN_PROPERTIES) {
            if (getString(name) != null) {
                errors.put(name, name + " needs " + BANS + "=" + !isBanList);
            }
        }
        if (isBanList && getString(BOOTSTRAP_SERVERS, "").isEmpty()) {
            errors.put(BOOTSTRAP_SERVERS, BANS + "=true needs " + BOOTSTRAP_SERVERS + ", for " + PROGRESS_TOPIC);
        }
        if (getString(TYPE) != null && getString(TYPE_COLUMN) != null) {
            errors.put(TYPE, TYPE + " and " + TYPE_COLUMN + " exclude each other");
        }
        if (!getLinks().isEmpty()
                && (getString(SOURCE_COLUMN) == null
                        || getString(TARGET_COLUMN) != null
                        || getString(TARGET_PREFIX) != null)) {
            errors.put(
                    LINKS,
                    LINKS + " needs " + SOURCE_COLUMN + ", and replaces " + TARGET_COLUMN + " and " + TARGET_PREFIX);
        }
        for (String name : List.of(SOURCE_PREFIX, TARGET_PREFIX, NODE_PREFIX)) {
            checkPrefix(name, getString(name), errors);
        }
        checkType(TYPE, getString(TYPE), errors);
        for (Link link : getLinks()) {
            checkPrefix(LINKS, link.prefix(), errors);
            checkType(LINKS, link.type(), errors);
            if (link.type() != null && link.type().contains(",")) {
                errors.put(LINKS, LINKS + " must separate its links with semicolons");
            }
        }
        return errors;
    }

    private static void checkPrefix(String name, @Nullable String prefix, Map<String, String> errors) {
        String error = prefix == null ? null : KeyColumn.findPrefixError(prefix);
        if (error != null) {
            errors.put(name, name + ": " + error);
        }
    }

    private static void checkType(String name, @Nullable String type, Map<String, String> errors) {
        String error = type == null ? null : KeyValidator.findTypeError(type);
        if (error != null) {
            errors.put(name, name + ": the type " + error);
        }
    }
}
