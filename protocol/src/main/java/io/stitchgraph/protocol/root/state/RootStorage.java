package io.stitchgraph.protocol.root.state;

import io.stitchgraph.core.merge.Stitcher;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.protocol.api.ClusterSettings;
import io.stitchgraph.protocol.api.ClusterVersionRange;
import io.stitchgraph.protocol.cluster.Counter;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.metadata.VersionGap;
import io.stitchgraph.protocol.placement.Placement;
import io.stitchgraph.replication.StateMachine;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The root's checkpoints, and the files to which a checkpoint spills a large backlog. Methods and callbacks run on the
 * event loop, and all file access on one serial worker.
 */
public final class RootStorage {
    /** Format 1 has no {@link ShippingTable} and no {@link TimeState}. */
    private static final int RELEASE_060_FORMAT_VERSION = 2;

    /** Written from cluster version 7. It adds the served time. */
    private static final int FORMAT_VERSION = 3;

    private static final int GAPS_FORMAT_VERSION = 1;

    /** From this version a spill file begins with its own name, so that no other file can pass for it. */
    private static final int SPILL_FORMAT_VERSION = 2;

    private static final String STATE_FILE = "root";

    /** Release 0.3.0 has no metadata in STATE_FILE. It wrote this file from FIRST_GAP_VERSION on. */
    private static final String GAPS_FILE = "version-gaps";

    private static final long FIRST_GAP_VERSION = 1L << 45;

    private record Restored(
            RootState.@Nullable Stored state, @Nullable String damage) {}

    private record Written(Map<Integer, ShardBacklog.SpillFile> newFiles, Set<String> missingNames) {}

    private final ServerContext context;
    private final Placement foundingPlacement;
    private final Directory scratchDirectory;
    private final Executor worker;
    // A catching-up replica reads each spill file in many fetches. Used on the worker only.
    private String cachedFileName = "";
    private List<DeltaBlock> cachedBlocks = List.of();

    public RootStorage(ServerContext context, Placement foundingPlacement, Directory scratchDirectory) {
        this.context = context;
        this.foundingPlacement = foundingPlacement;
        this.scratchDirectory = scratchDirectory;
        worker = context.platform().loop().createWorker(EventLoop.WorkerKind.BACKGROUND);
    }

    /** Passes either the state or the reason why the checkpoint is damaged. */
    public void restoreState(
            @Nullable Directory checkpoint, BiConsumer<RootState.@Nullable Stored, @Nullable String> onDone) {
        deleteScratchFiles();
        context.runOnWorker(
                worker,
                () -> {
                    try {
                        return new Restored(checkpoint == null ? createInitialState() : readState(checkpoint), null);
                    } catch (CorruptDataException exception) {
                        return new Restored(null, exception.toString());
                    }
                },
                restored -> onDone.accept(restored.state(), restored.damage()));
    }

    /** onDamage learns of a missing spill file before the writer ends. The checkpoint must then be discarded. */
    public StateMachine.CheckpointWriter captureCheckpoint(RootState state, Consumer<String> onDamage) {
        var writer = new DeferredWriter();
        state.readStitcher(
                stitcher -> stitcher.captureCheckpoint(scratchDirectory),
                stitcherWriter -> writer.setDelegate(captureRest(state, stitcherWriter, onDamage)));
        return writer;
    }

