package io.stitchgraph.simulation;

import static io.stitchgraph.simulation.RecordingClient.DEFAULT_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.core.BanChange;
import io.stitchgraph.core.BanNote;
import io.stitchgraph.protocol.api.BanEvent;
import io.stitchgraph.protocol.api.BanRequest;
import io.stitchgraph.protocol.api.BanResult;
import io.stitchgraph.protocol.api.Callback;
import io.stitchgraph.protocol.api.CheckResult;
import io.stitchgraph.protocol.api.ExportChunk;
import io.stitchgraph.protocol.api.GraphService;
import io.stitchgraph.protocol.api.ListingStart;
import io.stitchgraph.protocol.api.NearestBan;
import io.stitchgraph.protocol.api.NearestBanQuery;
import io.stitchgraph.protocol.api.Page;
import io.stitchgraph.protocol.api.PathQuery;
import io.stitchgraph.protocol.api.PathResult;
import io.stitchgraph.protocol.api.ReadMode;
import io.stitchgraph.protocol.api.SearchLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every way to read the notes of bans with a model, right after each request and beside restarts. */
class BanNoteTest {
    private static final List<String> KEYS = List.of("account:0", "account:1", "account:2");
    private static final SearchLimits LIMITS = new SearchLimits(4, 10, List.of(), 1000);
    private static final List<BanNote> NOTES = List.of(
            BanNote.NONE,
            new BanNote("", "", "analysts"),
            new BanNote("chargeback", "", "analysts"),
            new BanNote("chargeback", "", "rules"),
            new BanNote("chargeback", "CASE-1", ""),
            new BanNote("\u00e4".repeat(128), "x".repeat(256), "t".repeat(64)));

    private record Entry(String key, long version, boolean banned, BanNote note) {
        static Entry convertChange(BanChange change) {
            return new Entry(Keys.decodeKey(change.node()), change.version(), change.banned(), change.note());
        }
    }

    private final List<Entry> expected = new ArrayList<>();
    private ScriptedCluster script;
    private SplittableRandom random;
    private int stoppedId = -1;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void keepsTheHistoryOfEachNode(long seed) {
        var removals = new ScriptedRemovals(seed, 4, 2, 1 << 14);
        script = removals.script;
        random = new SplittableRandom(seed);
        for (int step = 0; step < 120; step++) {
            if (step % 20 == 10) {
                stoppedId = random.nextInt(1, 4);
                script.getServer(stoppedId).crash();
                script.runFor(Duration.ofSeconds(2));
            } else if (step % 20 == 19) {
                script.cluster.startServer(stoppedId);
                stoppedId = -1;
                script.cluster.waitUntilReady();
            } else if (step % 40 == 25) {
                removals.waitForResult(
                        removals.startRemoval(Remover.Selection.selectNodes(List.of(KEYS.getFirst()), false)));
                expected.removeIf(entry -> entry.key().equals(KEYS.getFirst()));
            }
            String key = Draws.drawElement(random, KEYS);
            writeBan(key, random.nextInt(3) > 0, Draws.drawElement(random, NOTES));
            checkPaths(key);
            assertThat(readHistory(key)).isEqualTo(listEntries(key));
        }
        assertThat(readExport()).containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void listsConcurrentBansOfOneNodeInVersionsOfTheirOwn() {
        script = new ScriptedCluster(1, 4, 2);
        random = new SplittableRandom(1);
        List<String> references =
                IntStream.range(0, 8).mapToObj(index -> "CASE-" + index).toList();
        references.forEach(reference -> this.<BanResult>sendCall((service, callback) -> service.writeBans(
                new BanRequest(Keys.encodeKeys(KEYS), true, OptionalLong.empty(), "", new BanNote("", reference, "")),
                DEFAULT_TIMEOUT_MILLIS,
                callback)));
        script.client.waitForAllCalls();

        assertThat(readHistory(KEYS.getLast()))
                .extracting(entry -> entry.note().reference())
                .containsExactlyInAnyOrderElementsOf(references);
    }

    private List<Entry> listEntries(String key) {
        return expected.stream().filter(entry -> entry.key().equals(key)).toList();
    }

    private void writeBan(String key, boolean banned, BanNote note) {
        var request = new BanRequest(
                List.of(Keys.encodeKey(key)),
                banned,
                OptionalLong.of(script.client
                        .retryCall(() -> script.sendFreshRead(0, key))
                        .stamp()
                        .version()),
                "key" + random.nextLong(),
                note);
        BanResult result = runCall((service, callback) -> service.writeBans(request, DEFAULT_TIMEOUT_MILLIS, callback));
        List<Entry> entries = listEntries(key);
        boolean wasBanned = !entries.isEmpty() && entries.getLast().banned();
        String text = note.reason() + note.reference();
        if (banned != wasBanned
                || (banned
                        && !text.isEmpty()
                        && !text.equals(entries.getLast().note().reason()
                                + entries.getLast().note().reference()))) {
            expected.add(new Entry(key, result.version(), banned, note));
        }
    }

    private void checkPaths(String key) {
        List<Entry> entries = listEntries(key);
        BanNote note = !entries.isEmpty() && entries.getLast().banned()
                ? entries.getLast().note()
                : BanNote.NONE;
        var query = new PathQuery(List.of(Keys.encodeKey(key)), null, LIMITS);
        PathResult path = runCall(
                (service, callback) -> service.findPath(query, ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS, callback));
        assertThat(path.path().banNote()).isEqualTo(note);

        String card = "card:" + key;
        CheckResult check = runCall((service, callback) -> service.writeEdgesAndSearch(
                List.of(new History.TextEdge(key, card, "link").toEdge()),
                Keys.encodeKeys(List.of(key, card)),
                new NearestBanQuery(LIMITS, new ReadMode.Stale(3000)),
                DEFAULT_TIMEOUT_MILLIS,
                callback));
        assertThat(check.nearestBans())
                .extracting(answer -> ((NearestBan.Answer) answer).path().banNote())
                .containsExactly(note, note);
    }

    private List<Entry> readHistory(String key) {
        List<Entry> entries = new ArrayList<>();
        for (ListingStart next = new ListingStart.Node(Keys.encodeKey(key), false, ReadMode.FRESH); next != null; ) {
            ListingStart start = next;
            Page<BanEvent> page =
                    runCall((service, callback) -> service.listBanChanges(start, 3, DEFAULT_TIMEOUT_MILLIS, callback));
            page.items().forEach(event -> entries.add(Entry.convertChange(event.change())));
            next = page.nextCursor() == null ? null : new ListingStart.Cursor(page.nextCursor());
        }
        return entries;
    }

    private List<Entry> readExport() {
        List<Entry> entries = new ArrayList<>();
        ExportChunk chunk = runCall(
                (service, callback) -> service.startExport(null, ReadMode.FRESH, DEFAULT_TIMEOUT_MILLIS, callback));
        while (true) {
            chunk.banChanges().forEach(change -> entries.add(Entry.convertChange(change)));
            ExportChunk.Position next = chunk.next();
            if (next == null) {
                return entries;
            }
            chunk = runCall((service, callback) -> service.continueExport(next, DEFAULT_TIMEOUT_MILLIS, callback));
        }
    }

    private <T> T runCall(BiConsumer<GraphService, Callback<T>> request) {
        return script.client.waitForCall(sendCall(request)).getResult();
    }

    private <T> Call<T> sendCall(BiConsumer<GraphService, Callback<T>> request) {
        int serverId = random.nextInt(4);
        return script.client.sendCall("request", serverId == stoppedId ? 0 : serverId, DEFAULT_TIMEOUT_MILLIS, request);
    }
}
