package io.stitchgraph.http.endpoint;

import io.stitchgraph.http.request.Query;
import io.stitchgraph.http.request.Route;
import io.stitchgraph.http.transport.Exchange;

/** Passes a completely received request to its endpoint. */
public record Router(
        GraphEndpoints graph,
        RestoreEndpoints restore,
        ImportEndpoints imports,
        OperationEndpoints operations,
        OperatorEndpoints operator,
        StaticEndpoints assets)
        implements Exchange.Dispatcher {
    @Override
    public void dispatchRequest(Route route, Query query, Exchange exchange) {
        if (exchange.getRequiredVersion() == 0) {
            callEndpoint(route, query, exchange);
        } else {
            restore.requireVersion(query, exchange, () -> callEndpoint(route, query, exchange));
        }
    }

    private void callEndpoint(Route route, Query query, Exchange exchange) {
        switch (route) {
            case EDGES -> graph.writeEdges(query, exchange);
            case BANS -> graph.writeBans(query, exchange);
            case NODES -> graph.writeNodes(query, exchange);
            case CONNECTED -> graph.readConnected(query, exchange);
            case COMPONENT -> graph.readComponent(query, exchange);
            case COMPONENTS -> graph.readComponents(query, exchange);
            case PATHS -> graph.findPath(query, exchange);
            case MEMBERS -> graph.listMembers(query, exchange);
            case SUBGRAPH -> graph.listEdges(query, exchange);
            case NEIGHBORS -> graph.listNeighbors(query, exchange);
            case BAN_CHANGES -> graph.listBanChanges(query, exchange);
            case VERSION -> graph.findVersion(query, exchange);
            case CHANGES -> graph.readChanges(query, exchange);
            case HUBS -> graph.listHubs(query, exchange);
            case EXPORT -> graph.exportGraph(query, exchange);
            case STATUS -> operator.getStatus(exchange);
            case START_LOAD -> operations.startLoad(query, exchange);
            case LOAD_EDGES -> operations.stageEdges(query, exchange);
            case FINISH_LOAD_PART -> operations.finishPart(query, exchange);
            case STANDBYS -> new StandbyEndpoints(restore.service()).listStandbys(query, exchange);
            case RECORD_STANDBY -> new StandbyEndpoints(restore.service()).recordStandby(query, exchange);
            case SETTINGS -> operations.readSettings(query, exchange);
            case CHANGE_SETTINGS -> operations.changeSettings(query, exchange);
            case REMOVALS -> operations.startRemoval(query, exchange);
            case RETENTION -> operations.startRetention(query, exchange);
            case UNBLOCKS -> operations.unblockNodes(query, exchange);
            case START_AUDIT -> operations.startAudit(query, exchange);
            case OPERATIONS -> operations.listOperations(query, exchange);
            case OPERATION -> operations.getOperation(query, exchange);
            case CANCEL_OPERATION -> operations.cancelOperation(query, exchange);
            case BEGIN_RESTORE -> restore.beginRestore(query, exchange);
            case READ_RESTORE_BANS -> restore.readBans(query, exchange);
            case ADD_RESTORE_BLOCKS -> operations.addBlocks(query, exchange);
            case FINISH_RESTORE_FILES -> restore.finishFiles(query, exchange);
            case END_RESTORE -> restore.endRestore(query, exchange);
            case IMPORT_STATE -> imports.readState(query, exchange);
            case BEGIN_INCREMENT -> imports.beginIncrement(query, exchange);
            case REMOVE_BLOCKS -> operations.removeBlocks(query, exchange);
            case FINISH_INCREMENT -> imports.finishIncrement(query, exchange);
            case PROMOTE -> imports.promoteCluster(query, exchange);
            case ADD_SERVER -> operator.addServer(query, exchange);
            case REMOVE_SERVER -> operator.removeServer(query, exchange);
            case ACCESS_SETTINGS -> operator.getAccessSettings(exchange);
            case FINALIZE_UPGRADE -> operator.finalizeUpgrade(query, exchange);
            case BOOTSTRAP -> operator.bootstrapServer(exchange);
            case FORCE_VERIFICATION -> operator.forceVerification(exchange);
            case LIVE -> operator.checkLiveness(exchange);
            case READY -> operator.checkReadiness(exchange);
            case RESTARTABLE -> operator.checkRestartability(exchange);
            case METRICS -> operator.scrapeMetrics(exchange);
            case OPENAPI -> assets.getOpenApi(exchange);
            case SCHEMA -> assets.getSchema(exchange);
            case CONSOLE -> assets.getConsoleFile(query, exchange);
        }
    }
}
