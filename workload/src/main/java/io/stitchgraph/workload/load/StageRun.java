package io.stitchgraph.workload.load;

import io.stitchgraph.workload.check.AnswerChecker;
import io.stitchgraph.workload.check.WriteLedger;
import io.stitchgraph.workload.check.WrongAnswerException;
import io.stitchgraph.workload.load.Sender.AnswerDecoder;
import io.stitchgraph.workload.load.Sender.Attempt;
import io.stitchgraph.workload.load.Stage.Phase;
import io.stitchgraph.workload.report.Measure;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One worker's part of one stage: it sends requests when they are due, checks the responses and retries failed writes.
 * Owned by the worker's event loop. Times are nanoseconds since the stage's start.
 *
 * <p>A request is created only when its pool has capacity, so a write that is never sent claims no payment. A claimed
 * payment is sent until it is acknowledged.
 */
final class StageRun {
    /** New writes wait while a worker has this many unacknowledged edges. */
    private static final int MAX_PENDING_EDGES = 100_000;

    /** Limits the time for which sending keeps the loop from reading responses. */
    private static final int MAX_SENDS_PER_BURST = 16;

    /** In a closed loop, writes wait while the reads are this many requests' worth of queries behind. */
    private static final int MAX_QUERY_BACKLOG_REQUESTS = 16;

    private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int MAX_RETRY_DOUBLINGS = 6;

    /** The time for which writes are still retried after the last request's timeout. */
    private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** isDrained is true if every write that was sent is acknowledged. The recorder no longer changes. */
    record Result(StageRecorder recorder, boolean isDrained) {}

    /** The new requests of one kind, which sender creates and sends, given their scheduled time. */
    private record Source(Measure measure, Arrivals arrivals, Sender pool, LongConsumer sender) {}

    final CompletableFuture<Result> result = new CompletableFuture<>();
    private final Worker worker;
    private final Stage stage;
    private final long originNanos;
    private final long timeoutNanos;
    private final WriteLedger ledger;
    private final Writes writes;
    private final Reads reads;
    private final StageRecorder recorder;
    private final List<Source> sources;

    /** Built writes, retries, later pages of listings and the bridge. They go before new writes, through the write pool. */
    private final PriorityQueue<Request> queuedRequests =
            new PriorityQueue<>(Comparator.comparingLong(request -> request.readyNanos));

    /** The write that is being built. The next one waits for it. */
    private Writes.@Nullable Builder builder;

    private int inFlightCount;
    private int pendingWriteCount;
    private double queryBacklog;

    StageRun(Worker worker, Stage stage, long originNanos) {
        this.worker = worker;
        this.stage = stage;
        this.originNanos = originNanos;
        timeoutNanos = worker.settings.timeout().toNanos();
        ledger = worker.oracle.getLedger();
        AnswerChecker checker = new AnswerChecker(worker.oracle);
        writes = new Writes(worker.oracle.getGraph(), checker, stage.search(), worker.tally.searchSample);
        reads = new Reads(worker.oracle, checker);
        recorder = new StageRecorder(stage, timeoutNanos);
        Arrivals listingArrivals = new Arrivals.Poisson(stage.phases(), _ -> stage.listingRate());
        // An earlier source has priority on its pool. In a closed loop a query is always due, so listings come first.
        sources = List.of(
                new Source(Measure.LISTING, listingArrivals, worker.readPool, this::sendListing),
                new Source(Measure.READ, createQueryArrivals(), worker.readPool, this::sendQuery),
                new Source(Measure.WRITE_CHECK, createWriteArrivals(), worker.writePool, this::sendWrite));
        List<Phase> steps = stage.getMeasuredPhases();
        if (worker.index == 0 && worker.settings.graph().giantCount() > 1 && !steps.isEmpty()) {
            enqueue(
                    writes.createBridge(),
                    (steps.getLast().startNanos() + steps.getLast().endNanos()) / 2);
        }
    }

    long getNowNanos() {
        return System.nanoTime() - originNanos;
    }

