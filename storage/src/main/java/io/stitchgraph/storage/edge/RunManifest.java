package io.stitchgraph.storage.edge;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CheckedFiles;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.FileChecksums;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The file that lists an edge store's runs in a checkpoint. Calls block.
 *
 * <pre>
 * manifest = runs stageCount:varint (stageId:varint runs)* marks:VersionMarks list of Removal, Retention
 * runs     = list of (versionOffset:varint list of RunFile.Descriptor)
 * </pre>
 *
 * Format 2 ends before the marks.
 */
record RunManifest(
        List<RunEntry> runs,
        SortedMap<Long, List<RunEntry>> runsByStageId,
        VersionMarks marks,
        List<Removal> removals,
        Retention retention,
        boolean isLegacy) {
    /** A manifest of release 0.3.0 is a list of files, each of which is a run. */
    private static final int LEGACY_FORMAT_VERSION = 1;

    private static final int FORMAT_VERSION = 3;

    record RunEntry(long versionOffset, List<RunFile.Descriptor> files) {
        private static RunEntry decode(ByteReader reader) {
            return new RunEntry(reader.readVarint(), reader.readList(RunFile.Descriptor::decode));
        }

        private static RunEntry decodeLegacy(ByteReader reader) {
            return new RunEntry(0, List.of(RunFile.Descriptor.decodeFields(RunFile.LEGACY_FORMAT_VERSION, reader)));
        }

        private void encode(ByteWriter writer) {
            writer.writeVarint(versionOffset).writeList(files, RunFile.Descriptor::encode);
        }
    }

    static RunManifest readFile(Directory checkpoint, String name) {
        CheckedFiles.Content content = CheckedFiles.readFile(checkpoint, name, LEGACY_FORMAT_VERSION, FORMAT_VERSION);
        ByteReader reader = content.reader();
        if (content.formatVersion() == LEGACY_FORMAT_VERSION) {
            return new RunManifest(
                    reader.readList(RunEntry::decodeLegacy),
                    new TreeMap<>(),
                    VersionMarks.EMPTY,
                    List.of(),
                    Retention.NONE,
                    true);
        }
        List<RunEntry> runs = reader.readList(RunEntry::decode);
        SortedMap<Long, List<RunEntry>> runsByStageId = new TreeMap<>();
        for (int count = reader.readLength(); count > 0; count--) {
            runsByStageId.put(reader.readVarint(), reader.readList(RunEntry::decode));
        }
        return content.formatVersion() > 2
                ? new RunManifest(
                        runs,
                        runsByStageId,
                        VersionMarks.decode(reader),
                        reader.readList(Removal::decode),
                        Retention.decode(reader),
                        false)
                : new RunManifest(runs, runsByStageId, VersionMarks.EMPTY, List.of(), Retention.NONE, false);
    }

    RunManifest withMarks(VersionMarks addedMarks) {
        return new RunManifest(runs, runsByStageId, marks.mergeWith(addedMarks), removals, retention, isLegacy);
    }

    /** Writes the current format, and returns the file's checksums. */
    FileChecksums writeFile(Directory checkpoint, String name) {
        return CheckedFiles.writeParts(checkpoint, name, FORMAT_VERSION, 1, (writer, _) -> {
            writer.writeList(runs, RunEntry::encode).writeVarint(runsByStageId.size());
            runsByStageId.forEach(
                    (stageId, stageRuns) -> writer.writeVarint(stageId).writeList(stageRuns, RunEntry::encode));
            marks.encode(writer);
            writer.writeList(removals, Removal::encode);
            retention.encode(writer);
        });
    }
}
