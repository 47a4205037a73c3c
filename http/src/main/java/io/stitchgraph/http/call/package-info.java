/** Runs a call for either protocol, and hands it between the HTTP threads and the protocol loop. */
package io.stitchgraph.http.call;
