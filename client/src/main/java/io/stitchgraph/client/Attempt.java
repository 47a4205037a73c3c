package io.stitchgraph.client;

/** One sending of a call to one server. Its connection reports one outcome to the call. */
record Attempt(Call<?> call, Endpoint endpoint, boolean isStreamed, boolean isBudgeted, long startNanos) {}