    /** Returns when to call this again, or NEVER if only a response or a new connection can make a request sendable. */
    long sendDueRequests() {
        if (result.isDone()) {
            return Stage.NEVER;
        }
        try {
            continueWrite();
            long nowNanos = getNowNanos();
            long nextNanos = nowNanos < 0 ? 0 : sendQueuedRequests(nowNanos);
            for (int index = 0; index < sources.size() && nowNanos >= 0; index++) {
                nextNanos = Math.min(nextNanos, sendNewRequests(sources.get(index), nowNanos));
            }
            return builder == null ? nextNanos : nowNanos;
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
            return Stage.NEVER;
        }
    }

    void recordReceiveDelay(Attempt attempt, long delayNanos) {
        if (!result.isDone()) {
            recorder.recordDelay(Measure.RECEIVE_DELAY, attempt.request().scheduledNanos, delayNanos);
        }
    }

    /** arrivalNanos is a value of System.nanoTime. */
    void handleAnswer(Attempt attempt, AnswerDecoder decoder, long arrivalNanos) {
        inFlightCount--;
        try {
            checkAnswer(attempt, decoder, arrivalNanos - originNanos);
        } catch (RuntimeException e) {
            result.completeExceptionally(e);
        }
        sendDueRequests();
    }

    void handleFailure(Attempt attempt, String cause) {
        if (result.isDone()) {
            return;
        }
        long nowNanos = getNowNanos();
        Request request = attempt.request();
        inFlightCount--;
        worker.tally.failedAttemptCount.increment();
        recorder.recordFailure(request, cause, nowNanos);
        if (request.isWrite()) {
            request.readyNanos = nowNanos + (RETRY_DELAY_NANOS << Math.min(request.failureCount, MAX_RETRY_DOUBLINGS));
            request.failureCount++;
            queuedRequests.add(request);
        }
    }

    void checkCompletion() {
        long nowNanos = getNowNanos();
        boolean isStreamExhausted = stage.concurrency() > 0 && ledger.getSentPosition() >= stage.endPosition();
        boolean hasArrivals =
                sources.stream().anyMatch(source -> source.arrivals().getDueNanos(nowNanos) != Stage.NEVER);
        if (result.isDone() || (nowNanos < stage.getEndNanos() && !isStreamExhausted)) {
            return;
        }
        if (!hasArrivals && builder == null && inFlightCount == 0 && queuedRequests.isEmpty()) {
            result.complete(new Result(recorder, true));
        } else if (nowNanos - stage.getEndNanos() > 2 * timeoutNanos + DRAIN_NANOS) {
            queuedRequests.forEach(request -> recorder.recordFailure(request, "abandoned", nowNanos));
            result.complete(new Result(recorder, false));
        }
    }

    private Arrivals createWriteArrivals() {
        if (stage.concurrency() == 0) {
            return new Arrivals.Poisson(stage.phases(), phase -> phase.edgeRate() / stage.getEdgesPerRequest());
        }
        int threadCount = worker.settings.threadCount();
        int concurrency = Math.ceilDiv(stage.concurrency() - worker.index, threadCount);
        double queriesPerWrite = stage.getEdgesPerRequest() * stage.queriesPerEdge();
        return new Arrivals.Conditional(
                stage.getEndNanos(),
                () -> pendingWriteCount < concurrency
                        && queryBacklog < 1 + MAX_QUERY_BACKLOG_REQUESTS * queriesPerWrite
                        && ledger.getSentPosition() < stage.endPosition(),
                () -> queryBacklog += queriesPerWrite);
    }

    private Arrivals createQueryArrivals() {
        return stage.concurrency() == 0
                ? new Arrivals.Poisson(stage.phases(), phase -> phase.edgeRate() * stage.queriesPerEdge())
                : new Arrivals.Conditional(stage.getEndNanos(), () -> queryBacklog >= 1, () -> queryBacklog--);
    }

    /** Returns when to look at the queue again, or NEVER if a response or a tick will do so. */
    private long sendQueuedRequests(long nowNanos) {
        for (int count = 0; !queuedRequests.isEmpty() && worker.writePool.hasCapacity(); count++) {
            long readyNanos = queuedRequests.element().readyNanos;
            if (readyNanos > nowNanos || count == MAX_SENDS_PER_BURST) {
                return readyNanos;
            }
            send(queuedRequests.remove(), worker.writePool);
        }
        return Stage.NEVER;
    }

