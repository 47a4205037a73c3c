openapi: 3.1.0
info:
  title: Stitchgraph
  version: "1"
  description: >-
    Exact, versioned connectivity queries. Any server answers any request. Every response has an X-Request-Id header,
    which is the request's own if that has 1 to 128 visible ASCII characters. Every response also has a
    Stitchgraph-Cluster-Id header, and a request in which that header names another cluster gets a 421.
    A request with a Stitchgraph-Required-Version header gets a 400 if the cluster lacks the writes up to that version.
    During a restore, a write whose Stitchgraph-Restore-Id header lacks its id keeps the cluster from taking increments.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: http://127.0.0.1:7400
security:
  - bearerToken: []
  - {}

paths:
  /v1/edges:
    post:
      operationId: writeEdges
      summary: Stores edges, atomically if they are at most 16, and optionally reads nodes at the resulting version. Needs the check or the write role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
        - $ref: "#/components/parameters/allowPlaceholders"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/EdgeWrite" }
            example:
              { edges: [{ source: "account:1", target: "card:9", type: paid_with }], check: ["card:9", "card:0"] }
      responses:
        "200":
          description: Every edge is durable and is part of the returned version.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/EdgeWriteResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/bans:
    get:
      operationId: listBanChanges
      summary: Lists one page of the bans and unbans that have changed a node's state, reason or reference, oldest first.
      parameters:
        - $ref: "#/components/parameters/listingNode"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BanChangePage" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: writeBans
      summary: Bans or unbans nodes. Needs the write role.
      description: Requests with the same basedOnVersion and the same Idempotency-Key header count as one request.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
        - $ref: "#/components/parameters/allowPlaceholders"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/BanWrite" }
            example: { nodes: ["account:1"], banned: true }
      responses:
        "200":
          description: Every change, except for skipped nodes, is durable and is part of the returned version.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/BanWriteResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/nodes:
    post:
      operationId: writeNodes
      summary: Creates the nodes that are absent, without edges. Needs the write role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
        - $ref: "#/components/parameters/allowPlaceholders"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NodeWrite" }
            example: { nodes: ["account:1"] }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/NodeWriteResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/connected:
    get:
      operationId: readConnected
      summary: Tells whether two nodes are in one component.
      parameters:
        - $ref: "#/components/parameters/a"
        - $ref: "#/components/parameters/b"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Connected" }
        default: { $ref: "#/components/responses/Error" }

  /v1/component:
    get:
      operationId: readComponent
      summary: Reads the summary of one node's component.
      parameters:
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Component" }
        default: { $ref: "#/components/responses/Error" }

  /v1/components:
    post:
      operationId: readComponents
      summary: Reads the components of several nodes at one version.
      parameters:
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NodeList" }
            example: { nodes: ["card:9", "card:0"] }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Components" }
        default: { $ref: "#/components/responses/Error" }

  /v1/members:
    get:
      operationId: listMembers
      summary: Lists one page of a component's members.
      parameters:
        - $ref: "#/components/parameters/listingNode"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/bannedOnly"
        - name: componentId
          in: query
          description: Names the component instead of `node`.
          schema: { type: string }
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/MemberPage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/subgraph:
    get:
      operationId: listEdges
      summary: Lists one page of a component's edges.
      parameters:
        - $ref: "#/components/parameters/listingNode"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/EdgePage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/neighbors:
    get:
      operationId: listNeighbors
      summary: Lists one page of the edges that start or end at a node.
      parameters:
        - $ref: "#/components/parameters/listingNode"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/EdgePage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/version:
    get:
      operationId: findVersion
      summary: Finds the newest version that was committed by a time, or the time of a version. Without either it returns a fresh version.
      parameters:
        - name: time
          in: query
          description: A future time is a 400, and one before the history that the cluster keeps is a 410.
          schema: { type: string, format: date-time }
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/VersionTime" }
        default: { $ref: "#/components/responses/Error" }

  /v1/changes:
    get:
      operationId: readChanges
      summary: Reads one page of the change feed, which lists each event once, in version order.
      parameters:
        - name: afterVersion
          in: query
          description: The feed starts after this version. Without it and without a cursor, it starts at a fresh version.
          schema: { $ref: "#/components/schemas/Version" }
          example: 0
        - name: cursor
          in: query
          description: The nextCursor of the previous page, instead of afterVersion.
          schema: { type: string }
        - $ref: "#/components/parameters/limit"
        - name: waitMillis
          in: query
          description: How long to wait for an event if there is none yet. timeoutMillis does not include it.
          schema: { type: integer, minimum: 0, maximum: 60000, default: 0 }
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The page, which may be empty.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/ChangePage" }
        default: { $ref: "#/components/responses/Error" }

  /v1/hubs:
    get:
      operationId: listHubs
      summary: Lists the nodes with the most edges, or with the most new edges. The selection may be approximate, and each count is exact.
      parameters:
        - name: limit
          in: query
          schema: { type: integer, minimum: 1, maximum: 1000, default: 20 }
        - name: order
          in: query
          description: "`growth` ranks by the edges of about the last 10 minutes."
          schema: { type: string, enum: [degree, growth], default: degree }
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/HubList" }
        default: { $ref: "#/components/responses/Error" }

  /v1/paths:
    post:
      operationId: findPath
      summary: Finds one shortest path from any of some nodes to a banned node, or to a target. Direction is ignored.
      parameters:
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/maxLagMillis"
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/PathQuery" }
            example: { nodes: ["card:9"], maxHops: 4, maxDegree: 30 }
      responses:
        "200":
          description: The path, or that none exists within the limits. A search that gives up is a 422, and one that finds no ban from a blocked node a 409.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/PathResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/export:
    get:
      operationId: exportGraph
      summary: Streams all edges and ban changes of one version, or each node with its component.
      parameters:
        - name: content
          in: query
          description: "`salvage` needs `shard`, and streams every edge and ban of that shard that a suspended cluster still has, whatever its version. `keys` streams only the nodes' keys, also during a restore."
          schema: { type: string, enum: [graph, components, keys, salvage], default: graph }
        - name: afterVersion
          in: query
          description: Streams an increment, which has only what has changed since this version. It needs content=graph, or content=keys for at least the keys that are new since then.
          schema: { $ref: "#/components/schemas/Version" }
        - name: part
          in: query
          description: With afterVersion, the head has the removals, blocks and ban changes, and the tail has the new edges and bare nodes.
          schema: { type: string, enum: [all, head, tail] }
        - $ref: "#/components/parameters/shard"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: JSON Lines, each an ExportLine. Without the end line, the stream is incomplete.
          content:
            application/x-ndjson:
              # A generated client would parse the whole body as one value of any other schema.
              schema: { type: string, format: binary }
              x-item-schema: { $ref: "#/components/schemas/ExportLine" }
        default: { $ref: "#/components/responses/Error" }

  /v1/status:
    get:
      operationId: getStatus
      summary: Returns this server's view of the cluster, even without a majority.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        default: { $ref: "#/components/responses/Error" }

  /v1/loads:
    post:
      operationId: startLoad
      summary: Starts the bulk load with this name, or joins it with one part. Needs the write role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/LoadStart" }
            example: { name: payments, part: 1, partCount: 1 }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/loads/edges:
    post:
      operationId: stageEdges
      summary: Stores edges of a bulk load, durable but invisible. Up to 4 MiB. Needs the write role.
      parameters:
        - name: operationId
          in: query
          required: true
          schema: { type: string }
          example: 1-k3
        - $ref: "#/components/parameters/allowPlaceholders"
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/LoadBatch" }
            example: { edges: [{ source: "account:1", target: "card:9" }] }
          application/octet-stream:
            schema:
              description: The source, target and type of each edge, each as a varint length and that many bytes of UTF-8.
              type: string
              format: binary
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/LoadBatchResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/loads/finish-part:
    post:
      operationId: finishLoadPart
      summary: States that every batch of a part was acknowledged. Needs the write role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/LoadPartEnd" }
            example: { operationId: 1-k3, part: 1, edgeCount: 1 }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/removals:
    post:
      operationId: startRemoval
      summary: Starts to remove edges, nodes, a bulk load or a range of versions, in one version. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RemovalStart" }
            example: { nodes: ["address:n-a"], block: true }
      responses:
        "202":
          description: The operation is durable. /v1/operations/{id} reports its end.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/retention:
    post:
      operationId: startRetention
      summary: Deletes every version before oldestVersion. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Retention" }
            example: { oldestVersion: 0 }
      responses:
        "202":
          description: The operation is durable. It is done once no server has a file with the deleted versions.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/unblocks:
    post:
      operationId: unblockNodes
      summary: Ends the blocks of nodes. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Unblock" }
            example: { nodes: ["address:n-a"] }
      responses:
        "202":
          description: The operation is durable. /v1/operations/{id} reports its end.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/audits:
    post:
      operationId: startAudit
      summary: Starts to recompute the components of a version, and to compare them with those served.
      parameters:
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/AuditStart" }
            example: { requestId: nightly-1 }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/operations:
    get:
      operationId: listOperations
      summary: Returns the unfinished operations and about 100 that have ended, oldest first.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/OperationList" }
        default: { $ref: "#/components/responses/Error" }

  /v1/operations/{id}:
    get:
      operationId: getOperation
      summary: Returns one operation with its progress or result.
      parameters:
        - name: id
          in: path
          required: true
          schema: { type: string }
          example: 1-k3
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/operations/cancel:
    post:
      operationId: cancelOperation
      summary: Fails an operation, unless it has ended. Needs the write role, and the admin role for a removal, a retention or an unblock.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/OperationCancel" }
            example: { operationId: 1-k3 }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/restore/begin:
    post:
      operationId: beginRestore
      summary: Joins the restore in progress, or begins one if the cluster has no node or force is true. Needs the write role, and the admin role in a cluster with nodes.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RestoreStart" }
            example: { basedOnVersion: 0, exportVersion: 18, clusterId: a1 }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RestoreResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/restore/read-bans:
    post:
      operationId: readRestoreBans
      summary: Reads the fresh ban states of 1 to 1,000 nodes, even during a restore. Needs the write role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/NodeList" }
            example: { nodes: ["account:1"] }
      responses:
        "200":
          description: A node that no ban or unban has named is in neither list.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RestoreBans" }
        default: { $ref: "#/components/responses/Error" }

  /v1/restore/add-blocks:
    post:
      operationId: addBlocks
      summary: Applies blocks of an export, whose nodes must not exist. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RestoreBlocks" }
            example: { secret: 000102030405060708090a0b0c0d0e0f, blocks: [f00102030405060708090a0b0c0d0e0f] }
      responses:
        "202":
          description: The operation is durable. /v1/operations/{id} reports its end.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/restore/finish-files:
    post:
      operationId: finishRestoreFiles
      summary: States that exports are stored whole. The restore ends with the last one. Needs the write role, or the admin role if the cluster had nodes.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RestoreFiles" }
            example: { restoreId: 7, files: [{ version: 18, clusterId: a1, shard: 0, shardCount: 3 }] }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RestoreResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/restore:
    delete:
      operationId: endRestore
      summary: Ends a restore, whatever is missing. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/RestoreResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/replication:
    get:
      operationId: readReplication
      summary: Returns which version of another cluster this one is a copy of.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Replication" }
        default: { $ref: "#/components/responses/Error" }

  /v1/replication/begin:
    post:
      operationId: beginIncrement
      summary: Begins an increment. Until it is finished, the cluster takes only the writes whose header Stitchgraph-Import-Id has importId.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/IncrementBegin" }
            example: { importId: 7, clusterId: source1, afterVersion: 0, version: 25, standby: true }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Replication" }
        default: { $ref: "#/components/responses/Error" }

  /v1/replication/remove-blocks:
    post:
      operationId: removeBlocks
      summary: Ends blocks that an increment names by their hashes.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/RestoreBlocks" }
            example: { secret: 2c26b46b68ffc68ff99b453c1d304134, blocks: [9f86d081884c7d659a2feaa0c55ad016] }
      responses:
        "202":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Operation" }
        default: { $ref: "#/components/responses/Error" }

  /v1/replication/finish:
    post:
      operationId: finishIncrement
      summary: States that every line of an increment is stored. It has applied if the result has that sourceVersion.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/IncrementFinish" }
            example: { importId: 7 }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Replication" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/promote:
    post:
      operationId: promoteCluster
      summary: Makes a standby an ordinary cluster. Any other cluster stays as it is.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: false
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Promotion" }
            example: { force: false }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Replication" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/servers:
    post:
      operationId: addServer
      summary: Adds a server. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Server" }
            example: { id: 3, peerAddress: "db3:7401", url: "https://db3:7400", machine: db3, zone: b }
      responses:
        "200":
          description: The change is committed. Replicas move in the background.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/PlacementResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/servers/{id}:
    delete:
      operationId: removeServer
      summary: Moves all replicas off a live or dead server and forgets it. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/serverId"
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The change is committed. Replicas move in the background.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/PlacementResult" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/access-settings:
    get:
      operationId: getAccessSettings
      summary: Returns the token hashes and the placeholder ids that this server uses now. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The settings, with sorted lists. Without tokens, tokenHashes is empty.
          content:
            application/json:
              schema:
                type: object
                required: [tokenHashes, placeholderIds]
                properties:
                  tokenHashes: { type: object, additionalProperties: { type: array, items: { type: string } } }
                  placeholderIds: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/bootstrap:
    post:
      operationId: bootstrapServer
      summary: Makes this server's empty replicas found their groups, as a founding file does. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema:
                type: object
                required: [foundedReplicaCount]
                properties:
                  foundedReplicaCount: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/standbys:
    get:
      operationId: listStandbys
      summary: Lists the version that each standby of this cluster has reported last.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The standbys.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/StandbyList" }
        default: { $ref: "#/components/responses/Error" }

  /v1/standbys/record:
    post:
      operationId: recordStandby
      summary: Reports the version that a standby has, which an erasure waits for. Version 0 drops the standby. Only the token that made a record, or an admin, can change it.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Standby" }
            example: { clusterId: b2, version: 2 }
      responses:
        "200":
          description: The standbys.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/StandbyList" }
        default: { $ref: "#/components/responses/Error" }

  /v1/settings:
    get:
      operationId: readSettings
      summary: Reads the settings that can change while the cluster runs.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The settings.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Settings" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/settings:
    post:
      operationId: changeSettings
      summary: Changes the settings in the body for the whole cluster, and keeps the others. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      requestBody:
        required: true
        content:
          application/json:
            schema: { $ref: "#/components/schemas/Settings" }
            example: { edgeLifetimeDays: 400 }
      responses:
        "200":
          description: The settings after the change, which is durable.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Settings" }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/finalize-upgrade:
    post:
      operationId: finalizeUpgrade
      summary: Ends a rolling upgrade, after which no server can be rolled back. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The cluster version, which is now the highest that the servers support.
          content:
            application/json:
              schema:
                type: object
                required: [clusterVersion]
                properties:
                  clusterVersion: { type: integer }
        default: { $ref: "#/components/responses/Error" }

  /v1/admin/force-verification:
    post:
      operationId: forceVerification
      summary: Makes this server's unverified replicas trust their disk, which can lose writes. Needs the admin role.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/VerificationResult" }
        default: { $ref: "#/components/responses/Error" }

  /health/live:
    get:
      operationId: checkLiveness
      summary: Succeeds if the server's event loop runs.
      security: []
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { type: object, required: [live], properties: { live: { type: boolean } } }
        default: { $ref: "#/components/responses/Error" }

  /health/ready:
    get:
      operationId: checkReadiness
      summary: Succeeds if every replica on this server has caught up and the server is not about to stop, and is a 503 otherwise.
      security: []
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { type: object, required: [ready], properties: { ready: { type: boolean } } }
        default: { $ref: "#/components/responses/Error" }

  /health/restartable:
    get:
      operationId: checkRestartability
      summary: Succeeds if every group on this server keeps a ready majority without it, and is a 503 otherwise.
      security: []
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { type: object, required: [restartable], properties: { restartable: { type: boolean } } }
        default: { $ref: "#/components/responses/Error" }

  /metrics:
    get:
      operationId: scrapeMetrics
      summary: Returns the metrics in the Prometheus text format.
      parameters:
        - $ref: "#/components/parameters/timeoutMillis"
      responses:
        "200":
          description: The result.
          content:
            text/plain:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }

