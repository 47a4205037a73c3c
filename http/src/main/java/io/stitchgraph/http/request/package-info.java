/** What a request consists of in either protocol, its validation, its limits and its errors. */
package io.stitchgraph.http.request;
