package io.stitchgraph.client;

/** What a call asks for, and how that is written and read in HTTP. Immutable. */
interface Operation<T> {
    /** Returns the name that a {@link CallListener} sees. */
    String getName();

    Request.Kind getKind();

    /** Returns what identifies the attempts of this operation as copies, or an empty string. */
    default String getIdempotencyKey() {
        return "";
    }

    /** Throws StitchgraphException if an argument has no encoding. */
    Request encodeRequest();

    /** Returns the HTTP form for the attempts after the first, which had request. */
    default Request encodeRepeat(Request request) {
        return request;
    }

    T decodeBody(Call.Body body);
}
