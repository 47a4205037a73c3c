package io.stitchgraph.kafka;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkTaskContext;

/**
 * Keeps a task's consumer from delivering the records of aborted transactions, which it does by default. Kafka Connect has no call
 * that reads or sets the isolation level, and a record does not show its transaction, so this sets the fields of the consumer in
 * the task's context. See journal/bugs/kafka-aborted-transactions.md.
 */
final class ConsumerIsolation {
    private static final String CONSUMER_PACKAGE = Consumer.class.getPackageName();

    /** Both the fetch requests and the filter of their responses take the level from this class. */
    private static final String FETCH_CONFIG_CLASS = CONSUMER_PACKAGE + ".internals.FetchConfig";

    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
    private boolean hasSetFetchConfig;

    private ConsumerIsolation() {}

    /**
     * Must precede the consumer's first poll, as the start of a task does.
     *
     * @throws ConnectException if this worker's consumer cannot be changed
     */
    static void requireReadCommitted(SinkTaskContext context) {
        String message = "this worker does not let the sink exclude the records of aborted transactions; add "
                + SinkConfig.ISOLATION_LEVEL + "=read_committed to the connector";
        var isolation = new ConsumerIsolation();
        try {
            isolation.setLevels(context);
        } catch (IllegalAccessException | RuntimeException e) {
            throw new ConnectException(message, e);
        }
        if (!isolation.hasSetFetchConfig) {
            throw new ConnectException(message);
        }
    }

    /** Visits owner, and the objects of the consumer's packages that it leads to. */
    private void setLevels(Object owner) throws IllegalAccessException {
        for (Class<?> type = owner.getClass();
                type.getName().startsWith("org.apache.kafka.");
                type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())) {
                    setLevels(owner, field);
                }
            }
        }
    }

    private void setLevels(Object owner, Field field) throws IllegalAccessException {
        field.setAccessible(true);
        Object value = field.get(owner);
        if (value instanceof IsolationLevel) {
            if (value != IsolationLevel.READ_COMMITTED) {
                field.set(owner, IsolationLevel.READ_COMMITTED);
            }
            hasSetFetchConfig |= owner.getClass().getName().equals(FETCH_CONFIG_CLASS);
        } else if (value != null
                && value.getClass().getName().startsWith(CONSUMER_PACKAGE)
                && visitedObjects.add(value)) {
            setLevels(value);
        }
    }
}