    /** Returns when to look at the source again, or NEVER if a response or a tick will do so. */
    private long sendNewRequests(Source source, long nowNanos) {
        for (int sentCount = 0; ; ) {
            long dueNanos = source.arrivals().getDueNanos(nowNanos);
            if (dueNanos > nowNanos || sentCount == MAX_SENDS_PER_BURST) {
                return dueNanos;
            }
            if (nowNanos - dueNanos > timeoutNanos) {
                source.arrivals().advance();
                recordUnsent(source.measure(), dueNanos);
            } else if (source.pool().hasCapacity() && !isThrottled(source)) {
                source.arrivals().advance();
                source.sender().accept(dueNanos);
                sentCount++;
            } else {
                return Stage.NEVER;
            }
        }
    }

    private boolean isThrottled(Source source) {
        return source.measure() == Measure.WRITE_CHECK
                && (builder != null
                        || (stage.concurrency() == 0
                                && pendingWriteCount * stage.getEdgesPerRequest() >= MAX_PENDING_EDGES));
    }

    private void sendWrite(long scheduledNanos) {
        WriteLedger.Claim claim = ledger.claimPayments(stage.paymentsPerRequest(), stage.endPosition());
        if (claim == null) {
            recordUnsent(Measure.WRITE_CHECK, scheduledNanos);
            return;
        }
        builder = writes.createBuilder(claim, scheduledNanos);
        continueWrite();
    }

    private void continueWrite() {
        Writes.Builder current = builder;
        if (current != null && current.addPayments()) {
            builder = null;
            for (Request request : current.createRequests()) {
                enqueue(request, current.scheduledNanos);
                sendQueuedRequests(getNowNanos());
            }
        }
    }

    private void sendQuery(long scheduledNanos) {
        Request request = reads.createQuery();
        request.scheduledNanos = scheduledNanos;
        send(request, worker.readPool);
    }

    private void sendListing(long scheduledNanos) {
        Request request = reads.createListing();
        if (request != null) {
            request.scheduledNanos = scheduledNanos;
            send(request, worker.readPool);
        }
    }

    private void recordUnsent(Measure measure, long scheduledNanos) {
        recorder.recordMiss(List.of(measure), scheduledNanos, "never sent", getNowNanos());
    }

    private void enqueue(Request request, long scheduledNanos) {
        request.scheduledNanos = scheduledNanos;
        request.readyNanos = scheduledNanos;
        queuedRequests.add(request);
    }

    private void send(Request request, Sender pool) {
        boolean isFirstSend = !request.wasSent;
        request.wasSent = true;
        inFlightCount++;
        pendingWriteCount += isFirstSend && request.isWrite() ? 1 : 0;
        pool.send(request, request.takeSnapshot(ledger));
        if (isFirstSend) {
            recorder.recordDelay(Measure.SEND_DELAY, request.scheduledNanos, getNowNanos() - request.scheduledNanos);
        }
    }

    private void checkAnswer(Attempt attempt, AnswerDecoder decoder, long nowNanos) {
        if (result.isDone()) {
            return;
        }
        Request request = attempt.request();
        if (request.isWrite()) {
            pendingWriteCount--;
            request.acknowledge(ledger);
            worker.tally.acknowledgedEdgeCount.add(request instanceof Writes.EdgeWrite write ? write.edgeCount : 0);
        }
        worker.tally.checkedAnswerCount.increment();
        try {
            Answer answer = decoder.decodeAnswer();
            if (request.isWrite()) {
                ledger.recordVersion(answer.getVersion());
            }
            AnswerChecker.checkFreshness(answer.getVersion(), attempt.snapshot());
            if (!request.checkAnswer(answer, attempt.snapshot())) {
                enqueue(request, request.scheduledNanos);
                return;
            }
        } catch (WrongAnswerException e) {
            worker.tally.recordWrongAnswer(
                    "%s on %s: %s".formatted(request.operation, attempt.destination(), e.getMessage()));
        }
        recorder.recordSuccess(request, nowNanos);
    }
}
