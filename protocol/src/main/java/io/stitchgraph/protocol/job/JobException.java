package io.stitchgraph.protocol.job;

import io.stitchgraph.protocol.job.model.JobFailure;

/** Thrown by a program, on its thread or in its slices on the event loop, to fail the job. */
public final class JobException extends RuntimeException {
    private final JobFailure.Cause failureCause;

    public JobException(JobFailure.Cause failureCause, String message) {
        super(message);
        this.failureCause = failureCause;
    }

    JobFailure.Cause getFailureCause() {
        return failureCause;
    }
}
