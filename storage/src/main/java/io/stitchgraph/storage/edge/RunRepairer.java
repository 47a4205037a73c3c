package io.stitchgraph.storage.edge;

import static java.util.Objects.requireNonNull;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckpointRepairer;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.DiskFile;
import io.stitchgraph.platform.FileChecksums;
import io.stitchgraph.platform.Memory;
import io.stitchgraph.platform.Platform;
import io.stitchgraph.storage.edge.PartialRun.KeyRange;
import io.stitchgraph.storage.edge.RunManifest.RunEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repairs the edge stores of a checkpoint. A file with single inverted bits is corrected. Any other damaged file is
 * replaced with its intact blocks, and the lost ranges of sort keys become one new run, from the pages of peers.
 *
 * <p>Replicas merge independently, but their edge order is the same. A peer's checkpoint that is at least as new therefore
 * has every edge of the range. Its further edges come from later entries, and applying those again changes nothing.
 */
public final class RunRepairer implements CheckpointRepairer {
    private static final int STEPS_PER_PAGE = 4;

    /** files receives the files that replace range, and is shared by the losses of one store. */
    private record Loss(String manifestName, KeyRange range, List<RunFile.Descriptor> files) {}

    private final List<String> manifestNames;
    private final Partitioner partitioner;
    private final StoreLimits limits;
    private final Memory memory;
    private final String namePrefix;
    private final Map<String, RunManifest> manifestsByName = new TreeMap<>();
    private final Map<String, FileChecksums> checksumsByName = new HashMap<>();
    private final Deque<Loss> losses = new ArrayDeque<>();
    private @Nullable Directory targetDirectory;
    private boolean hasFoundDamage;
    private int fileCount;

    /** Called on the event loop. manifestNames has the manifest of each store in the checkpoint. */
    public RunRepairer(Platform platform, List<String> manifestNames, Partitioner partitioner, int checkpointBytes) {
        this(platform, manifestNames, partitioner, StoreLimits.createFor(checkpointBytes, platform.knobs()));
    }

    RunRepairer(Platform platform, List<String> manifestNames, Partitioner partitioner, StoreLimits limits) {
        this.manifestNames = manifestNames;
        this.partitioner = partitioner;
        this.limits = limits;
        memory = platform.memory();
        namePrefix = StoreContext.createNamePrefix(platform);
    }

    @Override
    public boolean startRepair(Directory directory, Map<String, FileChecksums> writtenChecksums) {
        targetDirectory = directory;
        checksumsByName.putAll(writtenChecksums);
        for (String manifestName : manifestNames) {
            // A checkpoint of an earlier release may lack a store.
            if (checksumsByName.containsKey(manifestName)) {
                repairStore(directory, manifestName);
            }
        }
        return hasFoundDamage;
    }

    @Override
    public byte @Nullable [] createRequest() {
        Loss loss = losses.peekFirst();
        if (loss == null) {
            return null;
        }
        RunManifest manifest = requireNonNull(manifestsByName.get(loss.manifestName()));
        Retention retention = manifest.retention();
        // A range of versions tests an entry's first version. If the peer has dropped that, an intact later one here
        // would return.
        boolean dropsRange = manifest.removals().stream()
                .filter(removal -> removal.version() > retention.finishedVersion())
                .flatMap(removal -> removal.rules().stream())
                .anyMatch(RemovalRule.VersionRange.class::isInstance);
        return new ByteWriter()
                .writeString(loss.manifestName())
                .writeLong(loss.range().minKey())
                .writeLong(loss.range().maxKey())
                .writeVarint(retention.finishedVersion())
                .writeVarint(dropsRange ? retention.finishedVersion() : retention.startedVersion())
                .toByteArray();
    }

    @Override
    public void storeResponse(byte[] response) {
        Loss loss = losses.removeFirst();
        var page = new RangePage(response, loss.range().minKey());
        writeFile(page::readNextEdge, loss.files());
        manifestsByName.computeIfPresent(loss.manifestName(), (_, manifest) -> manifest.withMarks(page.marks));
        if (page.lastKey < loss.range().maxKey()) {
            losses.addFirst(new Loss(
                    loss.manifestName(),
                    new KeyRange(page.lastKey + 1, loss.range().maxKey()),
                    loss.files()));
        }
    }

    @Override
    public Map<String, FileChecksums> finishRepair() {
        manifestsByName.forEach((name, manifest) -> {
            manifest.runs().removeIf(run -> run.files().isEmpty());
            checksumsByName.put(name, manifest.writeFile(requireNonNull(targetDirectory), name));
        });
        return checksumsByName;
    }

