package io.stitchgraph.importer.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchPipelineTest {
    private final List<Integer> consumedItems = new ArrayList<>();

    @Test
    void passesEveryItemInOrder() {
        var pipeline = new BatchPipeline<Integer>(7, ForkJoinPool.commonPool(), consumedItems::add);
        IntStream.range(0, 10_000).forEach(pipeline::addItem);
        pipeline.flushItems();

        assertThat(consumedItems).isEqualTo(IntStream.range(0, 10_000).boxed().toList());
    }

    @Test
    void stopsProducerAndConsumerAfterFailure() {
        var failure = new IllegalStateException("refused");
        var pipeline = new BatchPipeline<Integer>(7, ForkJoinPool.commonPool(), item -> {
            if (item == 100) {
                throw failure;
            }
            consumedItems.add(item);
        });

        assertThatThrownBy(() -> IntStream.range(0, 200).forEach(pipeline::addItem))
                .isSameAs(failure);
        assertThatThrownBy(pipeline::flushItems).isSameAs(failure);
        assertThat(consumedItems).isEqualTo(IntStream.range(0, 100).boxed().toList());
    }
}
