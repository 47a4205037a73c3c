package io.stitchgraph.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Knows which topic a partition's records come from. A record has only its topic's name, which a deleted topic passes on to
 * a new one. But if the name has the same id before a record is fetched and afterwards, the record has that id. Owned by
 * the task's thread.
 */
final class SourceTopics {
    private final Function<String, Uuid> readTopicId;
    private final Set<TopicPartition> partitions = new HashSet<>();
    private final Map<TopicPartition, Uuid> topicIds = new HashMap<>();

    /** @param readTopicId throws UnknownTopicOrPartitionException if no topic has the name */
    SourceTopics(Function<String, Uuid> readTopicId) {
        this.readTopicId = readTopicId;
    }

    void addPartitions(Collection<TopicPartition> newPartitions) {
        partitions.addAll(newPartitions);
    }

    void removePartitions(Collection<TopicPartition> oldPartitions) {
        oldPartitions.forEach(partitions::remove);
        oldPartitions.forEach(topicIds::remove);
    }

    /** Reads the ids again, and returns the partitions whose id has changed. A deleted topic keeps its id. */
    Set<TopicPartition> refreshIds() {
        Map<String, Uuid> idsByName = new HashMap<>();
        for (String name :
                partitions.stream().map(TopicPartition::topic).distinct().toList()) {
            try {
                idsByName.put(name, readTopicId.apply(name));
            } catch (UnknownTopicOrPartitionException e) {
                // The records that were fetched before the deletion are still applied.
            }
        }
        Set<TopicPartition> replacedPartitions = new HashSet<>();
        for (TopicPartition partition : partitions) {
            Uuid id = idsByName.get(partition.topic());
            if (id != null && !id.equals(Objects.requireNonNullElse(topicIds.put(partition, id), id))) {
                replacedPartitions.add(partition);
            }
        }
        return replacedPartitions;
    }

    Uuid getTopicId(TopicPartition partition) {
        return topicIds.computeIfAbsent(partition, ignored -> readTopicId.apply(partition.topic()));
    }
}
