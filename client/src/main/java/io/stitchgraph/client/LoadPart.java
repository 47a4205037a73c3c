package io.stitchgraph.client;

/**
 * One loader's share of a bulk load.
 *
 * @param name the same for all parts of the load, and for a loader that resumes
 * @param number from 1 to partCount
 * @param inputId from 0 to 2^53 - 1; identifies this part's input, so that another input cannot resume it. 0 also
 *     joins a part that is finished with a digest.
 * @param byteCount about the bytes of this part's keys and types, or 0. The cluster refuses a load that does not fit.
 * @param nodeCount at most the distinct nodes of the whole load, or 0
 */
public record LoadPart(String name, int number, int partCount, long inputId, long byteCount, long nodeCount) {
    /** Returns the only part of a load of unknown size. */
    public static LoadPart createWhole(String name) {
        return new LoadPart(name, 1, 1, 0, 0, 0);
    }
}