    private StateMachine.CheckpointWriter captureRest(
            RootState state, Consumer<Directory> stitcherWriter, Consumer<String> onDamage) {
        List<ShardBacklog> backlogs =
                state.getBacklogs().stream().map(ShardBacklog::copy).toList();
        var header = new ByteWriter().writeVarint(state.getVersion());
        state.getPlacement().encode(header);
        var metadata = new ByteWriter();
        state.getShipping().encode(metadata);
        state.encodeMetadata(metadata);
        TimeState times = state.getTimes().copy();
        int formatVersion = state.getClusterVersion() < ClusterVersionRange.RELEASE_070
                ? RELEASE_060_FORMAT_VERSION
                : FORMAT_VERSION;
        long uniqueId = context.platform().random().nextLong();
        return (target, onDurable) -> context.runOnWorker(
                worker,
                () -> {
                    Map<Integer, ShardBacklog.SpillFile> newFiles = spillLargeBacklogs(backlogs, uniqueId);
                    Set<String> missingNames = linkSpillFiles(backlogs, target);
                    stitcherWriter.accept(target);
                    CheckedFiles.writeParts(target, STATE_FILE, formatVersion, backlogs.size(), (part, shardId) -> {
                        if (shardId == 0) {
                            part.writeRaw(header.getArray(), 0, header.getLength())
                                    .writeVarint(backlogs.size());
                        }
                        backlogs.get(shardId).encode(part);
                        if (shardId == backlogs.size() - 1) {
                            times.encode(part, /* hasServedTime= */ formatVersion > RELEASE_060_FORMAT_VERSION);
                            part.writeRaw(metadata.getArray(), 0, metadata.getLength());
                        }
                    });
                    return new Written(newFiles, missingNames);
                },
                written -> {
                    written.newFiles()
                            .forEach(
                                    (shardId, file) -> state.getBacklog(shardId).addSpillFile(file));
                    context.addCount(Counter.BACKLOG_SPILLS, written.newFiles().size());
                    if (!written.missingNames().isEmpty()) {
                        onDamage.accept("the spill files " + written.missingNames() + " are missing");
                    }
                    onDurable.run();
                });
    }

    public void deleteScratchFiles() {
        worker.execute(() -> scratchDirectory.listNames().forEach(scratchDirectory::deleteEntry));
    }

    /** Passes the file's blocks, or an empty list if it is damaged. */
    public void readSpillFile(ShardBacklog.SpillFile file, Consumer<List<DeltaBlock>> onDone) {
        context.runOnWorker(
                worker,
                () -> {
                    try {
                        if (!cachedFileName.equals(file.name())) {
                            cachedBlocks =
                                    openSpillFile(scratchDirectory, file.name()).readList(DeltaBlock::decode);
                            cachedFileName = file.name();
                        }
                        return cachedBlocks;
                    } catch (CorruptDataException _) {
                        return List.<DeltaBlock>of();
                    }
                },
                onDone);
    }

    private static ByteReader openSpillFile(Directory directory, String name) {
        CheckedFiles.Content content = CheckedFiles.readKnownFile(directory, name, 1, SPILL_FORMAT_VERSION);
        if (content.formatVersion() == SPILL_FORMAT_VERSION
                && !content.reader().readString().equals(name)) {
            throw new CorruptDataException("file " + name + " has the content of another spill file");
        }
        return content.reader();
    }

    private RootState.Stored createInitialState() {
        ClusterSettings settings = context.settings();
        var stitcher = new Stitcher(
                context.partitioner(),
                settings.windowEntryCount(),
                settings.heavyThreshold(),
                context.platform().memory());
        List<ShardBacklog> backlogs = IntStream.range(0, settings.shardCount())
                .mapToObj(ShardBacklog::new)
                .toList();
        return new RootState.Stored(
                stitcher,
                backlogs,
                foundingPlacement,
                0,
                new MetadataState(List.of(), 0, stitcher.copyLabelSequences()),
                ShippingTable.create(backlogs),
                new TimeState());
    }

