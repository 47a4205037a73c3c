package io.stitchgraph.core.memory;

import java.lang.foreign.MemorySegment;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The write barrier of a paged structure: reports writes to the image that is being copied, if it has their page. */
final class CapturedPages {
    private @Nullable ImageWriter image;
    private int firstImageIndex;
    private int pageCount;

    /** Adds the first count pages to newImage. Any earlier image must be closed. */
    void capturePages(ImageWriter newImage, int count, IntFunction<MemorySegment> pageAt) {
        image = newImage;
        firstImageIndex = newImage.getPages().size();
        pageCount = count;
        for (int pageIndex = 0; pageIndex < count; pageIndex++) {
            newImage.addPage(pageAt.apply(pageIndex));
        }
    }

    void recordWrite(int pageIndex, long offset, int byteCount) {
        if (image == null) {
            return;
        }
        if (!image.isRecording()) {
            image = null;
        } else if (pageIndex < pageCount) {
            image.recordWrite(firstImageIndex + pageIndex, offset, byteCount);
        }
    }
}
