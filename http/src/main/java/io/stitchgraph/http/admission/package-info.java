/** Which calls may start: tokens and roles, and the bounds on connections, memory and expensive calls. */
package io.stitchgraph.http.admission;
