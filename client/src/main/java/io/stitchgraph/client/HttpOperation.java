package io.stitchgraph.client;

import java.util.function.Function;

/** An operation that the streaming protocol lacks. */
record HttpOperation<T>(Request request, Request repeatedRequest, Function<Call.Body, T> decoder)
        implements Operation<T> {
    HttpOperation(Request request, Function<Call.Body, T> decoder) {
        this(request, request, decoder);
    }

    @Override
    public Request encodeRepeat(Request firstRequest) {
        return repeatedRequest;
    }

    @Override
    public String getName() {
        return request.method() + " "
                + request.target().replaceFirst("(/\\d+|(?<=operations)/\\w+-\\w+)?(\\?.*)?$", "");
    }

    @Override
    public Request.Kind getKind() {
        return request.kind();
    }

    @Override
    public Request encodeRequest() {
        return request;
    }

    @Override
    public T decodeBody(Call.Body body) {
        return decoder.apply(body);
    }
}
