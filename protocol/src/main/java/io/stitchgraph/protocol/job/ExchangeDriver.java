package io.stitchgraph.protocol.job;

import io.stitchgraph.platform.ByteReader;
import io.stitchgraph.platform.ByteWriter;
import io.stitchgraph.protocol.message.Bytes;

/**
 * Runs one {@link Exchange} on one worker. It produces records only while few of its bytes are unanswered, which bounds
 * the queues of senders and receivers. Owned by the worker's thread.
 */
final class ExchangeDriver {
    private static final int WINDOW_BLOCK_COUNT = 16;
    private static final int SLICES_PER_TASK = 8;

    private final Worker worker;
    private final Exchange exchange;
    private final Outbox outbox;
    private final Runnable onAnswered;
    private long unansweredBytes;
    private int unansweredCount;
    private boolean isProducing = true;

    /** The worker submits the first task. */
    private boolean isTaskSubmitted = true;

    /** onAnswered runs once all records of this worker have been handled. */
    ExchangeDriver(Worker worker, Exchange exchange, Runnable onAnswered) {
        this.worker = worker;
        this.exchange = exchange;
        this.onAnswered = onAnswered;
        outbox = new Outbox(worker.getWorkerCount(), worker.getBlockBytes());
    }

    void sendBlocks() {
        isTaskSubmitted = false;
        int sliceCount = 0;
        while (unansweredBytes < (long) WINDOW_BLOCK_COUNT * worker.getBlockBytes()) {
            if (outbox.hasSealedBlock()) {
                sendBlock(outbox.removeSealedBlock());
            } else if (!isProducing) {
                if (unansweredCount == 0) {
                    onAnswered.run();
                }
                return;
            } else if (!exchange.hasInput()) {
                return;
            } else if (sliceCount++ == SLICES_PER_TASK) {
                isTaskSubmitted = true;
                worker.submitTask(this::sendBlocks);
                return;
            } else if (!exchange.produceRecords(outbox)) {
                isProducing = false;
                outbox.sealBlocks(worker.getWorkerId() + 1);
            }
        }
    }

    void resumeProducing() {
        if (isProducing && !isTaskSubmitted) {
            sendBlocks();
        }
    }

    Bytes handleBlock(int senderId, Bytes records) {
        var reply = new ByteWriter();
        ByteReader reader = records.openReader();
        exchange.handleRecords(senderId, reader, reply);
        if (reader.hasRemaining()) {
            throw new IllegalStateException("handleRecords left %d bytes of a block from senderId=%d"
                    .formatted(reader.getRemaining(), senderId));
        }
        return Bytes.wrap(reply);
    }

    private void sendBlock(Outbox.Block block) {
        Bytes records = Bytes.wrap(block.records());
        if (block.receiverId() == worker.getWorkerId()) {
            handleReply(block, handleBlock(block.receiverId(), records));
            return;
        }
        unansweredCount++;
        unansweredBytes += records.length();
        worker.sendBlock(block.receiverId(), records, reply -> {
            unansweredCount--;
            unansweredBytes -= records.length();
            handleReply(block, reply);
            if (!isTaskSubmitted) {
                sendBlocks();
            }
        });
    }

    private void handleReply(Outbox.Block block, Bytes reply) {
        if (!block.tags().isEmpty()) {
            exchange.handleReply(block.tags(), reply.openReader());
        }
    }
}
