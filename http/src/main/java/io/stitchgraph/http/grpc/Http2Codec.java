package io.stitchgraph.http.grpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The server side of HTTP/2, which also measures the input that it buffers. Owned by the channel's HTTP thread. */
final class Http2Codec extends Http2ConnectionHandler {
    private final long maxHeaderBlockBytes;

    private @Nullable ByteBuf decodedInput;

    /** The input that the codec has consumed after the last delivered frame, such as an unfinished header block. */
    private long undeliveredBytes;

    private int countedIndex;

    private Http2Codec(Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
        super(decoder, encoder, settings);
        maxHeaderBlockBytes = 2 * settings.maxHeaderListSize();
    }

    static Http2Codec create(Http2FrameListener listener, Http2Settings settings) {
        return new Builder().createCodec(listener, settings);
    }

    /** The listener calls it for each frame that it receives. */
    void markFrameDelivered() {
        undeliveredBytes = 0;
        if (decodedInput != null) {
            countedIndex = decodedInput.readerIndex();
        }
    }

    long getBufferedBytes() {
        ByteBuf partialFrame = internalBuffer();
        return (partialFrame.isReadable() ? partialFrame.capacity() : 0)
                + Math.min(undeliveredBytes, maxHeaderBlockBytes);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        decodedInput = input;
        countedIndex = input.readerIndex();
        try {
            super.decode(context, input, output);
        } finally {
            undeliveredBytes += input.readerIndex() - countedIndex;
            decodedInput = null;
        }
    }

    private static final class Builder extends AbstractHttp2ConnectionHandlerBuilder<Http2Codec, Builder> {
        Http2Codec createCodec(Http2FrameListener listener, Http2Settings settings) {
            return server(true)
                    .frameListener(listener)
                    .gracefulShutdownTimeoutMillis(0)
                    // Cancelling is how a client abandons a call, and admission counts the work of a cancelled stream.
                    .decoderEnforceMaxRstFramesPerWindow(0, 0)
                    // Each frame that was in flight when its stream was refused is answered with a reset.
                    .encoderEnforceMaxRstFramesPerWindow(0, 0)
                    .initialSettings(settings)
                    .build();
        }

        @Override
        protected Http2Codec build(
                Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
            return new Http2Codec(decoder, encoder, settings);
        }
    }
}
