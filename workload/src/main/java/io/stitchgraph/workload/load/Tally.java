package io.stitchgraph.workload.load;

import io.stitchgraph.workload.report.BenchmarkReport.Answers;
import io.stitchgraph.workload.search.SearchSample;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** The counts that all threads of one benchmark share, over all of its stages. Thread-safe. */
final class Tally {
    final LongAdder checkedAnswerCount = new LongAdder();
    final LongAdder acknowledgedEdgeCount = new LongAdder();
    final LongAdder failedAttemptCount = new LongAdder();
    final LongAdder verifiedSearchCount = new LongAdder();
    final SearchSample searchSample = new SearchSample();
    private final List<String> firstWrongAnswers = new ArrayList<>();
    private long wrongAnswerCount;

    synchronized void recordWrongAnswer(String description) {
        if (wrongAnswerCount++ < Answers.MAX_DESCRIPTIONS) {
            firstWrongAnswers.add(description.replaceAll("\\p{Cc}", " "));
        }
    }

    synchronized Answers getAnswers() {
        return new Answers(
                checkedAnswerCount.sum(), verifiedSearchCount.sum(), wrongAnswerCount, List.copyOf(firstWrongAnswers));
    }
}
