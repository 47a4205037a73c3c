package io.stitchgraph.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stitchgraph.protocol.message.ExcludedServers;
import io.stitchgraph.protocol.placement.Placement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ViewSnapshotTest {
    private final ClusterView view = new RecordingServer(0, 9, 25, 0).context.view();
    private final ClusterView copy = view.createCopy();
    private final ClusterView.Snapshot first = view.takeSnapshot();

    @Test
    void hasNoFinalFieldThatSnapshotsWouldMiss() {
        assertThat(Arrays.stream(ClusterView.class.getDeclaredFields())
                        .filter(field -> (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == Modifier.FINAL)
                        .map(Field::getName)
                        .filter(name -> !name.endsWith("Listeners")))
                .containsExactlyInAnyOrder("serverId", "settings");
    }

    @Test
    void keepsLaterChangesOutOfSnapshot() {
        int leaderId = view.getLeader(1);
        List<Integer> nearestIds = listNearestHosts(view);

        view.setLeader(1, leaderId + 1);
        view.setSuspension(2, "recovery", 0);
        view.setExcludedServers(createExclusion(nearestIds));
        copy.applySnapshot(first, first);

        assertThat(listNearestHosts(view)).isNotEqualTo(nearestIds);
        assertThat(listNearestHosts(copy)).isEqualTo(nearestIds);
        assertThat(copy.getLeader(1)).isEqualTo(leaderId);
        assertThat(copy.hasSuspendedGroup(0)).isFalse();
    }

    @Test
    void passesChangesToCopyAndItsListeners() {
        List<String> events = new ArrayList<>();
        copy.addLeaderListener(groupId -> events.add("leader of " + groupId));
        copy.addExclusionListener(() -> events.add("exclusion"));
        view.setLeader(1, 8);
        view.setLeader(Placement.ROOT, 7);
        view.setSuspension(2, "recovery", 0);
        view.setDraining(true);

        copy.applySnapshot(first, view.takeSnapshot());

        assertThat(events).containsExactly("leader of " + Placement.ROOT, "leader of 1", "exclusion");
        assertThat(copy.getLeader(1)).isEqualTo(8);
        assertThat(copy.findSuspensionReason(2, 0)).isEqualTo("recovery");
        assertThat(copy.getAvoidedIds()).containsExactly(0);
    }

    @Test
    void keepsLeaderAndVersionThatCopyHasLearned() {
        copy.setLeader(1, 8);
        copy.observeVersion(20);
        view.setLeader(2, 8);
        view.observeVersion(10);

        copy.applySnapshot(first, view.takeSnapshot());

        assertThat(view.getLeader(1)).isNotEqualTo(8);
        assertThat(copy.getLeader(1)).isEqualTo(8);
        assertThat(copy.getLatestVersion()).isEqualTo(20);
    }

    private static List<Integer> listNearestHosts(ClusterView view) {
        return IntStream.range(0, 4).mapToObj(view::getNearestHost).toList();
    }

    private static ExcludedServers createExclusion(List<Integer> unreadyIds) {
        return new ExcludedServers(1, unreadyIds, List.of(), false);
    }
}