components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: Required if the cluster has tokens. The admin role includes write, and write includes read.

  responses:
    Error:
      description: >-
        A refusal, which never carries a partial answer: 400, 401, 403, 404, 405, 413, 415, 422, 429, 500, 503 or 504.
        After a 429, 500, 503 or 504, any subset of a write may be stored.
      headers:
        Retry-After:
          description: With a 429, the seconds to wait.
          schema: { type: integer }
      content:
        application/json:
          schema: { $ref: "#/components/schemas/ErrorResult" }

  parameters:
    a:
      name: a
      in: query
      required: true
      description: The first node.
      schema: { $ref: "#/components/schemas/Key" }
      example: "card:9"
    b:
      name: b
      in: query
      required: true
      description: The second node.
      schema: { $ref: "#/components/schemas/Key" }
      example: "account:1"
    node:
      name: node
      in: query
      required: true
      description: The node.
      schema: { $ref: "#/components/schemas/Key" }
      example: "card:9"
    listingNode:
      name: node
      in: query
      description: A member of the component. Required for the first page.
      schema: { $ref: "#/components/schemas/Key" }
      example: "card:9"
    cursor:
      name: cursor
      in: query
      description: The nextCursor of the previous page. It carries node, bannedOnly and the version, so omit those.
      schema: { type: string }
    limit:
      name: limit
      in: query
      description: The maximum number of items in the page.
      schema: { type: integer, minimum: 1, maximum: 100000, default: 1000 }
      example: 1
    bannedOnly:
      name: bannedOnly
      in: query
      description: Lists only the banned members.
      schema: { type: boolean, default: false }
    allowPlaceholders:
      name: allowPlaceholders
      in: query
      description: Stores keys whose id is a placeholder. It is for restoring an export that has such keys.
      schema: { type: boolean, default: false }
    shard:
      name: shard
      in: query
      description: Exports only this shard.
      schema: { type: integer, minimum: 0 }
    version:
      name: version
      in: query
      description: Reads at exactly this version. Without version and maxLagMillis, a read is fresh.
      schema: { $ref: "#/components/schemas/Version" }
    maxLagMillis:
      name: maxLagMillis
      in: query
      description: Permits a stale read. It cannot be combined with version.
      schema: { type: integer, minimum: 1, maximum: 60000 }
    timeoutMillis:
      name: timeoutMillis
      in: query
      description: The time after which the request fails with a 504. For an export, it bounds each stall.
      schema: { type: integer, minimum: 1, maximum: 2147483647, default: 5000 }
    serverId:
      name: id
      in: path
      required: true
      description: The id of the server.
      schema: { type: integer, minimum: 0 }
      example: 3

  schemas:
    Key:
      description: >-
        1 to 256 bytes of UTF-8 without control characters, by convention type:id. The id must not be blank or a
        placeholder, which is a marker of a missing value such as null, None or N/A, unless the call only reads or
        unbans a node that exists.
      type: string
      minLength: 1
      maxLength: 256
    EdgeType: { type: string, minLength: 1, maxLength: 64, default: link }
    Version: { type: integer, format: int64, minimum: 0, maximum: 9007199254740991 }
    Count: { type: integer, format: int64, minimum: 0 }
    ComponentId: { type: [string, "null"], description: Opaque. Null if the node does not exist. }
    LagMillis: { type: integer, minimum: 0, description: 0 for a fresh read. Absent for a pinned read or a later page. }
    Edge:
      type: object
      additionalProperties: false
      required: [source, target]
      properties:
        source: { $ref: "#/components/schemas/Key" }
        target: { $ref: "#/components/schemas/Key" }
        type: { $ref: "#/components/schemas/EdgeType" }
    VersionedEdge:
      type: object
      required: [source, target, type, version]
      properties:
        source: { $ref: "#/components/schemas/Key" }
        target: { $ref: "#/components/schemas/Key" }
        type: { $ref: "#/components/schemas/EdgeType" }
        version: { $ref: "#/components/schemas/Version" }
    NodeState:
      type: object
      required: [node, exists, banned, componentId, size, bannedCount]
      properties:
        node: { $ref: "#/components/schemas/Key" }
        exists: { type: boolean }
        banned: { type: boolean }
        componentId: { $ref: "#/components/schemas/ComponentId" }
        size: { $ref: "#/components/schemas/Count" }
        bannedCount: { $ref: "#/components/schemas/Count" }
        nearestBan: { $ref: "#/components/schemas/NearestBan" }
    MaxDegree:
      type: integer
      format: int64
      minimum: 0
      description: No node inside the path has more distinct edges, of all types. The path's two ends are exempt.
    EdgeTypes:
      type: array
      minItems: 1
      maxItems: 100
      items: { type: string, minLength: 1, maxLength: 64 }
      description: Limits the path to edges of these types.
    PathQuery:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: { type: array, minItems: 1, maxItems: 100, items: { $ref: "#/components/schemas/Key" } }
        target: { $ref: "#/components/schemas/Key" }
        maxHops: { type: integer, minimum: 0, maximum: 64, default: 4 }
        maxDegree: { $ref: "#/components/schemas/MaxDegree" }
        edgeTypes: { $ref: "#/components/schemas/EdgeTypes" }
        maxVisited: { type: integer, minimum: 1, maximum: 1000000, default: 100000 }
    PathResult:
      type: object
      required: [found, hops, nodes, edges, skippedHubCount, version]
      properties:
        found: { type: boolean }
        hops: { type: [integer, "null"], description: Null if no path exists. }
        nodes: { type: array, items: { $ref: "#/components/schemas/Key" } }
        edges: { type: array, items: { $ref: "#/components/schemas/VersionedEdge" } }
        skippedHubCount: { $ref: "#/components/schemas/Count" }
        reason: { $ref: "#/components/schemas/BanText" }
        reference: { $ref: "#/components/schemas/BanText" }
        version: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    NearestBanQuery:
      type: object
      description: Searches the nearest banned node from each key of check, which must then have 1 to 16.
      additionalProperties: false
      required: [maxDegree]
      properties:
        maxHops: { type: integer, minimum: 0, maximum: 6, default: 4 }
        maxDegree: { $ref: "#/components/schemas/MaxDegree" }
        edgeTypes: { $ref: "#/components/schemas/EdgeTypes" }
        maxVisited: { type: integer, minimum: 1, maximum: 1000000, default: 10000 }
        maxLagMillis:
          type: integer
          minimum: 1
          maximum: 60000
          description: Lets the search run beside the commit, on the edges of an older version and those of the request.
    NearestBan:
      type: object
      description: >-
        Only in the answer to a write with nearestBan. It has either error or all other fields, which are exact for
        the edges of edgeVersion together with the request's own, and for the bans of the write's version.
      properties:
        error: { $ref: "#/components/schemas/Error" }
        found: { type: boolean }
        hops: { type: [integer, "null"], description: Null if no path exists. }
        nodes: { type: array, items: { $ref: "#/components/schemas/Key" } }
        edges: { type: array, items: { $ref: "#/components/schemas/PathEdge" } }
        skippedHubCount: { $ref: "#/components/schemas/Count" }
        reason: { $ref: "#/components/schemas/BanText" }
        reference: { $ref: "#/components/schemas/BanText" }
        edgeVersion: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    PathEdge:
      type: object
      description: An edge of the request itself has no version if edgeVersion lacks it.
      required: [source, target, type]
      properties:
        source: { $ref: "#/components/schemas/Key" }
        target: { $ref: "#/components/schemas/Key" }
        type: { $ref: "#/components/schemas/EdgeType" }
        version: { $ref: "#/components/schemas/Version" }
    EdgeWrite:
      type: object
      additionalProperties: false
      required: [edges]
      properties:
        edges: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Edge" } }
        check: { type: array, maxItems: 1000, items: { $ref: "#/components/schemas/Key" } }
        nearestBan: { $ref: "#/components/schemas/NearestBanQuery" }
        skipPlaceholders:
          type: boolean
          default: false
          description: Skips each edge with an empty key, or a blank or placeholder id, at either end, instead of refusing the request.
        skipInvalid:
          type: boolean
          default: false
          description: Skips each edge with an invalid, null or placeholder key or type, instead of refusing the request.
    EdgeWriteResult:
      type: object
      required: [version]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        components: { type: array, items: { $ref: "#/components/schemas/NodeState" } }
        skippedEdges:
          type: array
          items: { type: integer, minimum: 0 }
          description: The ascending indexes of the edges that were skipped on request, or that name a blocked node. Present with skipPlaceholders or skipInvalid, or if there is one.
    BanText:
      type: string
      maxLength: 256
      description: The reason of a ban or its reference, of up to 256 bytes without control characters. A response omits an empty one.
    BanWrite:
      type: object
      additionalProperties: false
      required: [nodes, banned]
      properties:
        nodes: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Key" } }
        banned: { type: boolean }
        reason: { $ref: "#/components/schemas/BanText" }
        reference: { $ref: "#/components/schemas/BanText" }
        originalTime: { type: string, format: date-time, description: The time of the other cluster's change that this request copies. }
        originalTokenName: { type: string, maxLength: 256, description: The tokenName of that change. }
        basedOnVersion:
          $ref: "#/components/schemas/Version"
          description: >-
            Required if banned is false. Skips each node for which a request for the opposite state took effect
            at a later version, even one that changed nothing. A version that a pinned read would refuse gets that error.
            A ban without it always applies.
      if: { properties: { banned: { const: false } } }
      then: { required: [basedOnVersion] }
    BanWriteResult:
      type: object
      required: [version]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        skippedNodes:
          type: array
          description: Present if the request has basedOnVersion, or names a blocked node.
          items: { $ref: "#/components/schemas/Key" }
        blockedNodes:
          type: array
          description: Those of skippedNodes that are blocked, if any. A ban of only blocked nodes is a 400.
          items: { $ref: "#/components/schemas/Key" }
    NodeList:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: { type: array, maxItems: 10000, items: { $ref: "#/components/schemas/Key" } }
    Connected:
      type: object
      required: [connected, version]
      properties:
        connected: { type: boolean }
        version: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    Component:
      type: object
      required: [node, exists, banned, componentId, size, bannedCount, version]
      properties:
        node: { $ref: "#/components/schemas/Key" }
        exists: { type: boolean }
        banned: { type: boolean }
        componentId: { $ref: "#/components/schemas/ComponentId" }
        size: { $ref: "#/components/schemas/Count" }
        bannedCount: { $ref: "#/components/schemas/Count" }
        version: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    Components:
      type: object
      required: [components, version]
      properties:
        components: { type: array, items: { $ref: "#/components/schemas/NodeState" } }
        version: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    MemberPage:
      type: object
      required: [componentId, size, members, nextCursor, version]
      properties:
        componentId: { $ref: "#/components/schemas/ComponentId" }
        size: { $ref: "#/components/schemas/Count" }
        members: { type: array, items: { $ref: "#/components/schemas/Key" } }
        nextCursor: { type: [string, "null"], description: Only null ends the listing. }
        version: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    BanChangePage:
      type: object
      required: [componentId, size, changes, nextCursor, version]
      properties:
        componentId: { $ref: "#/components/schemas/ComponentId" }
        size: { $ref: "#/components/schemas/Count" }
        changes:
          type: array
          items:
            type: object
            required: [version, time, banned]
            properties:
              time: { type: string, format: date-time }
              reason: { $ref: "#/components/schemas/BanText" }
              reference: { $ref: "#/components/schemas/BanText" }
              tokenName: { type: string }
              importedBy:
                type: string
                description: The name of the token that has copied this change from another cluster, whose time and tokenName it has.
              version: { $ref: "#/components/schemas/Version" }
              banned: { type: boolean }
        nextCursor: { type: [string, "null"], description: Only null ends the listing. }
        version: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    EdgePage:
      type: object
      required: [componentId, size, edges, nextCursor, version]
      properties:
        componentId: { $ref: "#/components/schemas/ComponentId" }
        size: { $ref: "#/components/schemas/Count" }
        edges: { type: array, items: { $ref: "#/components/schemas/VersionedEdge" } }
        nextCursor: { type: [string, "null"], description: Only null ends the listing. }
        version: { $ref: "#/components/schemas/Version" }
        lagMillis: { $ref: "#/components/schemas/LagMillis" }
    VersionTime:
      type: object
      required: [version, time]
      properties:
        version: { type: integer, format: int64 }
        time: { type: string, format: date-time, description: When the version was committed. It may be rounded up. }
    ChangePage:
      type: object
      required: [events, resolvedVersion, latestVersion, nextCursor]
      properties:
        events: { type: array, items: { $ref: "#/components/schemas/ChangeEvent" } }
        resolvedVersion: { $ref: "#/components/schemas/Version", description: Every event up to it is in this page or an earlier one. }
        latestVersion: { $ref: "#/components/schemas/Version", description: A version that was fresh during the request. }
        nextCursor: { type: string }
    ChangeEvent:
      type: object
      required: [kind, version]
      properties:
        kind: { type: string, enum: [flagged, ban, loaded, removed] }
        version: { $ref: "#/components/schemas/Version" }
        previousComponentId: { type: string, description: "In flagged, the component of the previous version, which had no ban." }
        previousSize: { $ref: "#/components/schemas/Count", description: "In flagged, the size of that component." }
        componentId: { type: string, description: "In flagged, the merged component, which has a ban." }
        node: { $ref: "#/components/schemas/Key", description: Only in ban. }
        banned: { type: boolean, description: "In ban, the node's new state." }
    HubList:
      type: object
      required: [hubs, version]
      properties:
        hubs: { type: array, items: { $ref: "#/components/schemas/Hub" } }
        afterVersion: { type: integer, format: int64, description: "With order=growth, the version after which edges count as added." }
        version: { type: integer, format: int64 }
        lagMillis: { type: integer }
    Hub:
      type: object
      required: [node, degree]
      properties:
        node: { type: string }
        degree: { type: integer, format: int64, description: The number of its distinct edges in both directions. }
        addedEdgeCount: { type: integer, format: int64, description: "With order=growth, how many of them first appeared after afterVersion." }
    ExportLine:
      oneOf:
        - $ref: "#/components/schemas/VersionedEdge"
        - $ref: "#/components/schemas/BanChange"
        - $ref: "#/components/schemas/NodeComponent"
        - $ref: "#/components/schemas/BareNode"
        - $ref: "#/components/schemas/Block"
        - $ref: "#/components/schemas/IncrementStart"
        - $ref: "#/components/schemas/RemovedNode"
        - $ref: "#/components/schemas/RemovedEdge"
        - $ref: "#/components/schemas/RemovedBlock"
        - $ref: "#/components/schemas/ExportEnd"
        - $ref: "#/components/schemas/NodeKey"
    NodeKey:
      type: object
      required: [node]
      additionalProperties: false
      properties:
        node: { $ref: "#/components/schemas/Key" }
    Standby:
      type: object
      required: [clusterId, version]
      additionalProperties: false
      properties:
        clusterId: { type: string, pattern: "^[a-z0-9]{1,64}$", description: The id of the standby. }
        version: { $ref: "#/components/schemas/Version" }
        tokenName: { type: string, readOnly: true, description: The token that made the record. }
    StandbyList:
      type: object
      required: [standbys]
      properties:
        standbys: { type: array, items: { $ref: "#/components/schemas/Standby" } }
    BareNode:
      type: object
      description: A node that has no edge and no ban change.
      required: [node, banned, version, bare]
      additionalProperties: false
      properties:
        node: { $ref: "#/components/schemas/Key" }
        banned: { type: boolean, description: Always false. }
        bare: { type: boolean, description: Always true. }
        version: { $ref: "#/components/schemas/Version" }
    NodeComponent:
      type: object
      required: [node, componentId, banned]
      properties:
        node: { $ref: "#/components/schemas/Key" }
        componentId: { type: string }
        banned: { type: boolean }
    BanChange:
      type: object
      required: [node, banned, version]
      additionalProperties: false
      properties:
        reason: { $ref: "#/components/schemas/BanText" }
        reference: { $ref: "#/components/schemas/BanText" }
        tokenName: { type: string }
        time: { type: string, format: date-time, description: "Absent while the root is unavailable, and in a salvage for a version that the root lacks." }
        node: { $ref: "#/components/schemas/Key" }
        banned: { type: boolean }
        version: { $ref: "#/components/schemas/Version" }
    ExportEnd:
      type: object
      description: It has nodeCount in an export of components, and otherwise edgeCount.
      required: [end, version, clusterId, shardCount]
      properties:
        nodeCount: { $ref: "#/components/schemas/Count" }
        end: { type: boolean }
        version: { $ref: "#/components/schemas/Version" }
        edgeCount: { $ref: "#/components/schemas/Count" }
        clusterId: { type: string }
        blockCount: { $ref: "#/components/schemas/Count", description: Absent if it is 0. }
        salvage: { type: boolean, description: Only in a salvage. }
        lacksBlocks: { type: boolean, description: Only in a salvage for which the root has not answered. }
        afterVersion: { $ref: "#/components/schemas/Version", description: Only in an increment. }
        recordCount: { $ref: "#/components/schemas/Count", description: "In an increment, the number of lines before this one." }
        shard: { type: integer, description: Absent if the export has all shards. }
        shardCount: { type: integer }
    NodeWrite:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Key" } }
    NodeWriteResult:
      type: object
      required: [version]
      properties:
        version: { $ref: "#/components/schemas/Version" }
    LoadStart:
      type: object
      required: [name]
      properties:
        name: { type: string, minLength: 1, maxLength: 128, description: The same for all parts and retries. }
        part: { type: integer, minimum: 1, maximum: 1024, default: 1 }
        partCount: { type: integer, minimum: 1, maximum: 1024, default: 1 }
        inputId: { type: integer, format: int64, minimum: 0, description: A part can be resumed only with the same value. }
        byteCount: { type: integer, format: int64, minimum: 0, description: About the bytes of this part's keys and types. }
        nodeCount: { type: integer, format: int64, minimum: 0, description: At most the nodes of the whole load. }
    LoadBatch:
      type: object
      required: [edges]
      properties:
        edges: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Edge" } }
    LoadBatchResult:
      type: object
      required: [edgeCount, receipts]
      properties:
        edgeCount: { type: integer, format: int64 }
        skippedEdgeCount: { type: integer, description: "How many of those name a blocked node, and so are not stored. Absent if it is 0." }
        receipts: { type: array, maxItems: 50000, items: { $ref: "#/components/schemas/LoadReceipt" } }
    LoadReceipt:
      type: object
      description: Keep the highest count of each id, and send them all with the end of the part.
      required: [id, count]
      properties:
        id: { type: integer, format: int64, minimum: 0 }
        count: { type: integer, format: int64, minimum: 0 }
    LoadPartEnd:
      type: object
      required: [operationId, part, edgeCount]
      properties:
        operationId: { type: string }
        part: { type: integer, minimum: 1 }
        edgeCount: { type: integer, format: int64, minimum: 0 }
        receipts: { type: array, maxItems: 50000, items: { $ref: "#/components/schemas/LoadReceipt" } }
        digest: { type: integer, format: int64, minimum: 0, description: "A hash of the part's content, which a repeat must match." }
        pendingBans: { type: boolean, default: false, description: Holds the labeling back until the call is repeated without it. }
    FinishedLoadPart:
      type: object
      required: [part, edgeCount, version]
      properties:
        part: { type: integer }
        edgeCount: { type: integer, format: int64 }
        version: { type: integer, format: int64, description: "The version at the part's first end, and the basedOnVersion of its unbans." }
        digest: { type: integer, format: int64, description: Absent if the part's end had none. }
    Settings:
      type: object
      description: Null stands for the default.
      additionalProperties: false
      properties:
        edgeLifetimeDays:
          type: [number, "null"]
          minimum: 0.000001
          maximum: 36500
          description: Routinely removes the edges that no write has named for this long, and the unbanned nodes that lose their last edge. Off by default.
        expiryPeriodDays:
          type: [number, "null"]
          minimum: 0.000001
          maximum: 36500
          description: The precision of expiry. The default is a tenth of edgeLifetimeDays, and at most 6.
        historyDays:
          type: [number, "null"]
          minimum: 0.000001
          maximum: 36500
          description: Retention routinely deletes the versions that are older. Off by default.
    RemovalStart:
      type: object
      description: It has exactly one of edges, nodes, loadOperationId, lastSeenBefore, and fromVersion with toVersion.
      additionalProperties: false
      properties:
        edges:
          type: array
          description: Matches these edges. Their nodes stay.
          minItems: 1
          maxItems: 10000
          items: { $ref: "#/components/schemas/Edge" }
        nodes:
          type: array
          description: Removes these nodes, their edges and their bans. It fails if one is banned after this request.
          minItems: 1
          maxItems: 10000
          items: { $ref: "#/components/schemas/Key" }
        block: { type: boolean, default: false, description: "With nodes: later writes, loads and imports skip them." }
        loadOperationId: { type: string, description: Matches the edges of this bulk load that no other write or load has stored. }
        fromVersion: { $ref: "#/components/schemas/Version", description: Matches the edges whose first version is from this one to toVersion. A bound above 1 that is far from the cluster's versions is refused. }
        toVersion: { $ref: "#/components/schemas/Version" }
        lastSeenBefore: { type: string, format: date-time, description: Matches the edges that no write has named since this time. It may be rounded down by a week. }
        removeIsolatedNodes: { type: boolean, default: false, description: Also removes the unbanned nodes that are left without an edge. }
        dryRun: { type: boolean, default: false, description: Only reports removedEdgeCount. }
        requestId: { type: string, maxLength: 128, description: A request with the same id returns the same operation. }
    Retention:
      type: object
      additionalProperties: false
      required: [oldestVersion]
      properties:
        oldestVersion: { $ref: "#/components/schemas/Version" }
        requestId: { type: string, maxLength: 128, description: A request with the same id returns the same operation. }
    Unblock:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Key" } }
        requestId: { type: string, maxLength: 128, description: A request with the same id returns the same operation. }
    RestoreBlocks:
      type: object
      additionalProperties: false
      required: [secret, blocks]
      properties:
        secret: { $ref: "#/components/schemas/BlockHash" }
        blocks: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/BlockHash" } }
        requestId: { type: string, maxLength: 128 }
        basedOnVersion:
          $ref: "#/components/schemas/Version"
          description: For add-blocks, a version that lacks the nodes. Only a cluster whose upgrade from 0.6.0 is not finalized trusts it. Any other checks every node.
    BlockHash: { type: string, pattern: "^[0-9a-fA-F]{32}$" }
    Block:
      type: object
      description: A blocked key, as the first 128 bits of the SHA-256 of the secret's bytes and the key.
      required: [block, secret, version]
      properties:
        block: { $ref: "#/components/schemas/BlockHash" }
        secret: { $ref: "#/components/schemas/BlockHash" }
        version: { $ref: "#/components/schemas/Version" }
    AuditStart:
      type: object
      properties:
        requestId: { type: string, minLength: 1, maxLength: 128, description: Makes a retry return the same operation. }
    OperationCancel:
      type: object
      required: [operationId]
      properties:
        operationId: { type: string }
        reason: { type: string, minLength: 1, maxLength: 1000 }
    OperationList:
      type: object
      required: [operations]
      properties:
        operations: { type: array, items: { $ref: "#/components/schemas/Operation" } }
    Operation:
      type: object
      required: [operationId, state, kind, name, attempt, version]
      properties:
        operationId: { type: string }
        state: { type: string, enum: [running, done, failed] }
        kind: { type: string, description: "load, audit, removal, retention, unblock, or block for the blocks of an export; later releases add kinds." }
        name: { type: string }
        attempt: { type: integer }
        version: { type: [integer, "null"], format: int64, description: "The version that it made or audited, once done." }
        error: { type: string, description: Why it has failed. }
        retryReason: { type: string, description: Why the last attempt of a running operation ended. }
        phase: { type: string }
        percent: { type: integer, description: "Of the upload, and then of the current attempt." }
        remainingMillis: { type: integer, format: int64, description: "Of the upload, and then of the current attempt." }
        partCount: { type: integer }
        finishedParts: { type: array, items: { $ref: "#/components/schemas/FinishedLoadPart" } }
        edgeCount: { type: integer, format: int64 }
        nodeCount: { type: integer, format: int64 }
        componentCount: { type: integer, format: int64 }
        largestComponentSize: { type: integer, format: int64 }
        removedEdgeCount: { type: integer, format: int64 }
        lastSeenBeforeVersion: { type: integer, format: int64, description: The version to which lastSeenBefore was rounded down. }
        removedNodeCount: { type: integer, format: int64, description: Absent from a dry run and from a removal that shared its version. }
        mismatchCount: { type: integer, format: int64, description: "An audit passes if this is 0." }
        uncheckedReplicaCount: { type: integer, format: int64, description: The replicas that an audit could not reach. }
        findings: { type: array, items: { type: string }, description: An audit's first mismatches. }
    RestoreStart:
      type: object
      additionalProperties: false
      required: [basedOnVersion, exportVersion]
      description: The call begins no restore if one has ended after basedOnVersion.
      properties:
        basedOnVersion: { $ref: "#/components/schemas/Version" }
        exportVersion: { $ref: "#/components/schemas/Version" }
        clusterId: { type: string, pattern: "^[a-z0-9]{1,64}$", description: That of the export's last line. }
        force:
          type: boolean
          description: True to begin a restore in a cluster with nodes, and to add clusterId to another cluster's restore.
    RestoreBans:
      type: object
      required: [version, bannedNodes, unbannedNodes]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        bannedNodes: { type: array, items: { $ref: "#/components/schemas/Key" } }
        unbannedNodes: { type: array, items: { $ref: "#/components/schemas/Key" }, description: The nodes whose last request is an unban. }
    RestoreFiles:
      type: object
      additionalProperties: false
      required: [restoreId, files]
      properties:
        restoreId: { $ref: "#/components/schemas/Count" }
        files: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/RestoreFile" } }
    RestoreFile:
      description: The fields of the last line of an export. A version alone stands for a whole export of release 0.3.0.
      type: object
      additionalProperties: false
      required: [version]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        clusterId: { type: string, pattern: "^[a-z0-9]{1,64}$" }
        shard: { type: integer, minimum: 0 }
        shardCount: { type: integer, minimum: 1, maximum: 4096 }
    IncrementStart:
      type: object
      description: The first line of an increment.
      required: [increment, afterVersion, version, clusterId]
      properties:
        increment: { type: boolean }
        afterVersion: { $ref: "#/components/schemas/Version" }
        version: { $ref: "#/components/schemas/Version" }
        clusterId: { type: string }
        part: { type: string, enum: [head, tail] }
    RemovedNode:
      type: object
      required: [removedNode, version]
      properties:
        removedNode: { $ref: "#/components/schemas/Key" }
        version: { $ref: "#/components/schemas/Version" }
    RemovedEdge:
      type: object
      required: [removedEdge, version]
      properties:
        removedEdge: { $ref: "#/components/schemas/Edge" }
        version: { $ref: "#/components/schemas/Version" }
    RemovedBlock:
      type: object
      required: [unblock, secret, version]
      properties:
        unblock: { $ref: "#/components/schemas/BlockHash" }
        secret: { $ref: "#/components/schemas/BlockHash" }
        version: { $ref: "#/components/schemas/Version" }
    IncrementBegin:
      type: object
      additionalProperties: false
      required: [importId, clusterId, afterVersion, version]
      properties:
        importId: { $ref: "#/components/schemas/Count", description: A random number from 1 to 2^53 - 1. }
        clusterId: { type: string, description: The source. }
        afterVersion: { $ref: "#/components/schemas/Version" }
        version: { $ref: "#/components/schemas/Version" }
        standby: { type: boolean, description: The cluster stays read-only until its promotion. }
        readTimeMillis: { $ref: "#/components/schemas/Count", description: A timeMillis of this cluster from before version was read as a fresh one. }
    IncrementFinish:
      type: object
      additionalProperties: false
      required: [importId]
      properties:
        importId: { $ref: "#/components/schemas/Count" }
        continues: { type: boolean, description: The cluster stays read-only for a further increment. }
        sourceOldestVersion: { $ref: "#/components/schemas/Version" }
    Promotion:
      type: object
      additionalProperties: false
      properties:
        force: { type: boolean, description: Also promotes a standby whose first copy is incomplete. }
    Replication:
      type: object
      required: [state, clusterId, sourceVersion, sourceTimeMillis, sourceOldestVersion, pendingVersion, importId, lagMillis, timeMillis, version]
      properties:
        state: { type: string, enum: [none, restored, importing, standby, diverged, promoted] }
        clusterId: { type: string, description: "The source, or empty." }
        sourceVersion: { $ref: "#/components/schemas/Version", description: The source's last version that is completely stored. }
        sourceTimeMillis: { $ref: "#/components/schemas/Count", description: "sourceVersion has every write that was acknowledged before this time, or 0 if that is unknown." }
        sourceOldestVersion: { $ref: "#/components/schemas/Version", description: The source's oldest version when this cluster last followed its retention. }
        pendingVersion: { $ref: "#/components/schemas/Version", description: "The end of the increment that may be stored in part, or 0." }
        importId: { $ref: "#/components/schemas/Count", description: "That of the increment in progress, or 0." }
        lagMillis: { $ref: "#/components/schemas/Count" }
        timeMillis: { $ref: "#/components/schemas/Count", description: "This cluster's clock, since 1970." }
        version: { $ref: "#/components/schemas/Version" }
    RestoreResult:
      type: object
      required: [restore]
      properties:
        restore: { $ref: "#/components/schemas/Restore" }
    Restore:
      description: The restore in progress, during which checks and reads get a 503. Null if there is none.
      type: [object, "null"]
      required: [id, description, exportVersions]
      properties:
        id: { $ref: "#/components/schemas/Count" }
        description: { type: string, description: What is missing and how to end the restore. }
        exportVersions: { type: array, items: { $ref: "#/components/schemas/Version" } }
        clusterId: { type: string, description: The cluster of the first export that named one. }
    Status:
      type: object
      required:
        - serverId
        - ready
        - release
        - version
        - clusterVersion
        - oldestVersion
        - root
        - shards
        - placementEpoch
        - servers
        - replicas
        - graph
        - counters
        - gauges
      properties:
        serverId: { type: integer }
        ready: { type: boolean }
        restartBlocker: { type: [string, "null"], description: "Why stopping this server now would stop a group." }
        version: { $ref: "#/components/schemas/Version" }
        release: { type: string }
        clusterVersion: { type: integer, minimum: 0, description: "Decides the formats that servers write. 0 until this server has heard it from the root." }
        oldestVersion: { $ref: "#/components/schemas/Version" }
        writeRefusal: { type: [string, "null"], description: "Why writes fail: lack of disk or memory, or stalled disks." }
        root: { $ref: "#/components/schemas/RootGroup" }
        shards: { type: array, items: { $ref: "#/components/schemas/ShardGroup" } }
        placementEpoch: { $ref: "#/components/schemas/Count" }
        servers: { type: array, items: { $ref: "#/components/schemas/ServerWithState" } }
        replicas: { type: array, items: { $ref: "#/components/schemas/LocalReplica" } }
        graph: { $ref: "#/components/schemas/GraphSummary" }
        restore: { $ref: "#/components/schemas/Restore" }
        counters: { type: object, additionalProperties: { type: integer, format: int64 } }
        gauges: { type: object, additionalProperties: { type: integer, format: int64 } }
    RootGroup:
      type: object
      required: [leader, replicas, targetReplicas]
      properties:
        leader: { type: [integer, "null"] }
        replicas: { type: array, items: { type: integer } }
        targetReplicas: { type: array, items: { type: integer } }
    ShardGroup:
      type: object
      required: [id, leader, replicas, targetReplicas]
      properties:
        id: { type: integer }
        leader: { type: [integer, "null"] }
        replicas: { type: array, items: { type: integer } }
        targetReplicas: { type: array, items: { type: integer } }
    LocalReplica:
      type: object
      required: [groupId, leader, term, version, waitReason]
      properties:
        groupId: { type: integer, description: "The shard id, or 4096 for the root." }
        leader: { type: boolean }
        term: { $ref: "#/components/schemas/Count" }
        version: { $ref: "#/components/schemas/Version" }
        waitReason: { type: [string, "null"] }
    GraphSummary:
      type: object
      required: [nodeCount, componentCount, largestComponents]
      properties:
        nodeCount: { $ref: "#/components/schemas/Count" }
        componentCount: { $ref: "#/components/schemas/Count" }
        largestComponents: { type: array, items: { $ref: "#/components/schemas/LargeComponent" } }
    LargeComponent:
      type: object
      required: [componentId, size, bannedCount]
      properties:
        componentId: { type: string }
        size: { $ref: "#/components/schemas/Count" }
        bannedCount: { $ref: "#/components/schemas/Count" }
    Server:
      type: object
      additionalProperties: false
      required: [id, peerAddress, url, machine, zone]
      properties:
        id: { type: integer, minimum: 0 }
        peerAddress: { type: string }
        url: { type: string }
        machine: { type: string }
        zone: { type: string }
    ServerWithState:
      type: object
      required: [id, peerAddress, url, machine, zone, state]
      properties:
        id: { type: integer, minimum: 0 }
        peerAddress: { type: string }
        url: { type: string }
        machine: { type: string }
        zone: { type: string }
        state:
          type: string
          enum: [up, down, unknown]
          description: >-
            `down` once the rest of the cluster has not heard from the server for 3 s. A server that is itself cut off
            says `unknown` for the others.
        avoided:
          type: boolean
          description: True while work is kept off the server, because it is slow, down, warming up or draining.
    PlacementResult:
      type: object
      required: [placementEpoch]
      properties:
        placementEpoch: { $ref: "#/components/schemas/Count" }
    VerificationResult:
      type: object
      required: [verifiedReplicaCount]
      properties:
        verifiedReplicaCount: { $ref: "#/components/schemas/Count" }
    ErrorResult:
      type: object
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/Error" }
    Error:
      type: object
      required: [code, message]
      properties:
        code:
          {
            type: string,
            enum:
              [
                INVALID_ARGUMENT,
                UNAUTHENTICATED,
                PERMISSION_DENIED,
                NOT_FOUND,
                METHOD_NOT_ALLOWED,
                FAILED_PRECONDITION,
                PAYLOAD_TOO_LARGE,
                UNSUPPORTED_MEDIA_TYPE,
                MISDIRECTED_REQUEST,
                LIMIT_EXCEEDED,
                VERSION_EXPIRED,
                RESOURCE_EXHAUSTED,
                INTERNAL,
                UNAVAILABLE,
                DEADLINE_EXCEEDED,
              ],
          }
        message: { type: string }
