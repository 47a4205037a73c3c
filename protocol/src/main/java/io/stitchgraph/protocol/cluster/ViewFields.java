package io.stitchgraph.protocol.cluster;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Set;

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

    static void copyValues(ClusterView source, ClusterView target) {
        try {
            for (Field field : FIELDS) {
                field.set(target, field.get(source));
            }
        } catch (IllegalAccessException exception) {
            throw new LinkageError("a field of ClusterView is not accessible", exception);
        }
    }
}
