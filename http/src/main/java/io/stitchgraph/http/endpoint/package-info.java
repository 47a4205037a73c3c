/** The endpoints of the HTTP API and their JSON. */
package io.stitchgraph.http.endpoint;
