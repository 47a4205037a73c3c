package io.stitchgraph.protocol.upgrade;

import static io.stitchgraph.protocol.cluster.ServerContext.MILLISECOND;
import static io.stitchgraph.protocol.message.Messenger.FOUNDING_STAMP;
import static io.stitchgraph.protocol.message.Messenger.NO_STAMP;

import io.stitchgraph.protocol.api.OperationService;
import io.stitchgraph.protocol.cluster.CoalescingTask;
import io.stitchgraph.protocol.cluster.ServerContext;
import io.stitchgraph.protocol.message.Message;
import io.stitchgraph.protocol.message.MessageRouter;
import io.stitchgraph.protocol.message.MigrationMessage;
import io.stitchgraph.protocol.message.MigrationMessage.Inventory;
import io.stitchgraph.protocol.message.MigrationMessage.Query;
import io.stitchgraph.protocol.message.MigrationMessage.Report;
import io.stitchgraph.protocol.placement.Placement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's part in the migration, which gives the data directories of release 0.5.0 and earlier a <em>stamp</em>: a number
 * that proves that they have been compared with each other. Every frame has its sender's stamp, and only a server with the same
 * one accepts it. Without a stamp, a server loads its replicas as if it were cut off, and neither votes nor serves. Owned by the event loop.
 *
 * <p>A server takes a stamp in one of three ways:
 *
 * <ul>
 *   <li>As the coordinator, once every server has prepared it.
 *   <li>From any frame, if it has prepared that stamp. The frame proves that the coordinator has committed it.
 *   <li>From any frame, if it has no data and the stamp is higher than its own. A new directory has the lowest stamp.
 * </ul>
 *
 * <p>The server with the newest placement and then the lowest id coordinates. Several may try at first, but only one can commit: a
 * server discards its own attempt when it answers another's, and answers none after its commit.
 */
public final class Migration {
    private static final Logger LOGGER = LoggerFactory.getLogger(Migration.class);
    private static final long POLL_NANOS = 100 * MILLISECOND;
    private static final long COORDINATOR_TIMEOUT_NANOS = 1000 * MILLISECOND;

    /** Keeps all servers of a large cluster from connecting to each other at once. */
    private static final long RANK_DELAY_NANOS = 20 * MILLISECOND;

    private static final long MIN_LOG_INTERVAL_NANOS = 2000 * MILLISECOND;

    private final ServerContext context;
    private final LocalData data;
    private final OperationService operations;
    private final StampStore store;
    private final DataInspector inspector;
    private final CoalescingTask pollTask;
    private final Set<Long> preparedStamps;
    private final Set<Integer> otherStampIds = new HashSet<>();
    private final Map<Integer, Long> announcedNanosByPeer = new HashMap<>();
    private List<Integer> excludedIds = List.of();
    private @Nullable MigrationCoordinator coordinator;
    private long followedNanos;
    private long loggedNanos;
    private String loggedProgress = "";

    /** Construct it before any replica starts. Blocks. */
    public Migration(ServerContext context, LocalData data, OperationService operations) {
        this.operations = operations;
        this.context = context;
        this.data = data;
        store = new StampStore(context.platform().dataDirectory());
        inspector = new DataInspector(context, data);
        pollTask = new CoalescingTask(context, this::pollServers);
        preparedStamps = new HashSet<>();
        context.messenger().setStamp(store.readStamp());
        context.messenger().setStampListener(this::handleOtherStamp);
        if (getStamp() == NO_STAMP) {
            preparedStamps.addAll(store.listPreparedStamps());
            followedNanos = context.getNanoTime();
            loggedNanos = followedNanos - MIN_LOG_INTERVAL_NANOS;
            reportProgress(
                    "this data directory is from an earlier release, and must be compared with those of all servers");
            pollTask.runWithin(POLL_NANOS);
        }
    }

    public void registerHandlers(MessageRouter router) {
        router.addHandler(MigrationMessage.class, this::handleMessage);
    }

    /** Lets the migration finish without serverIds, whose data directories then never get the stamp. */
    public void excludeServers(List<Integer> serverIds) {
        excludedIds = List.copyOf(serverIds);
    }

    private long getStamp() {
        return context.messenger().getStamp();
    }

    /** Called for each frame that this server's stamp does not admit. The frame is delivered if this takes its stamp. */
    private void handleOtherStamp(int senderId, long peerStamp, List<Message> messages) {
        if (peerStamp > getStamp() && (preparedStamps.contains(peerStamp) || data.hasNoData())) {
            commitStamp(peerStamp);
            return;
        }
        for (Message message : messages) {
            if (message instanceof MigrationMessage migration) {
                handleMessage(senderId, migration);
            }
        }
        if (getStamp() != NO_STAMP && peerStamp != NO_STAMP) {
            if (peerStamp != FOUNDING_STAMP && data.hasLoadedVersions() && !data.hasNoData()) {
                recordOtherStamp(senderId);
            }
            Long announcedNanos = announcedNanosByPeer.get(senderId);
            if (!messages.isEmpty()
                    && (announcedNanos == null || context.getNanoTime() - announcedNanos > POLL_NANOS)) {
                announceStamp(senderId);
            }
        }
    }

