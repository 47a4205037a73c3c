/** The metrics and the log of slow requests. */
package io.stitchgraph.http.metrics;
