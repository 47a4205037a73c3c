package io.stitchgraph.storage.edge;

import io.stitchgraph.core.Partitioner;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.Directory;
import io.stitchgraph.platform.Memory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Unpacks the run files of a checkpoint, including the entries that rules hide. It is in this package for the file readers. */
public final class RunDecoder {
    private RunDecoder() {}

    /** Returns the records of all entries of each file that a manifest lists, by the file's name. */
    public static Map<String, byte[]> decodeRuns(Directory checkpoint, String manifestName, Memory memory) {
        RunManifest manifest = RunManifest.readFile(checkpoint, manifestName);
        List<RunManifest.RunEntry> runs = new ArrayList<>(manifest.runs());
        manifest.runsByStageId().values().forEach(runs::addAll);
        Map<String, byte[]> recordsByName = new HashMap<>();
        for (RunManifest.RunEntry run : runs) {
            for (RunFile.Descriptor descriptor : run.files()) {
                RunFile file = RunFile.openFile(descriptor, checkpoint.openFile(descriptor.name()), memory);
                // The partitioner only gives the entries their sort keys, which are not used.
                Supplier<@Nullable EdgeView> entries =
                        RunFileRepair.readIntactBlocks(file, new Partitioner(0, 1), _ -> {
                            throw new IllegalStateException("file " + descriptor.name() + " has a damaged block");
                        });
                var records = new ByteWriter();
                for (EdgeView entry = entries.get(); entry != null; entry = entries.get()) {
                    entry.writeRecord(records);
                }
                file.closeFile();
                recordsByName.put(descriptor.name(), records.toByteArray());
            }
        }
        return recordsByName;
    }
}
