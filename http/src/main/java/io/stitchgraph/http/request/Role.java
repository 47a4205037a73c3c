package io.stitchgraph.http.request;

/** The rights of a token. WRITE includes the rights of the roles before it, and ADMIN has all. */
public enum Role {
    READ,
    /** For a checkout service, which must not ban, list or export: see {@link Route#permitsRole}. */
    CHECK,
    WRITE,
    ADMIN
}
