package io.stitchgraph.importer.file;

/** The input has an increment, which is not read like edges or an export. */
public final class IncrementFoundException extends RuntimeException {
    public IncrementFoundException(String inputName) {
        super(inputName + " is an increment, which only 'stitchgraph import' applies");
    }
}
