package io.stitchgraph.protocol.gateway.call;

import io.stitchgraph.protocol.api.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** A call that carries items of several requests. An item is an owner and an index that the owner chose. */
public abstract class ItemBatch<T extends ItemBatch.Owner> implements Call {
    /** The part of a request that waits for items. */
    public interface Owner {
        Request<?> getRequest();
    }

    public final List<T> owners;
    public final IntArrayList indexes;

    protected ItemBatch() {
        this(10);
    }

    protected ItemBatch(int expectedCount) {
        owners = new ArrayList<>(expectedCount);
        indexes = new IntArrayList(expectedCount);
    }

    public final void addItem(T owner, int index) {
        owners.add(owner);
        indexes.add(index);
    }

    @Override
    public final boolean isAbandoned() {
        return owners.stream().allMatch(owner -> owner.getRequest().isDone());
    }

    @Override
    public void handleFailure(ErrorCode code, String message) {
        owners.forEach(owner -> owner.getRequest().fail(code, message));
    }
}
