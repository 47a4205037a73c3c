package io.stitchgraph.workload.load;

import io.stitchgraph.client.PageIterator;
import io.stitchgraph.client.ReadMode;
import io.stitchgraph.client.StitchgraphClient;
import io.stitchgraph.client.StitchgraphException;
import io.stitchgraph.workload.check.AnswerChecker;
import io.stitchgraph.workload.check.ListingChecker;
import io.stitchgraph.workload.check.Oracle;
import io.stitchgraph.workload.check.WriteLedger;
import io.stitchgraph.workload.check.WrongAnswerException;
import io.stitchgraph.workload.graph.Node;
import io.stitchgraph.workload.report.BenchmarkReport.Transfer;
import java.time.Duration;
import java.util.concurrent.Callable;

/** Lists and checks the giant component over and over during an interval of System.nanoTime. Runs on its own thread. */
final class GiantLister implements Callable<Transfer> {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final ClusterAccess access;
    private final Oracle oracle;
    private final Tally tally;
    private final long startNanos;
    private final long endNanos;
    private long memberCount;

    GiantLister(ClusterAccess access, Oracle oracle, Tally tally, long startNanos, long endNanos) {
        this.access = access;
        this.oracle = oracle;
        this.tally = tally;
        this.startNanos = startNanos;
        this.endNanos = endNanos;
    }

    @Override
    public Transfer call() throws InterruptedException {
        long failureCount = 0;
        try (StitchgraphClient client =
                new StitchgraphClient(access.createClientOptions().setIoThreadCount(1))) {
            Thread.sleep(Duration.ofNanos(startNanos - System.nanoTime()));
            while (System.nanoTime() - endNanos < 0) {
                try {
                    listMembers(client);
                } catch (StitchgraphException _) {
                    failureCount++;
                    Thread.sleep(RETRY_DELAY);
                } catch (WrongAnswerException e) {
                    tally.recordWrongAnswer("listing of the giant: " + e.getMessage());
                }
            }
            return new Transfer(memberCount, (double) (System.nanoTime() - startNanos) / 1e9, failureCount);
        }
    }

    private void listMembers(StitchgraphClient client) throws WrongAnswerException {
        Node node = oracle.getGraph().getGiant(0).getNode(0);
        WriteLedger.Snapshot snapshot = oracle.getLedger().takeSnapshot(WriteLedger.Claim.EMPTY);
        PageIterator<String> members =
                client.listMembers(oracle.getGraph().getKeyCodec().formatKey(node), false, ReadMode.FRESH);
        tally.checkedAnswerCount.increment();
        AnswerChecker.checkFreshness(members.getFirstPage().version(), snapshot);
        ListingChecker checker = new ListingChecker(
                oracle, node, snapshot, members.getFirstPage().size());
        while (members.hasNext()) {
            checker.checkMember(members.next());
            if (++memberCount % 1024 == 0 && System.nanoTime() - endNanos >= 0) {
                return;
            }
        }
        checker.checkCompleteness();
    }
}
