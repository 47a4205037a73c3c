package io.stitchgraph.http.call;

import io.stitchgraph.http.request.ApiException;
import io.stitchgraph.keys.KeyValidator;
import io.stitchgraph.protocol.api.Components;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ReadMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Lets a read or an unban name a placeholder key only if that node exists, because it was stored before its id became a
 * placeholder. Each method runs on the call's HTTP thread.
 */
public record StoredKeyCheck(GraphService service, KeyValidator validator) {
    private record PlaceholderKey(byte[] key, String refusal) {}

    /**
     * Runs continuation if each placeholder among keys exists in mode or now, and otherwise responds with
     * a 400. Without a placeholder it runs continuation at once. fieldNames maps an index of keys to its field's name.
     */
    public void checkKeys(
            ApiCall call, ReadMode mode, List<byte[]> keys, IntFunction<String> fieldNames, Runnable continuation) {
        List<PlaceholderKey> placeholderKeys = new ArrayList<>();
        for (int index = 0; index < keys.size(); index++) {
            String error = validator.findIdError(keys.get(index));
            if (error != null) {
                placeholderKeys.add(new PlaceholderKey(keys.get(index), fieldNames.apply(index) + " " + error));
            }
        }
        requireNodes(call, placeholderKeys, mode, continuation);
    }

    private void requireNodes(ApiCall call, List<PlaceholderKey> candidates, ReadMode mode, Runnable continuation) {
        if (candidates.isEmpty()) {
            continuation.run();
            return;
        }
        List<byte[]> keys = candidates.stream().map(PlaceholderKey::key).toList();
        call.<Components>callService(
                callback -> service.readComponents(keys, mode, call.getRemainingMillis(), callback), result -> {
                    List<PlaceholderKey> absentKeys = new ArrayList<>();
                    for (int index = 0; index < keys.size(); index++) {
                        if (result.nodes().get(index).componentId() == null) {
                            absentKeys.add(candidates.get(index));
                        }
                    }
                    if (mode instanceof ReadMode.Fresh && !absentKeys.isEmpty()) {
                        throw ApiException.createInvalidArgument(
                                absentKeys.getFirst().refusal());
                    }
                    requireNodes(call, absentKeys, ReadMode.FRESH, continuation);
                });
    }
}
