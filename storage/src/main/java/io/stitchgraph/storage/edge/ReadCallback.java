package io.stitchgraph.storage.edge;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A callback for any read of an {@link EdgeStore} that its caller can give up. The store then skips the steps that have not
 * started, and passes null.
 *
 * @param isAbandoned is called on workers
 */
public record ReadCallback<T>(BooleanSupplier isAbandoned, Consumer<@Nullable T> onResult)
        implements Consumer<@Nullable T> {
    static boolean isAbandoned(Consumer<?> callback) {
        return callback instanceof ReadCallback<?> read && read.isAbandoned.getAsBoolean();
    }

    @Override
    public void accept(@Nullable T result) {
        onResult.accept(result);
    }
}
