package io.stitchgraph.core.label;

/** The kinds of records in the chunks of a {@link LabelBase}, in their order of appearance. The ordinals are stored. */
enum BaseRecord {
    /** The {@link LabelBase}, and the last activation up to its version. */
    HEADER,
    /** A live home label: the difference to the previous sequence number, size, banned count and shard set. */
    SUMMARY,
    /** The highest sequence number of a home label at the base's version. */
    LAST_SEQUENCE,
    /** The label of the following records. */
    LABEL,
    /** The increase of the version of the following records. */
    VERSION,
    /** A key. */
    NODE,
    /** A key that a split has moved to the label, and the node's first version. */
    MOVED_NODE,
    /** The label that is absorbed. */
    LINK,
    /** The home label is live, although its first member has left. */
    GROUP,
    /** A key that is banned at the base's version, and the versions of its changes. These are in the order of a listing. */
    BANNED_NODE,
    /** A key, its new state and the version. These are in the order of the changes. */
    BAN_CHANGE
}
