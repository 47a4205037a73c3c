/** The streaming protocol: gRPC on HTTP/2. */
package io.stitchgraph.http.grpc;
