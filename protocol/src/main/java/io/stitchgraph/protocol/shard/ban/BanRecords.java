package io.stitchgraph.protocol.shard.ban;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanDecision;
import io.stitchgraph.core.BanNote;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link BanDecisionStore} has for some keys. */
public final class BanRecords {
    /** isRepeat is true for a ban of a banned node, which the labels do not have. */
    record StoredNote(BanChange change, boolean isRepeat) {}

    private final Map<ByteBuffer, BanDecision> decisions = new HashMap<>();
    private final Map<ByteBuffer, NavigableMap<Long, StoredNote>> notes = new HashMap<>();

    void addDecision(byte[] key, BanDecision decision) {
        decisions.merge(ByteBuffer.wrap(key), decision, BanDecision::mergeWith);
    }

    void addNote(StoredNote note) {
        notes.computeIfAbsent(ByteBuffer.wrap(note.change().node()), _ -> new TreeMap<>())
                .put(note.change().version(), note);
    }

    /** Lacks the keys without a decision. The caller may change it. */
    public Map<ByteBuffer, BanDecision> getDecisions() {
        return decisions;
    }

    /** Returns the note in force at version, or null if key has had none by then. */
    public @Nullable BanNote findNote(byte[] key, long version) {
        Map.Entry<Long, StoredNote> entry = getNotes(key).floorEntry(version);
        return entry == null ? null : entry.getValue().change().note();
    }

    /** Returns change, which the labels have, with its note. */
    public BanChange addNoteTo(BanChange change) {
        StoredNote note = getNotes(change.node()).get(change.version());
        return note == null ? change : note.change();
    }

    /** Returns the bans of key in (afterVersion, version] that changed only its note. */
    public Stream<BanChange> streamRepeats(byte[] key, long afterVersion, long version) {
        return getNotes(key).headMap(version, true).values().stream()
                .filter(note -> note.isRepeat() && note.change().version() > afterVersion)
                .map(StoredNote::change);
    }

    private NavigableMap<Long, StoredNote> getNotes(byte[] key) {
        return notes.getOrDefault(ByteBuffer.wrap(key), Collections.emptyNavigableMap());
    }
}
