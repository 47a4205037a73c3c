package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.platform.CorruptDataException;
import io.stitchgraph.platform.EventLoop;
import io.stitchgraph.platform.Network;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages. All that one iteration of the event loop sends to one server leave as one frame. A message to this
 * server is delivered later in the same iteration, without encoding. Under load, a frame of messages that {@link
 * Message#canWait} is held until the {@link FramePacer} releases it. Owned by the event loop.
 */
public final class Messenger {
    /** The stamp of a data directory from release 0.5.0 or earlier. Such a server exchanges only a {@link MigrationMessage}. */
    public static final long NO_STAMP = -1;

    /** The stamp of a new data directory, which a cluster that has never been migrated keeps. */
    public static final long FOUNDING_STAMP = 0;

    /** The first byte of a frame with FOUNDING_STAMP. */
    private static final int PLAIN_FRAME = 3;

    /** The first byte of a frame that continues with its stamp. */
    private static final int STAMPED_FRAME = 4;

    private static final int FLUSH_BYTES = 256 << 10;

    /** The cost of a frame of this size is mostly that of its bytes, so holding it saves nothing. */
    private static final int MAX_HELD_BYTES = 32 << 10;

    /** One timer serves all held frames. Most leave without it, when their peer's frame arrives. */
    private static final int TICKS_PER_INTERVAL = 4;

    /** Receives messages. */
    public interface Handler {
        void handleMessage(int senderId, Message message);
    }

    /** Marks each outgoing frame, and filters each incoming one. */
    public interface Filter {
        /** Returns the first message of the next frame to destinationId, or null. */
        default @Nullable Message createHeader(int destinationId) {
            return null;
        }

        /** Returns those messages of one frame that may be delivered. */
        default List<Message> admitMessages(int senderId, List<Message> messages) {
            return messages;
        }
    }

    /** Sees each frame that this server's stamp does not admit, and may change that stamp before the frame is dropped. */
    public interface StampListener {
        void handleOtherStamp(int senderId, long peerStamp, List<Message> messages);
    }

    /** The open frame to one server. */
    private static final class Outbox {
        final int destinationId;
        ByteWriter frame = new ByteWriter();
        boolean isListed;
        boolean isUrgent = true;
        long flushNanos;

        /** The destination has sent a frame since flushNanos. */
        boolean hasTurn;

        Outbox(int destinationId) {
            this.destinationId = destinationId;
        }
    }

    private final int serverId;
    private final EventLoop loop;
    private final @Nullable Network network;
    private final Handler handler;
    private final Int2ObjectOpenHashMap<Outbox> outboxes = new Int2ObjectOpenHashMap<>();
    private final ObjectArrayList<Outbox> openOutboxes = new ObjectArrayList<>();
    private final FramePacer pacer;
    private final Runnable tickTask = this::handleTick;
    private final Runnable flushTask = this::flushWhenQuiet;
    private Filter filter = new Filter() {};
    private StampListener stampListener = (_, _, _) -> {};
    private long stamp = FOUNDING_STAMP;
    private boolean isFlushScheduled;
    private boolean isTickScheduled;
    private boolean hasDeferredTask;
    private long frameCount;
    private long messageCount;
    private long receivedBytes;

    /** Without a network, handler receives each message that is sent, with its destinationId. */
    public Messenger(int serverId, EventLoop loop, @Nullable Network network, Handler handler) {
        this.serverId = serverId;
        this.loop = loop;
        this.network = network;
        this.handler = handler;
        pacer = new FramePacer(loop.getNanoTime());
    }

    /** Returns a messenger for a loop without connections, which passes each message and its destinationId to forwarder. */
    public static Messenger createForwarding(int serverId, EventLoop loop, Handler forwarder) {
        return new Messenger(serverId, loop, null, forwarder);
    }

    /** Sets the typical round trip to nearby servers, which bounds the pacing. 0 turns it off. */
    public void setRoundTripNanos(long roundTripNanos) {
        pacer.setRoundTripNanos(roundTripNanos);
    }

    /** Returns whether this server is above its budget of frames on a slow network. */
    public boolean isPacing() {
        return pacer.isPacing();
    }

    public void setFilter(Filter filter) {
        this.filter = filter;
    }

    public void setStampListener(StampListener listener) {
        stampListener = listener;
    }

    public long getStamp() {
        return stamp;
    }

    public void setStamp(long newStamp) {
        flushOutboxes();
        stamp = newStamp;
    }

    public void send(int destinationId, Message message) {
        loop.requireOwnership();
        if (network == null) {
            handler.handleMessage(destinationId, message);
            return;
        }
        if (destinationId == serverId) {
            defer(() -> handler.handleMessage(serverId, message));
            return;
        }
        if (stamp == NO_STAMP && !(message instanceof MigrationMessage)) {
            return;
        }
        Outbox outbox = openOutbox(destinationId);
        MessageCodec.encode(message, outbox.frame);
        messageCount++;
        outbox.isUrgent |= !message.canWait() || outbox.frame.getLength() >= MAX_HELD_BYTES;
        if (outbox.frame.getLength() >= FLUSH_BYTES) {
            flushOutbox(outbox, loop.getNanoTime());
        } else {
            scheduleFlush();
        }
    }

    /** Keeps the open frame to destinationId, if there is one, from being held. */
    public void markUrgent(int destinationId) {
        Outbox outbox = outboxes.get(destinationId);
        if (outbox != null && outbox.frame.getLength() > 0) {
            outbox.isUrgent = true;
        }
    }

    /** Returns a frame that holds only messages, without the filter's header. */
    public byte[] encodeFrame(List<? extends Message> messages) {
        var writer = writeStamp(new ByteWriter());
        messages.forEach(message -> MessageCodec.encode(message, writer));
        return writer.toByteArray();
    }

    /** Sends a message of the replication module. The caller may overwrite payload afterwards. */
    public void sendReplication(int destinationId, ByteWriter payload) {
        var bytes = new Bytes(payload.getArray(), 0, payload.getLength());
        send(destinationId, new Message.Replication(destinationId == serverId ? bytes.copy() : bytes));
    }

    /** Runs task later in this iteration, and holds back the frames so that they include what it sends. */
    public void defer(Runnable task) {
        hasDeferredTask = true;
        loop.runAfterBatch(task);
    }

    /** Delivers the messages of a frame, or none of them if it is malformed. */
    public void handleFrame(int senderId, byte[] frame) {
        receivedBytes += frame.length;
        passTurn(senderId);
        var reader = new ByteReader(frame);
        int frameType = reader.readByte();
        if (frameType != PLAIN_FRAME && frameType != STAMPED_FRAME) {
            throw new CorruptDataException("frame has frameType=" + frameType);
        }
        long peerStamp = frameType == PLAIN_FRAME ? FOUNDING_STAMP : reader.readLong();
        List<Message> messages = new ArrayList<>();
        while (reader.hasRemaining()) {
            messages.add(MessageCodec.decode(reader, Message.class));
        }
        if (!admitsStamp(peerStamp)) {
            stampListener.handleOtherStamp(senderId, peerStamp, messages);
            if (!admitsStamp(peerStamp)) {
                return;
            }
        }
        for (Message message : filter.admitMessages(senderId, messages)) {
            handler.handleMessage(senderId, message);
        }
    }

    public long getReceivedBytes() {
        return receivedBytes;
    }

    public long getFrameCount() {
        return frameCount;
    }

    public long getMessageCount() {
        return messageCount;
    }

    private void passTurn(int senderId) {
        Outbox outbox = outboxes.get(senderId);
        if (outbox != null) {
            outbox.hasTurn = true;
            if (outbox.isListed) {
                scheduleFlush();
            }
        }
    }

    private boolean admitsStamp(long peerStamp) {
        return peerStamp == stamp && stamp != NO_STAMP;
    }

    private ByteWriter writeStamp(ByteWriter frame) {
        return stamp == FOUNDING_STAMP
                ? frame.writeByte(PLAIN_FRAME)
                : frame.writeByte(STAMPED_FRAME).writeLong(stamp);
    }

    private Outbox openOutbox(int destinationId) {
        Outbox outbox = outboxes.get(destinationId);
        if (outbox == null) {
            outbox = new Outbox(destinationId);
            outboxes.put(destinationId, outbox);
        }
        if (!outbox.isListed) {
            outbox.isListed = true;
            openOutboxes.add(outbox);
        }
        if (outbox.frame.getLength() == 0) {
            writeStamp(outbox.frame);
            Message header = filter.createHeader(destinationId);
            if (header != null) {
                MessageCodec.encode(header, outbox.frame);
            }
        }
        return outbox;
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.runAfterBatch(flushTask);
        }
    }

    private void handleTick() {
        isTickScheduled = false;
        scheduleFlush();
    }

    private void flushWhenQuiet() {
        if (hasDeferredTask) {
            hasDeferredTask = false;
            loop.runAfterBatch(flushTask);
            return;
        }
        isFlushScheduled = false;
        long nowNanos = loop.getNanoTime();
        long intervalNanos = pacer.computeIntervalNanos(nowNanos);
        flushOutboxes(nowNanos, intervalNanos);
        if (!openOutboxes.isEmpty() && !isTickScheduled) {
            isTickScheduled = true;
            loop.schedule(intervalNanos / TICKS_PER_INTERVAL, tickTask);
        }
    }

    /** Sends the open frames now, so that later messages get a new header. */
    public void flushOutboxes() {
        flushOutboxes(loop.getNanoTime(), 0);
    }

    /** Sends the urgent frames, and those that are due at intervalNanos. */
    private void flushOutboxes(long nowNanos, long intervalNanos) {
        int heldCount = 0;
        for (int index = 0; index < openOutboxes.size(); index++) {
            Outbox outbox = openOutboxes.get(index);
            if (outbox.isUrgent
                    || nowNanos - outbox.flushNanos >= FramePacer.computeGapNanos(intervalNanos, outbox.hasTurn)) {
                flushOutbox(outbox, nowNanos);
            }
            outbox.isListed = outbox.frame.getLength() > 0;
            if (outbox.isListed) {
                openOutboxes.set(heldCount++, outbox);
            }
        }
        openOutboxes.size(heldCount);
    }

    private void flushOutbox(Outbox outbox, long nowNanos) {
        if (outbox.frame.getLength() == 0) {
            return;
        }
        Objects.requireNonNull(network)
                .sendFrame(outbox.destinationId, outbox.frame.getArray(), outbox.frame.getLength());
        frameCount++;
        pacer.countFrame();
        outbox.isUrgent = false;
        outbox.hasTurn = false;
        outbox.flushNanos = nowNanos;
        outbox.frame.truncate(0);
        if (outbox.frame.getArray().length > 4 * FLUSH_BYTES) {
            outbox.frame = new ByteWriter();
        }
    }
}