    private void handleMessage(int senderId, MigrationMessage message) {
        switch (message) {
            case Query query -> context.send(senderId, answerQuery(senderId, query));
            case Report report -> {
                if (coordinator != null) {
                    coordinator.handleReport(senderId, report);
                }
            }
        }
    }

    private Report answerQuery(int senderId, Query query) {
        if (getStamp() != NO_STAMP) {
            // An empty server has nothing to compare, and will take the stamp without having prepared it.
            return data.hasNoData()
                    ? new Report(excludedIds, "", inspector.createEmptyInventory(), List.of(), query.stamp())
                    : createBareReport(
                            data.hasLoadedVersions()
                                    ? "has finished a migration without the data directory of server " + senderId
                                    : "");
        }
        if (senderId != context.serverId()) {
            if (excludedIds.contains(senderId) || !isPreferred(senderId, query.placementEpoch())) {
                return createBareReport("");
            }
            coordinator = null;
            followedNanos = context.getNanoTime();
        }
        reportProgress(query.progress());
        Inventory inventory = inspector.findInventory();
        if (inventory == null || inventory.id() != query.inventoryId()) {
            return new Report(excludedIds, inspector.getProblem(), inventory, List.of(), NO_STAMP);
        }
        if (query.stamp() != NO_STAMP && preparedStamps.add(query.stamp())) {
            store.prepareStamp(query.stamp());
        }
        return new Report(
                excludedIds,
                inspector.getProblem(),
                inventory,
                inspector.requestDigests(query.probes()),
                query.stamp());
    }

    private Report createBareReport(String problem) {
        return new Report(excludedIds, problem, null, List.of(), NO_STAMP);
    }

    private boolean isPreferred(int peerId, long peerEpoch) {
        long ownEpoch = data.createAnnouncement().placement().epoch();
        return peerEpoch > ownEpoch || (peerEpoch == ownEpoch && peerId < context.serverId());
    }

    private void pollServers() {
        if (getStamp() != NO_STAMP) {
            return;
        }
        pollTask.runWithin(POLL_NANOS);
        Placement placement = data.createAnnouncement().placement();
        long rank = placement.servers().stream()
                .filter(server -> server.id() < context.serverId())
                .count();
        long silenceNanos = context.getNanoTime() - followedNanos;
        if (coordinator == null && silenceNanos > COORDINATOR_TIMEOUT_NANOS + rank * RANK_DELAY_NANOS) {
            coordinator = new MigrationCoordinator(context);
        }
        if (coordinator == null) {
            return;
        }
        Set<Integer> allExcludedIds = coordinator.listExcludedIds();
        if (allExcludedIds.contains(context.serverId())) {
            reportProgress("this server is excluded with --without-server. To use it again, empty its data directory");
            return;
        }
        long stamp = coordinator.advanceMigration(placement);
        if (stamp != NO_STAMP) {
            if (!allExcludedIds.isEmpty()) {
                LOGGER.warn("The migration has excluded the data directories of servers {} for good", allExcludedIds);
            }
            commitStamp(stamp);
            placement.servers().forEach(server -> announceStamp(server.id()));
        }
    }

    /** Blocks the loop once, so that no frame of the stamp is handled before the stamp is durable. */
    private void commitStamp(long stamp) {
        store.writeStamp(stamp);
        if (getStamp() == NO_STAMP) {
            LOGGER.info("The migration has finished with stamp={}", Long.toHexString(stamp));
            if (data.getRoot() != null) {
                new MigrationAudit(context, operations, stamp).scheduleRequest();
            }
        }
        context.messenger().setStamp(stamp);
        context.view().setMigrationWait(null);
        coordinator = null;
        preparedStamps.clear();
        inspector.releaseData();
    }

    private void announceStamp(int peerId) {
        if (peerId != context.serverId()) {
            announcedNanosByPeer.put(peerId, context.getNanoTime());
            byte[] frame = context.messenger().encodeFrame(List.of());
            context.platform().network().sendFrame(peerId, frame, frame.length);
        }
    }

    /** Only a majority of the root makes this server diverged, so that no single peer can stop it. */
    private void recordOtherStamp(int peerId) {
        if (!otherStampIds.add(peerId)) {
            return;
        }
        LOGGER.warn("server {} is ignored: its data directory is from another migration of this cluster", peerId);
        List<Integer> rootIds = context.view().getPlacement().root().target();
        if (rootIds.stream().filter(otherStampIds::contains).count() > rootIds.size() / 2) {
            String reason = "diverged: this data directory is from another migration of this cluster than those of the"
                    + " root's servers. Save it, because it may hold the only copy of acknowledged writes, and then empty it";
            LOGGER.error("{}", reason);
            context.view().setDivergence(reason);
        }
    }

    private void reportProgress(String progress) {
        context.view().setMigrationWait("migrating: " + progress);
        if (!progress.equals(loggedProgress) && context.getNanoTime() - loggedNanos >= MIN_LOG_INTERVAL_NANOS) {
            loggedProgress = progress;
            loggedNanos = context.getNanoTime();
            LOGGER.info("migrating: {}", progress);
        }
    }
}
