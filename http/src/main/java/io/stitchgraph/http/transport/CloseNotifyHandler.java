package io.stitchgraph.http.transport;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.internal.tcnative.SSL;
import io.netty.util.ReferenceCountUtil;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import javax.net.ssl.SSLEngine;

/**
 * Makes a client's close_notify end only the input of a TLS engine, and discards later input, which SslHandler would buffer
 * without a bound. It must precede that handler. Owned by the channel's HTTP thread.
 */
public final class CloseNotifyHandler extends ChannelInboundHandlerAdapter {
    /** BoringSSL can write after close_notify. Netty's engine closes the output then, unless this field is already set. */
    private static final VarHandle RECEIVED_SHUTDOWN = findShutdownField();

    private final SSLEngine engine;
    private boolean isInputClosed;

    /** engine must not have received any input. */
    public CloseNotifyHandler(SSLEngine engine) {
        this.engine = engine;
        if (engine instanceof ReferenceCountedOpenSslEngine nativeEngine) {
            RECEIVED_SHUTDOWN.set(nativeEngine, true);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (isInputClosed || engine.isInboundDone()) {
            ReferenceCountUtil.release(message);
            return;
        }
        context.fireChannelRead(message);
        if (engine instanceof ReferenceCountedOpenSslEngine nativeEngine && hasReceivedCloseNotify(nativeEngine)) {
            isInputClosed = true;
            // SslHandler fires this event only for the JDK's engine.
            context.fireUserEventTriggered(SslCloseCompletionEvent.SUCCESS);
        }
    }

    private static boolean hasReceivedCloseNotify(ReferenceCountedOpenSslEngine engine) {
        long sslPointer = engine.sslPointer();
        return sslPointer != 0 && (SSL.getShutdown(sslPointer) & SSL.SSL_RECEIVED_SHUTDOWN) != 0;
    }

    private static VarHandle findShutdownField() {
        try {
            return MethodHandles.privateLookupIn(ReferenceCountedOpenSslEngine.class, MethodHandles.lookup())
                    .findVarHandle(ReferenceCountedOpenSslEngine.class, "receivedShutdown", boolean.class);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot access ReferenceCountedOpenSslEngine.receivedShutdown", exception);
        }
    }
}
