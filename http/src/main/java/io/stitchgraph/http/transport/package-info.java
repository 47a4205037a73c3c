/** HTTP/1.1 connections: framing, timeouts and responses. */
package io.stitchgraph.http.transport;