    private RootState.Stored readState(Directory checkpoint) {
        CheckedFiles.Content content = CheckedFiles.readFile(checkpoint, STATE_FILE, 1, FORMAT_VERSION);
        ByteReader reader = content.reader();
        long version = reader.readVarint();
        Placement placement = Placement.decode(reader);
        List<ShardBacklog> backlogs = reader.readList(ShardBacklog::decode);
        TimeState times = content.formatVersion() > 1
                ? TimeState.decode(reader, /* hasServedTime= */ content.formatVersion() > RELEASE_060_FORMAT_VERSION)
                : new TimeState();
        ShippingTable shipping =
                content.formatVersion() > 1 ? ShippingTable.decode(reader) : ShippingTable.create(backlogs);
        for (String name : listSpillFileNames(backlogs)) {
            openSpillFile(checkpoint, name);
            checkpoint.linkFile(name, scratchDirectory);
        }
        ClusterSettings settings = context.settings();
        Stitcher stitcher = Stitcher.restore(
                checkpoint,
                context.partitioner(),
                settings.windowEntryCount(),
                settings.heavyThreshold(),
                context.platform().memory());
        if (reader.hasRemaining()) {
            return new RootState.Stored(
                    stitcher, backlogs, placement, version, MetadataState.decode(reader), shipping, times);
        }
        List<VersionGap> gaps = version < FIRST_GAP_VERSION
                ? List.of()
                : CheckedFiles.readFile(checkpoint, GAPS_FILE, GAPS_FORMAT_VERSION)
                        .readList(VersionGap::decode);
        return new RootState.Stored(
                stitcher,
                backlogs,
                placement,
                version,
                new MetadataState(gaps, version, stitcher.copyLabelSequences()),
                shipping,
                times);
    }

    private Map<Integer, ShardBacklog.SpillFile> spillLargeBacklogs(List<ShardBacklog> backlogs, long uniqueId) {
        Map<Integer, ShardBacklog.SpillFile> newFiles = new TreeMap<>();
        for (int shardId = 0; shardId < backlogs.size(); shardId++) {
            ShardBacklog backlog = backlogs.get(shardId);
            if (backlog.getMemoryBytes() > context.settings().checkpointBytes() / 4) {
                List<DeltaBlock> blocks = backlog.copyBlocks();
                String name = "%sbacklog-%d-%016x".formatted(StateMachine.SHARED_FILE_PREFIX, shardId, uniqueId);
                byte[] content = new ByteWriter()
                        .writeString(name)
                        .writeList(blocks, DeltaBlock::encode)
                        .toByteArray();
                CheckedFiles.writeFile(scratchDirectory, name, SPILL_FORMAT_VERSION, content);
                var file = new ShardBacklog.SpillFile(name, blocks.getLast().version());
                backlog.addSpillFile(file);
                newFiles.put(shardId, file);
            }
        }
        return newFiles;
    }

    /** Returns the names of the missing files. Also deletes those that have been trimmed since the last checkpoint. */
    private Set<String> linkSpillFiles(List<ShardBacklog> backlogs, Directory target) {
        Set<String> missingNames = new TreeSet<>(listSpillFileNames(backlogs));
        for (String name : scratchDirectory.listNames()) {
            if (missingNames.remove(name)) {
                scratchDirectory.linkFile(name, target);
            } else if (name.startsWith(StateMachine.SHARED_FILE_PREFIX)) {
                scratchDirectory.deleteEntry(name);
            }
        }
        return missingNames;
    }

    private static List<String> listSpillFileNames(List<ShardBacklog> backlogs) {
        return backlogs.stream()
                .flatMap(backlog -> backlog.getSpillFiles().stream())
                .map(ShardBacklog.SpillFile::name)
                .toList();
    }

    /** The writer of a capture that may still wait for the entries before it to be stitched. */
    private static final class DeferredWriter implements StateMachine.CheckpointWriter {
        private StateMachine.@Nullable CheckpointWriter delegate;
        private @Nullable Runnable waitingCall;

        void setDelegate(StateMachine.CheckpointWriter writer) {
            delegate = writer;
            if (waitingCall != null) {
                waitingCall.run();
            }
        }

        @Override
        public void writeTo(Directory target, Runnable onDurable) {
            if (delegate == null) {
                waitingCall = () -> writeTo(target, onDurable);
            } else {
                delegate.writeTo(target, onDurable);
            }
        }
    }
}
