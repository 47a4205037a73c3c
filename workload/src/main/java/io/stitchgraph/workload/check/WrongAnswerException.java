package io.stitchgraph.workload.check;

/** A successful response that no correct server could have given. */
public final class WrongAnswerException extends Exception {
    public WrongAnswerException(String message) {
        super(message, null, false, false);
    }
}
