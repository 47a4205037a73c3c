package io.stitchgraph.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stitchgraph.platform.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MessageRouterTest {
    private final MessageRouter router = new MessageRouter();
    private final List<String> receivers = new ArrayList<>();

    @Test
    void prefersSpecificTypeWhateverTheOrderOfRegistration() {
        router.addHandler(RecoveryCheckMessage.class, (_, _) -> receivers.add("general"));
        router.addHandler(
                RecoveryCheckMessage.FetchAssignments.class,
                fetch -> fetch.shardId() == 1,
                (_, _) -> receivers.add("specific"));
        router.addObserver(RecoveryCheckMessage.FetchPositions.class, (_, _) -> receivers.add("observer"));

        router.handleMessage(0, new RecoveryCheckMessage.FetchAssignments(1));
        router.handleMessage(0, new RecoveryCheckMessage.FetchAssignments(2));
        router.handleMessage(0, new RecoveryCheckMessage.FetchPositions(1));

        assertThat(receivers).containsExactly("specific", "general", "observer", "general");
    }

    @Test
    void rejectsMessageWithoutHandler() {
        assertThatThrownBy(() -> router.handleMessage(0, new RecoveryCheckMessage.FetchPositions(1)))
                .isInstanceOf(CorruptDataException.class)
                .hasMessageContaining("FetchPositions");
    }
}
