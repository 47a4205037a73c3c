package io.stitchgraph.http.request;

/** The rights of a token. Each role includes the rights of the roles before it. */
public enum Role {
    READ,
    WRITE,
    ADMIN
}
