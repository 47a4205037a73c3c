package io.stitchgraph.protocol.cluster;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies the state of a {@link ClusterView}. It uses reflection, so that no field can be left out. Thread-safe. */
final class ViewFields {
    /** The fields that a copy also changes by itself, and that {@link ClusterView#applySnapshot} merges. */
    private static final Set<String> MERGED_NAMES = Set.of("shardLeaders", "rootLeader", "latestVersion");

    private static final Field[] FIELDS = Arrays.stream(ClusterView.class.getDeclaredFields())
            .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0
                    && !MERGED_NAMES.contains(field.getName()))
            .toArray(Field[]::new);

    static {
        Field.setAccessible(FIELDS, true);
    }

    private ViewFields() {}

    static @Nullable Object[] readValues(ClusterView view) {
        @Nullable Object[] values = new Object[FIELDS.length];
        try {
            for (int index = 0; index < FIELDS.length; index++) {
                values[index] = FIELDS[index].get(view);
            }
        } catch (IllegalAccessException exception) {
            throw new LinkageError("a field of ClusterView is not accessible", exception);
        }
        return values;
    }

    static void writeValues(ClusterView view, @Nullable Object[] values) {
        try {
            for (int index = 0; index < FIELDS.length; index++) {
                FIELDS[index].set(view, values[index]);
            }
        } catch (IllegalAccessException exception) {
            throw new LinkageError("a field of ClusterView is not accessible", exception);
        }
    }
}
