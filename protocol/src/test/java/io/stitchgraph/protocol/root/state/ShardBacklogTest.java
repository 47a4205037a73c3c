package io.stitchgraph.protocol.root.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.message.VersionAssignment;
import io.stitchgraph.storage.history.DeltaBlock;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardBacklogTest {
    private static final int LAST_VERSION = 14;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 7, 8, 13, 14, 15})
    void trimLeavesOnlyLaterBlocksAndAssignments(int retainedVersion) {
        ShardBacklog backlog = createBacklog(0);
        ShardBacklog expected = createBacklog(retainedVersion);

        backlog.trim(retainedVersion / 2, retainedVersion / 2);
        backlog.trim(retainedVersion, retainedVersion);

        assertThat(backlog.copyBlocks())
                .map(DeltaBlock::version)
                .isEqualTo(
                        expected.copyBlocks().stream().map(DeltaBlock::version).toList());
        assertThat(backlog.listAssignmentsAfter(0)).isEqualTo(expected.listAssignmentsAfter(0));
        assertThat(backlog.getMemoryBytes()).isEqualTo(expected.getMemoryBytes());
        assertThat(backlog.copy().getMemoryBytes()).isEqualTo(expected.getMemoryBytes());
        assertThat(backlog.getTrimmedVersion()).isEqualTo(retainedVersion / 2L * 2);
    }

    /** Each even version after afterVersion has a block of its own size, and an assignment that ends at that index. */
    private static ShardBacklog createBacklog(int afterVersion) {
        var backlog = new ShardBacklog(0);
        LongStream.rangeClosed(afterVersion + 1L, LAST_VERSION)
                .filter(version -> version % 2 == 0)
                .forEach(version -> {
                    backlog.addBlock(new DeltaBlock(version, new byte[(int) version]));
                    backlog.addAssignment(new VersionAssignment(version - 2, version, 1, version));
                });
        return backlog;
    }
}
