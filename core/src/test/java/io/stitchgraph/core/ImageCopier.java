package io.stitchgraph.core;

import io.stitchgraph.core.label.LabelIndex;
import io.stitchgraph.core.memory.ImageReader;
import io.stitchgraph.core.memory.ImageWriter;
import io.stitchgraph.platform.ByteReader;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;

/** Copies the image of a label index page by page, while the index keeps changing. */
public final class ImageCopier {
    private final ImageWriter image;
    private final List<byte[]> copies = new ArrayList<>();
    private final List<byte[]> undoLogs = new ArrayList<>();

    public ImageCopier(LabelIndex index) {
        image = index.captureImage();
    }

    public void copyPages(int maxCount) {
        undoLogs.add(image.takeUndoLog().toByteArray());
        for (int count = 0; count < maxCount && copies.size() < image.getPages().size(); count++) {
            copies.add(image.getPages().get(copies.size()).toArray(ValueLayout.JAVA_BYTE));
        }
    }

    /** Copies the remaining pages, and restores the captured state into an empty index. */
    public void restoreImage(LabelIndex target) {
        copyPages(Integer.MAX_VALUE);
        image.close();
        var reader = new ImageReader(new ByteReader(image.getFields().toByteArray()));
        target.loadImage(reader);
        for (int page = 0; page < copies.size(); page++) {
            reader.getPages().get(page).copyFrom(MemorySegment.ofArray(copies.get(page)));
        }
        undoLogs.reversed().forEach(undoLog -> reader.applyUndoLog(new ByteReader(undoLog)));
    }
}
