package io.stitchgraph.protocol.block;

import io.stitchgraph.core.block.BlockHash;
import io.stitchgraph.core.block.BlockHasher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys that no write may name, as keyed hashes, with their history since {@link #getPurgedVersion}. It is part of the root's replicated state, and
 * every server has a copy. Immutable. journal/blocks.md has the design.
 */
public final class BlockList {
    public static final BlockList EMPTY = new BlockList(List.of(), List.of(), 0);

    /** Bounds the memory of every server, and the size of the root's checkpoints. */
    public static final int MAX_BLOCK_COUNT = 1_000_000;

    /** Each secret costs one hash of every written key. Only the exports of other clusters add secrets. */
    public static final int MAX_SECRET_COUNT = 8;

    /** The heap of one copy of a block: its hash in the current set and in the history. */
    public static final int BYTES_PER_BLOCK = 32;

    /** The heap of an entry of the history, besides its hashes. */
    private static final int ENTRY_OVERHEAD_BYTES = 192;

    /** The hashes that are merged into the groups at once, each of which takes about 100 bytes of heap meanwhile. */
    private static final int BATCH_HASH_COUNT = 32_768;

    /** Replaces the last unblock that a purge has dropped. No other entry is an empty unblock. */
    private static final BlockChange PURGED_UNBLOCK = new BlockChange(false, List.of());

    /** A change that took effect in version. */
    public record Entry(long version, BlockChange change) {
        public static Entry decode(ByteReader reader) {
            return new Entry(reader.readVarint(), BlockChange.decode(reader));
        }

        public void encode(ByteWriter writer) {
            change.encode(writer.writeVarint(version));
        }
    }

    private final List<Entry> entries;

    /** None is empty. */
    private final List<BlockGroup> groups;

    private final long purgedVersion;
    private final long memoryBytes;

    private BlockList(List<Entry> entries, List<BlockGroup> groups, long purgedVersion) {
        this.purgedVersion = purgedVersion;
        this.entries = entries;
        this.groups = groups;
        long hashCount = countBlocks()
                + entries.stream()
                        .mapToLong(entry -> entry.change().countHashes())
                        .sum();
        memoryBytes = hashCount * BYTES_PER_BLOCK / 2 + (long) entries.size() * ENTRY_OVERHEAD_BYTES;
    }

    public static BlockList decode(ByteReader reader) {
        List<Entry> entries = reader.readList(Entry::decode);
        return createEmpty(findLastVersion(entries, PURGED_UNBLOCK::equals)).withEntries(entries);
    }

    /** Returns the list to which the entries of a list with purgedVersion can be added. */
    static BlockList createEmpty(long purgedVersion) {
        return new BlockList(List.of(), List.of(), purgedVersion);
    }

    public void encode(ByteWriter writer) {
        writer.writeList(entries, Entry::encode);
    }

    /** Returns the changes in ascending order of their versions, which are distinct. */
    public List<Entry> getEntries() {
        return entries;
    }

    /** Returns the version of the last change, or 0. No other history has that version, so it identifies the list. */
    public long getVersion() {
        return entries.isEmpty() ? 0 : entries.getLast().version();
    }

    /** Returns the version of the last unblock that a retention has dropped, or 0. The list is wrong for earlier versions but 0. */
    public long getPurgedVersion() {
        return purgedVersion;
    }

    public List<BlockGroup> getGroups() {
        return groups;
    }

    public boolean isEmpty() {
        return groups.isEmpty();
    }

    public long getMemoryBytes() {
        return memoryBytes;
    }

    public int countBlocks() {
        return groups.stream().mapToInt(BlockGroup::getCount).sum();
    }

    public boolean containsKey(byte[] key, BlockHasher hasher) {
        for (BlockGroup group : groups) {
            if (group.containsHash(hasher.hashKey(group.getSecret(), key))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether key is blocked in some version from fromVersion to toVersion. The time follows the changes since fromVersion. */
    public boolean containsKey(byte[] key, long fromVersion, long toVersion, BlockHasher hasher) {
        Map<BlockHash, BlockHash> hashesBySecret = new HashMap<>();
        Predicate<BlockGroup> hasKey = group -> group.containsHash(
                hashesBySecret.computeIfAbsent(group.getSecret(), secret -> hasher.hashKey(secret, key)));
        // The first change after fromVersion shows the state in that version.
        Set<BlockHash> changedSecrets = new HashSet<>();
        for (Entry entry : entries.subList(countEntriesThrough(fromVersion), entries.size())) {
            for (BlockGroup group : entry.change().groups()) {
                if (hasKey.test(group)) {
                    boolean isFirstChange = changedSecrets.add(group.getSecret());
                    if (entry.change().blocks() ? entry.version() <= toVersion : isFirstChange) {
                        return true;
                    }
                }
            }
        }
        return groups.stream().anyMatch(group -> !changedSecrets.contains(group.getSecret()) && hasKey.test(group));
    }

    /** Returns whether a change after afterVersion has added a block. */
    public boolean hasBlockAfter(long afterVersion) {
        return entries.subList(countEntriesThrough(afterVersion), entries.size()).stream()
                .anyMatch(entry -> entry.change().blocks() && entry.change().countHashes() > 0);
    }

    /** Returns the number of entries up to version. */
    int countEntriesThrough(long version) {
        int index = Collections.binarySearch(
                entries, new Entry(version, BlockChange.NONE), Comparator.comparingLong(Entry::version));
        return index >= 0 ? index + 1 : -index - 1;
    }

    /** Returns the change that blocks keys. It is valid for any list. The first block draws the secret from random. */
    public BlockChange createBlock(List<byte[]> keys, RandomGenerator random) {
        BlockHash secret = isEmpty()
                ? new BlockHash(random.nextLong(), random.nextLong())
                : groups.getFirst().getSecret();
        return new BlockChange(true, List.of(hashKeys(secret, keys)));
    }

    /** Returns the change that ends the blocks of keys, also in a later list that it {@link #isCoveredBy covers}. */
    public BlockChange createUnblock(List<byte[]> keys) {
        return new BlockChange(
                false,
                groups.stream().map(group -> hashKeys(group.getSecret(), keys)).toList());
    }

    /** Like {@link #createUnblock(List)}, for hashes under one secret. */
    public BlockChange createUnblock(BlockGroup hashes) {
        return new BlockChange(
                false,
                groups.stream()
                        .map(BlockGroup::getSecret)
                        .map(secret ->
                                secret.equals(hashes.getSecret()) ? hashes : BlockGroup.create(secret, Stream.empty()))
                        .toList());
    }

    /** Returns the blocks that version has and afterVersion lacks, or if blocks is false, the reverse. */
    public BlockChange findChange(long afterVersion, long version, boolean blocks) {
        if (afterVersion >= getVersion()) {
            return new BlockChange(blocks, List.of());
        }
        BlockList withBlocks = rewindTo(blocks ? version : afterVersion);
        return new BlockChange(
                blocks,
                rewindTo(blocks ? afterVersion : version)
                        .selectEffective(new BlockChange(true, withBlocks.groups))
                        .groups());
    }

    /** Returns whether unblock has its keys' hashes under each secret of this list. */
    public boolean isCoveredBy(BlockChange unblock) {
        List<BlockHash> secrets =
                unblock.groups().stream().map(BlockGroup::getSecret).toList();
        return groups.stream().map(BlockGroup::getSecret).allMatch(secrets::contains);
    }

    /** Returns the part of change that this list does not reflect yet. */
    public BlockChange selectEffective(BlockChange change) {
        return new BlockChange(
                change.blocks(),
                change.groups().stream()
                        .map(group ->
                                group.selectHashes(findGroup(group.getSecret()), /* isPresent= */ !change.blocks()))
                        .filter(group -> group.getCount() > 0)
                        .toList());
    }

    /** Returns the limit that change would exceed as a sentence, or null. */
    public @Nullable String findRefusal(BlockChange change) {
        if (!change.blocks()) {
            return null;
        }
        if (countBlocks() + selectEffective(change).countHashes() > MAX_BLOCK_COUNT) {
            return "at most %d nodes can be blocked, and %d are; unblock some first"
                    .formatted(MAX_BLOCK_COUNT, countBlocks());
        }
        long secretCount = Stream.concat(groups.stream(), change.groups().stream())
                .map(BlockGroup::getSecret)
                .distinct()
                .count();
        return secretCount > MAX_SECRET_COUNT
                ? "a cluster takes the blocks of at most " + MAX_SECRET_COUNT + " unrelated clusters"
                : null;
    }

    /** Returns this list if change has no effect. version must exceed {@link #getVersion}. */
    public BlockList withChange(long version, BlockChange change) {
        BlockChange effective = selectEffective(change);
        return effective.groups().isEmpty() ? this : withEntries(List.of(new Entry(version, effective)));
    }

    public BlockList withEntries(List<Entry> newEntries) {
        Map<BlockHash, BlockGroup> groupsBySecret = new LinkedHashMap<>();
        groups.forEach(group -> groupsBySecret.put(group.getSecret(), group));
        Map<BlockHash, SortedMap<BlockHash, Boolean>> statesBySecret = new LinkedHashMap<>();
        int hashCount = 0;
        for (int index = 0; index < newEntries.size(); index++) {
            BlockChange change = newEntries.get(index).change();
            for (BlockGroup group : change.groups()) {
                SortedMap<BlockHash, Boolean> states =
                        statesBySecret.computeIfAbsent(group.getSecret(), _ -> new TreeMap<>());
                group.streamHashes().forEach(hash -> states.put(hash, change.blocks()));
            }
            hashCount += change.countHashes();
            if (hashCount >= BATCH_HASH_COUNT || index == newEntries.size() - 1) {
                statesBySecret.forEach((secret, states) -> groupsBySecret.put(
                        secret,
                        groupsBySecret
                                .getOrDefault(secret, BlockGroup.create(secret, Stream.empty()))
                                .withStates(states)));
                statesBySecret.clear();
                hashCount = 0;
            }
        }
        return new BlockList(
                Stream.concat(entries.stream(), newEntries.stream()).toList(),
                groupsBySecret.values().stream()
                        .filter(group -> group.getCount() > 0)
                        .toList(),
                purgedVersion);
    }

    /** Returns the list as it was in version. */
    public BlockList rewindTo(long version) {
        return version >= getVersion()
                ? this
                : createEmpty(purgedVersion).withEntries(entries.subList(0, countEntriesThrough(version)));
    }

    /**
     * Returns this list without the blocks that have ended by oldestVersion. If there is one, the result ends with an empty entry
     * in startVersion, which must exceed {@link #getVersion}, so that every server fetches it and purges its copy.
     */
    public BlockList withRetention(long oldestVersion, long startVersion) {
        long version =
                findLastVersion(entries.subList(0, countEntriesThrough(oldestVersion)), change -> !change.blocks());
        return version <= purgedVersion
                ? this
                : purgeThrough(version).withEntries(List.of(new Entry(startVersion, BlockChange.NONE)));
    }

    /** Replaces the entries up to that of the unblock in version by the blocks which that version has. */
    BlockList purgeThrough(long version) {
        List<Entry> oldEntries = entries.subList(0, countEntriesThrough(version));
        // No secret then needs more entries than it had, so their versions suffice.
        int maxCount = oldEntries.stream()
                .mapToInt(entry -> entry.change().countHashes())
                .reduce(BlockPage.TARGET_HASH_COUNT, Math::max);
        List<Entry> newEntries = new ArrayList<>();
        rewindTo(version).groups.stream()
                .sorted(Comparator.comparing(BlockGroup::getSecret))
                .flatMap(group -> group.splitHashes(maxCount))
                .forEach(part -> newEntries.add(
                        new Entry(oldEntries.get(newEntries.size()).version(), new BlockChange(true, List.of(part)))));
        newEntries.add(new Entry(version, PURGED_UNBLOCK));
        newEntries.addAll(entries.subList(oldEntries.size(), entries.size()));
        return new BlockList(List.copyOf(newEntries), groups, version);
    }

    private static long findLastVersion(List<Entry> entries, Predicate<BlockChange> condition) {
        return entries.reversed().stream()
                .filter(entry -> condition.test(entry.change()))
                .mapToLong(Entry::version)
                .findFirst()
                .orElse(0);
    }

    private BlockGroup findGroup(BlockHash secret) {
        return groups.stream()
                .filter(group -> group.getSecret().equals(secret))
                .findAny()
                .orElseGet(() -> BlockGroup.create(secret, Stream.empty()));
    }

    private static BlockGroup hashKeys(BlockHash secret, List<byte[]> keys) {
        var hasher = new BlockHasher();
        return BlockGroup.create(secret, keys.stream().map(key -> hasher.hashKey(secret, key)));
    }
}
