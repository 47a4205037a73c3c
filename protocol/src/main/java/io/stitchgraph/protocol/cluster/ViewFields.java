package io.stitchgraph.protocol.cluster;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Copies the state of a {@link ClusterView}. It uses reflection, so that no field can be left out. Thread-safe. */
final class ViewFields {
    /** The fields that a copy also changes by itself, and that {@link ClusterView#applySnapshot} merges. */
    private static final Set<String> MERGED_NAMES = Set.of("shardLeaders", "rootLeader", "latestVersion");

    /** As one constant, it compiles to plain loads and stores. It takes the target and then the source. */
    private static final MethodHandle COPY_FIELDS = Arrays.stream(ClusterView.class.getDeclaredFields())
            .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == 0
                    && !MERGED_NAMES.contains(field.getName()))
            .map(ViewFields::createCopier)
            .collect(Collectors.collectingAndThen(Collectors.toList(), ViewFields::combineCopiers));

    private ViewFields() {}

    static void copyValues(ClusterView source, ClusterView target) {
        try {
            COPY_FIELDS.invokeExact(target, source);
        } catch (RuntimeException | Error unchecked) {
            throw unchecked;
        } catch (Throwable checked) {
            throw new LinkageError("the copy of a field of ClusterView has thrown a checked exception", checked);
        }
    }

    private static MethodHandle createCopier(Field field) {
        field.setAccessible(true);
        try {
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            return MethodHandles.filterArguments(lookup.unreflectSetter(field), 1, lookup.unreflectGetter(field));
        } catch (IllegalAccessException exception) {
            throw new LinkageError("a field of ClusterView is not accessible", exception);
        }
    }

    /** A balanced tree stays within the compiler's limit on the depth of inlining. */
    private static MethodHandle combineCopiers(List<MethodHandle> copiers) {
        int middle = copiers.size() / 2;
        return middle == 0
                ? copiers.getFirst()
                : MethodHandles.foldArguments(
                        combineCopiers(copiers.subList(0, middle)),
                        combineCopiers(copiers.subList(middle, copiers.size())));
    }
}