    @Override
    public byte[] answerRequest(Directory checkpoint, byte[] request) {
        var reader = new ByteReader(request);
        String manifestName = reader.readString();
        if (!manifestNames.contains(manifestName)) {
            throw new CorruptDataException("manifestName must be one of " + manifestNames);
        }
        RunManifest manifest = RunManifest.readFile(checkpoint, manifestName);
        // The requester's files may reflect a stage's commit, although its checkpoint's index precedes that entry.
        // Nothing binds the files of release 0.3.0 to their index.
        if (!manifest.runsByStageId().isEmpty() || manifest.isLegacy()) {
            throw new CorruptDataException(
                    "a checkpoint with a stage or of release 0.3.0 may lack the requested edges");
        }
        var range = new KeyRange(reader.readLong(), reader.readLong());
        // The requester must have the rules for every entry that is sent, and must not need one that a purge has
        // dropped.
        long finishedVersion = reader.readVarint();
        // Release 0.6.0 neither sends nor reads the last field.
        long maxStartedVersion = reader.hasRemaining() ? reader.readVarint() : finishedVersion;
        if (manifest.retention().finishedVersion() < finishedVersion
                || manifest.retention().startedVersion() > maxStartedVersion) {
            throw new CorruptDataException("%s does not fit the requester's finishedVersion=%d and maxStartedVersion=%d"
                    .formatted(manifest.retention(), finishedVersion, maxStartedVersion));
        }
        return RangePage.readPage(
                checkpoint, manifest, range, STEPS_PER_PAGE * limits.stepBytes(), partitioner, memory);
    }

    private void repairStore(Directory directory, String manifestName) {
        RunManifest manifest = RunManifest.readFile(directory, manifestName);
        manifest.runsByStageId().forEach((stageId, stageRuns) -> {
            if (!stageRuns.stream().allMatch(run -> correctFiles(directory, run).isEmpty())) {
                throw new CorruptDataException("stageId=" + stageId + " has lost edges");
            }
        });
        List<RunEntry> runs = new ArrayList<>();
        List<KeyRange> lostRanges = new ArrayList<>();
        for (RunEntry entry : manifest.runs()) {
            Set<String> damagedNames = correctFiles(directory, entry);
            try (PartialRun run = PartialRun.openFiles(directory, entry.files(), memory)) {
                List<RunFile.Descriptor> files = new ArrayList<>();
                for (RunFile file : run.files()) {
                    if (damagedNames.contains(file.descriptor.name())) {
                        writeFile(RunFileRepair.readIntactBlocks(file, partitioner, run.lostRanges()::add), files);
                    } else {
                        files.add(file.descriptor);
                    }
                }
                runs.add(new RunEntry(entry.versionOffset(), files));
                lostRanges.addAll(run.lostRanges());
            }
            damagedNames.forEach(directory::deleteEntry);
        }
        // The ranges are disjoint and are fetched in ascending order, so their files form a run.
        List<RunFile.Descriptor> fetchedFiles = new ArrayList<>();
        KeyRange.mergeRanges(lostRanges).forEach(range -> losses.add(new Loss(manifestName, range, fetchedFiles)));
        runs.add(new RunEntry(0, fetchedFiles));
        manifestsByName.put(
                manifestName,
                new RunManifest(
                        runs,
                        manifest.runsByStageId(),
                        manifest.marks(),
                        manifest.removals(),
                        manifest.retention(),
                        false));
    }

    /** Corrects inverted bits in the files of run, and returns the names of those that are still damaged or missing. */
    private Set<String> correctFiles(Directory directory, RunEntry run) {
        Set<String> damagedNames = new HashSet<>();
        for (RunFile.Descriptor file : run.files()) {
            if (!RunFileRepair.isIntact(directory, file.name(), file, memory)) {
                hasFoundDamage = true;
                FileChecksums checksums = checksumsByName.get(file.name());
                if (checksums == null || !RunFileRepair.correctBits(directory, file, checksums, memory)) {
                    damagedNames.add(file.name());
                }
            }
        }
        return damagedNames;
    }

    /** Writes all of edges to one new file and adds it to files, unless there is no edge. */
    private void writeFile(Supplier<@Nullable EdgeView> edges, List<RunFile.Descriptor> files) {
        EdgeView firstEdge = edges.get();
        if (firstEdge == null) {
            return;
        }
        String name = namePrefix + fileCount++;
        try (DiskFile file = requireNonNull(targetDirectory).openFile(name)) {
            var writer = new RunWriter(edges, firstEdge, name, file, Long.MAX_VALUE, limits, memory);
            RunFile written = null;
            while (written == null) {
                written = writer.writeStep(/* shouldSync= */ false);
            }
            files.add(written.descriptor);
            checksumsByName.put(name, requireNonNull(written.getWrittenChecksums()));
        }
    }
}
