openapi: 3.1.0
info:
  title: freshpipe
  version: 0.5.0
  description: Per-key decision context with a proven staleness bound. Every node serves every route.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://127.0.0.1:7001
security: [{token: []}, {}]

paths:
  /v1/streams/{stream}/events:
    post:
      operationId: writeEvents
      summary: Writes events, and answers for each in the same order.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: session_token, in: query, schema: {type: string}, description: A token that the reply's token must cover.}
        - {name: source, in: query, schema: {type: string}, description: The declared source that sends the events.}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 5000}, description: The time after which an event is UNKNOWN.}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 100000, items: {$ref: "#/components/schemas/Event"}}
          application/jsonl:
            schema: {type: string}
      responses:
        "200":
          description: One result for each event. Check every status.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteAnswer"}}}
        "503":
          description: An event is UNKNOWN, so resend it. A node at one of its limits answers with only an `error`.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/WriteAnswer"}, {$ref: "#/components/schemas/Error"}]}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/rows:
    post:
      operationId: writeRows
      summary: Replaces whole rows, and answers for each in the same order.
      parameters:
        - {name: table, in: path, required: true, schema: {type: string}}
        - {name: session_token, in: query, schema: {type: string}, description: A token that the reply's token must cover.}
        - {name: write_id, in: query, schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}, description: A random id. The same request with the same id has no further effect for 2 minutes.}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 5000}, description: The time after which a row is UNKNOWN.}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, maxItems: 100000, items: {type: object, additionalProperties: true}}
          application/jsonl:
            schema: {type: string}
      responses:
        "200":
          description: One result for each row. Check every status.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteAnswer"}}}
        "503":
          description: A row is UNKNOWN, so resend the request with its write_id. A node at one of its limits answers with only an `error`.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/WriteAnswer"}, {$ref: "#/components/schemas/Error"}]}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}/rows/{key}:
    delete:
      operationId: deleteRow
      summary: Deletes a row, and answers with one result.
      parameters:
        - {name: table, in: path, required: true, schema: {type: string}}
        - {name: key, in: path, required: true, schema: {type: string}}
        - {name: version, in: query, schema: {type: integer, format: int64}, description: Required exactly if the table has a version_field.}
        - {name: session_token, in: query, schema: {type: string}, description: A token that the reply's token must cover.}
        - {name: write_id, in: query, schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}, description: A random id. The same request with the same id has no further effect for 2 minutes.}
        - {name: timeout_ms, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 5000}, description: The time after which a row is UNKNOWN.}
      responses:
        "200":
          description: One result for each row. Check every status.
          content: {application/json: {schema: {$ref: "#/components/schemas/WriteAnswer"}}}
        "503":
          description: A row is UNKNOWN, so resend the request with its write_id. A node at one of its limits answers with only an `error`.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/WriteAnswer"}, {$ref: "#/components/schemas/Error"}]}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/sources/{source}/barrier:
    get:
      operationId: getSourceBarrier
      summary: Issues a barrier for a declared source's next report. It needs the write role.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: source, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: An opaque barrier, which ages from now.
          content:
            application/json:
              schema:
                type: object
                required: [barrier]
                properties:
                  barrier: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/sources/{source}/watermark:
    post:
      operationId: reportSourceWatermark
      summary: States that all input which existed when the source received the barrier is acknowledged, and so are all its events up to event_time.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: source, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [event_time, barrier]
              additionalProperties: false
              properties:
                barrier: {type: string}
                event_time: {type: [string, integer], description: RFC 3339 or epoch milliseconds.}
                partition_count: {type: integer, minimum: 1, description: "The lowest one in the results that named these partitions. Default: the count before the first split."}
                key_count: {type: integer, minimum: 0, description: "That of the unacknowledged events' last results, if they all have the same. Without it, a listed partition holds back all values of a key that was added to the stream."}
                partitions:
                  type: array
                  maxItems: 256
                  description: An older barrier, a lower event_time or both, for each partition that has unacknowledged events.
                  items:
                    type: object
                    required: [partition]
                    properties:
                      barrier: {type: string}
                      partition: {type: integer}
                      event_time: {type: [string, integer]}
      responses:
        "200":
          description: The highest event_time that the source has reported, and a new barrier.
          content:
            application/json:
              schema:
                type: object
                required: [event_time, barrier]
                properties:
                  barrier: {type: string}
                  warning: {type: string, description: Set if the barrier's issuer did not confirm the report.}
                  event_time: {type: [integer, "null"], format: int64, description: "Null, with a warning, if the answering node knows of no report."}
        default: {$ref: "#/components/responses/Error"}

  /v1/erasures:
    post:
      operationId: eraseKey
      summary: Erases the events so far of one key, or of several. Their reads are empty once this returns.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [entity]
              additionalProperties: false
              properties:
                entity: {type: string}
                key: {type: string}
                keys: {type: array, minItems: 1, maxItems: 10000, items: {type: string}, description: In place of key.}
                urgent: {type: boolean, description: Starts the batch now instead of within a day.}
      responses:
        "200":
          description: The erasure is durable.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Erasure"}
        default: {$ref: "#/components/responses/Error"}
  /v1/erasures/{id}:
    get:
      operationId: getErasure
      summary: Shows how far an erasure's batch has come.
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer, format: int64}}
      responses:
        "200":
          description: With COMPLETE, no node's file and no current object has the key.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Erasure"}
        default: {$ref: "#/components/responses/Error"}
  /v1/lost-objects:
    post:
      operationId: acceptObjectLoss
      summary: Discards the events of a missing or corrupt segment, and rebuilds all rows.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [object]
              additionalProperties: false
              properties:
                object: {type: string, description: The key that the status names.}
      responses:
        "200":
          description: The rows are rebuilt once this erasure is COMPLETE.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Erasure"}
        default: {$ref: "#/components/responses/Error"}

  /v1/backups:
    post:
      operationId: createBackup
      summary: Backs up every event that was acknowledged before the request.
      responses:
        "200":
          description: The backup is complete.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Backup"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listBackups
      summary: Lists the backups and continuous uploads in the object store, oldest first.
      responses:
        "200":
          description: Those of all clusters that share the store.
          content:
            application/json:
              schema:
                type: object
                required: [backups]
                properties:
                  backups: {type: array, items: {$ref: "#/components/schemas/Backup"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backups/{id}:
    delete:
      operationId: deleteBackup
      summary: Deletes a backup, or the continuous upload of a cluster that no longer runs.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - name: force
          in: query
          description: Confirms that the cluster of a `latest-...` id will never run again. It is required unless that cluster was restored from this one.
          schema: {type: boolean, default: false}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}/topic/loss:
    delete:
      operationId: acceptTopicLoss
      summary: Accepts that Kafka deleted records of the stream's topic unread, or that a restore may have skipped some, so that its views become fresh without them. Without such a loss, it stores as invalid the records that wait for a missing or unusable schema.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/streams/{stream}/rejected:
    get:
      operationId: listRejectedRecords
      summary: Lists about 1 MiB of the stream's invalid Kafka records, oldest first. It needs the export role.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: after_id, in: query, description: The last id of the previous page., schema: {type: integer, format: int64}}
      responses:
        "200":
          description: One page. The count and the size cover all of the stream's records.
          content:
            application/json:
              schema:
                type: object
                required: [records, has_more, record_count, size_bytes, limit_bytes]
                properties:
                  records:
                    type: array
                    items:
                      type: object
                      required: [id, rejected_at, client_id, reason, value]
                      properties:
                        id: {type: integer, format: int64, description: Records of one millisecond can share an id. They are then on one page.}
                        rejected_at: {type: integer, format: int64, description: Epoch milliseconds.}
                        client_id: {type: string}
                        reason: {type: string}
                        value: {type: string}
                        value_base64: {type: string, description: The exact bytes of a value that is not UTF-8.}
                  has_more: {type: boolean}
                  record_count: {type: integer, format: int64}
                  size_bytes: {type: integer, format: int64}
                  limit_bytes: {type: integer, description: The limit on one record's value.}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: clearRejectedRecords
      summary: Removes the stream's invalid Kafka records.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
        - {name: through_id, in: query, description: The last id to remove. The default is all., schema: {type: integer, format: int64}}
        - {name: max_count, in: query, description: "The number of listed records. If more would be removed, the answer is a 409.", schema: {type: integer, format: int64}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sources:
    get:
      operationId: listSources
      summary: Lists the declared sources, with the newest watermark that this node knows for each.
      responses:
        "200":
          description: The sources. Both values are null before a source's first report.
          content:
            application/json:
              schema:
                type: object
                required: [sources]
                properties:
                  sources:
                    type: array
                    items:
                      type: object
                      required: [stream, source, event_time, age_ms]
                      properties:
                        stream: {type: string}
                        source: {type: string}
                        event_time: {type: [integer, "null"], format: int64}
                        age_ms: {type: [integer, "null"], format: int64}
                        over_budget: {type: boolean, description: Whether it takes any partition's bound over the budget.}
                        has_view: {type: boolean, description: Whether any view reads the stream.}
                        lagging_partitions: {type: array, items: {type: integer}, description: The partitions in which the source is over the budget. Empty if it is in all or none.}
        default: {$ref: "#/components/responses/Error"}

  /:
    get:
      operationId: getDashboard
      summary: Serves the dashboard.
      responses:
        "200":
          description: The page.
          content: {text/html: {schema: {type: string}}}

  /dashboard/{file}:
    get:
      operationId: getDashboardFile
      summary: Serves a script, style sheet or icon of the dashboard.
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The file.
        default: {$ref: "#/components/responses/Error"}

  /v1/context:
    post:
      operationId: readContext
      summary: Reads one decision's context, and optionally writes its event.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ContextRequest"}}}
      responses:
        "200":
          description: No result is REFUSED. The write, if any, has its own status.
          content: {application/json: {schema: {$ref: "#/components/schemas/ContextAnswer"}}}
        "503":
          description: At least one result is REFUSED. A node at one of its limits answers with only an `error`.
          content:
            application/json:
              schema: {anyOf: [{$ref: "#/components/schemas/ContextAnswer"}, {$ref: "#/components/schemas/Error"}]}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Lists nodes, partitions and view versions.
      parameters:
        - name: condensed
          in: query
          description: With 1, `partitions` and `problems` have only the worst partition of each of up to 1,000 equal ranges.
          schema: {type: integer, minimum: 0, maximum: 1}
      responses:
        "200":
          description: The cluster's status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/views:
    get:
      operationId: listViews
      summary: Lists view versions and the progress of their replays.
      responses:
        "200":
          description: The views of the status.
          content:
            application/json:
              schema:
                type: object
                required: [views, warning]
                properties:
                  views: {type: array, items: {$ref: "#/components/schemas/View"}}
                  warning: {$ref: "#/components/schemas/StatusWarning"}
        default: {$ref: "#/components/responses/Error"}

  /v1/locate:
    get:
      operationId: locateKey
      summary: Finds a key's partition and its nodes.
      parameters:
        - {name: entity, in: query, required: true, schema: {type: string}}
        - {name: key, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The key's location.
          content:
            application/json:
              schema:
                type: object
                required: [partition, leader, replicas]
                properties:
                  partition: {type: integer}
                  leader: {type: [integer, "null"]}
                  replicas: {type: array, items: {type: integer}}
                  index_nodes: {type: array, items: {type: integer}, description: The nodes with an index copy. Empty if the replicas serve reads.}
        default: {$ref: "#/components/responses/Error"}

  /v1/watermarks:
    get:
      operationId: getWatermarks
      summary: Shows each stage's watermark on each replica of a partition.
      parameters:
        - {name: partition, in: query, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: One element for each replica.
          content:
            application/json:
              schema:
                type: object
                required: [partition, leader, replicas]
                properties:
                  partition: {type: integer}
                  leader: {type: [integer, "null"]}
                  replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaWatermarks"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/bootstrap:
    get:
      operationId: listClientAddresses
      summary: Lists the nodes' binary protocol addresses, one host:port a line.
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}

  /v1/ages:
    get:
      operationId: listAges
      summary: Returns the cluster's context ages in the last hour. Only the sampling nodes have any.
      responses:
        "200":
          description: The samples, oldest first. An unknown age is null.
          content:
            application/json:
              schema:
                type: object
                properties:
                  sampling_nodes: {type: array, items: {type: integer}}
                  interval_ms: {type: integer}
                  samples:
                    type: array
                    items:
                      type: object
                      properties:
                        elapsed_ms: {type: integer, description: The time since the sample.}
                        oldest_ms: {type: [integer, "null"], format: int64}
                        median_ms: {type: [integer, "null"], format: int64}
                        source_ms: {type: [integer, "null"], format: int64, description: Absent if no view has a source.}
                        replaying: {type: boolean}
        default: {$ref: "#/components/responses/Error"}

  /v1/compare:
    post:
      operationId: compareVersions
      summary: Compares two versions of a view on a sample of keys, within 25 s. It needs the export role.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [view, versions]
              properties:
                view: {type: string}
                versions: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}
                sample: {type: integer, minimum: 1, maximum: 2000, default: 1000}
      responses:
        "200":
          description: The differences.
          content:
            application/json:
              schema:
                type: object
                properties:
                  view: {type: string}
                  versions: {type: array, items: {type: integer}}
                  keys: {type: integer}
                  oversized_keys: {type: integer, description: The keys that were left out.}
                  added_features: {type: array, items: {type: string}}
                  removed_features: {type: array, items: {type: string}}
                  features:
                    type: object
                    additionalProperties:
                      type: object
                      properties:
                        different_keys: {type: integer}
                        different_share: {type: number}
                        mean_difference: {type: number, description: Over the keys whose numbers differ.}
                        max_difference: {type: number}
                        example: {type: object, additionalProperties: true, description: "A key, and its two values unless they exceed 8 KiB."}
        default: {$ref: "#/components/responses/Error"}

  /v1/explain:
    post:
      operationId: explainAnswer
      summary: Computes a past answer again from history, within 25 s. It needs the export role.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [view, key, offset, evaluated_at]
              properties:
                view: {type: string}
                version: {type: integer, minimum: 1, description: The default is the active version.}
                key: {type: [string, integer, array], items: {type: [string, integer, number, boolean]}}
                offset: {type: integer, format: int64, minimum: 0}
                evaluated_at: {type: [integer, string]}
                features: {type: array, items: {type: string}}
                request: {type: object, additionalProperties: true}
      responses:
        "200":
          description: The features, and the events in their windows by ascending offset.
          content:
            application/json:
              schema:
                type: object
                properties:
                  view: {type: string}
                  version: {type: integer}
                  key: {type: [string, array], items: {type: [string, integer, number, boolean]}}
                  offset: {type: integer, format: int64}
                  evaluated_at: {type: integer, format: int64}
                  features: {type: object, additionalProperties: true}
                  incomplete_features:
                    description: As in a read, and the features whose window starts before the retained history.
                    type: array
                    items: {type: string}
                  feature_errors: {type: object, additionalProperties: {type: string}}
                  events:
                    type: array
                    items:
                      type: object
                      properties:
                        offset: {type: integer, format: int64}
                        stream: {type: string}
                        event_id: {type: string}
                        event_time: {type: integer, format: int64}
                        source_time: {type: integer, format: int64}
                        fields: {type: object, additionalProperties: true}
                  has_earlier_events: {type: boolean, description: Whether events omits older ones because of its limits on count and size.}
        default: {$ref: "#/components/responses/Error"}

  /v1/pipeline:
    get:
      operationId: showPipeline
      summary: Returns all streams and active versions, or one version with its streams, as a pipeline file.
      parameters:
        - {name: view, in: query, schema: {type: string}}
        - {name: version, in: query, schema: {type: integer, minimum: 1}, description: The default is the active version.}
      responses:
        "200":
          description: The definitions.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: applyPipeline
      summary: Adds the streams, fields and view versions of a pipeline file.
      parameters:
        - {name: max_rate, in: query, schema: {type: integer, format: int64, minimum: 1}, description: The cap on each new replay in events a second.}
        - {name: rebuild, in: query, schema: {type: boolean}, description: Replays every feature instead of reusing unchanged ones.}
        - {name: force, in: query, schema: {type: boolean}, description: Allows a change that deletes events.}
        - {name: dry_run, in: query, schema: {type: boolean}, description: Reports the changes without making them.}
      requestBody:
        required: true
        content: {application/yaml: {schema: {type: string}}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/streams/{stream}:
    delete:
      operationId: dropStream
      summary: Deletes a stream that no view uses, and its events.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tables/{table}:
    delete:
      operationId: dropTable
      summary: Deletes a table and its rows.
      parameters:
        - {name: table, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/views/{view}:
    delete:
      operationId: dropView
      summary: Deletes every version of a view.
      parameters:
        - {$ref: "#/components/parameters/View"}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/views/{view}/versions/{version}:
    delete:
      operationId: dropVersion
      summary: Deletes an inactive version.
      parameters:
        - {$ref: "#/components/parameters/View"}
        - {$ref: "#/components/parameters/Version"}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/views/{view}/versions/{version}/pause:
    post:
      operationId: pauseReplay
      summary: Stops a replay and keeps its progress.
      parameters:
        - {$ref: "#/components/parameters/View"}
        - {$ref: "#/components/parameters/Version"}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/views/{view}/versions/{version}/resume:
    post:
      operationId: resumeReplay
      summary: Continues a paused replay.
      parameters:
        - {$ref: "#/components/parameters/View"}
        - {$ref: "#/components/parameters/Version"}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/views/{view}/versions/{version}/cancel:
    post:
      operationId: cancelReplay
      summary: Ends a replay and removes its version.
      parameters:
        - {$ref: "#/components/parameters/View"}
        - {$ref: "#/components/parameters/Version"}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/views/{view}/versions/{version}/promote:
    post:
      operationId: promoteVersion
      summary: Makes a READY version active.
      parameters:
        - {name: force, in: query, schema: {type: boolean}, description: Allows changes that may break readers.}
        - {$ref: "#/components/parameters/View"}
        - {$ref: "#/components/parameters/Version"}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      summary: Starts to move all replicas off a node.
      parameters:
        - {name: node, in: path, required: true, schema: {type: integer, minimum: 1}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/split:
    post:
      operationId: splitPartitions
      summary: Starts to double the partition count, unless a split is running. The status has `split` until it ends.
      parameters:
        - {name: partition_count, in: query, description: "The expected result, which makes a repetition harmless.", schema: {type: integer, minimum: 2}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelSplit
      summary: Abandons a split that is PENDING or COPYING.
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/leader-zones:
    post:
      operationId: setLeaderZones
      summary: Makes the first listed zone that can lead a partition do so. An empty list restores balancing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [zones]
              additionalProperties: false
              properties:
                zones: {type: array, maxItems: 100, uniqueItems: true, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Raises the feature level once all nodes are upgraded. Earlier releases can then no longer join.
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/partitions/{partition}/recover:
    post:
      operationId: recoverReplicas
      summary: Trusts this node's disk for replicas that wait for a lost peer. It can lose acknowledged events.
      parameters:
        - name: partition
          in: path
          required: true
          description: A partition id, `metadata`, or `blocked` for every blocked replica on this node.
          schema: {type: string}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /v1/faults:
    post:
      operationId: injectFault
      summary: Injects a fault into this node. It exists only under --enable-fault-injection.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Fault"}}}
      responses:
        "200": {$ref: "#/components/responses/CommandResult"}
        default: {$ref: "#/components/responses/Error"}

  /healthz:
    get:
      operationId: checkHealth
      summary: Answers 200 while the node's event loop runs.
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}

  /readyz:
    get:
      operationId: checkReadiness
      summary: Answers 200 if the node can serve fresh reads, or else 503 with the reason.
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Returns this node's metrics in the Prometheus text format.
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Error"}

  /v1/openapi.yaml:
    get:
      operationId: getApiDescription
      summary: Returns this document.
      responses:
        "200":
          description: This document.
          content: {application/yaml: {schema: {type: string}}}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Required by a node with TLS, except for /healthz, /readyz and static files. An invalid or expired token gets 401, a missing role or name 403, and a request beyond the token's rate 429.
  parameters:
    View: {name: view, in: path, required: true, schema: {type: string}}
    Version: {name: version, in: path, required: true, schema: {type: integer, minimum: 1}}

  responses:
    Text:
      description: Plain text.
      content: {text/plain: {schema: {type: string}}}
    Error:
      description: The request failed. After a 4xx status, nothing was applied.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Error"}
    CommandResult:
      description: The command took effect.
      content:
        application/json:
          schema:
            type: object
            required: [message]
            properties:
              message: {type: string}
              changes: {type: array, items: {type: string}}
              views:
                description: The versions that an applied file names.
                type: array
                items: {type: object, properties: {name: {type: string}, version: {type: integer}}}

  schemas:
    Erasure:
      type: object
      required: [erasure_id, state]
      properties:
        erasure_id: {type: integer, format: int64}
        state: {type: string, enum: [PENDING, REWRITING, REBUILDING, PURGING, COMPLETE]}
        entities:
          description: The entities under which the request erased the key, if they share a key field.
          type: array
          items: {type: string}
    Backup:
      type: object
      required: [backup_id, state, time]
      properties:
        backup_id: {type: string}
        state: {type: string, enum: [COMPLETE, RUNNING, INCOMPLETE, CONTINUOUS, DAMAGED]}
        problem: {type: string, description: Why a DAMAGED backup cannot be restored.}
        time: {type: integer, format: int64, description: Epoch milliseconds of the backup's start or up to which a continuous upload is complete; 0 if unknown.}
    Error: {type: object, required: [error], properties: {error: {type: string}}}

    Event:
      description: The other properties are the stream's fields. A stream can rename these two.
      type: object
      additionalProperties: true
      properties:
        event_id: {type: [string, integer]}
        event_time: {type: [string, integer], description: "Epoch milliseconds, or a time with a zone, as in RFC 3339."}

    WriteAnswer:
      type: object
      required: [results, session_token]
      properties:
        session_token: {type: string}
        results: {type: array, items: {$ref: "#/components/schemas/WriteResult"}}

    WriteResult:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [ACCEPTED, DUPLICATE, REJECTED, UNKNOWN]}
        source_time: {type: integer, format: int64, description: When the log accepted the event or its stored copy. Absent if the node does not find that copy.}
        offsets: {type: object, additionalProperties: {type: integer, format: int64}, description: "For each entity, the offset of the event or its stored copy. For a key whose rekey has not ended, it can be lower. If the node does not find that copy, an upper limit."}
        conflict: {type: boolean, description: True if a DUPLICATE's fields differ from the stored copy's; otherwise absent.}
        pending_partitions: {type: array, items: {type: integer}, description: The partitions that have not acknowledged a declared source's UNKNOWN event.}
        partition_count: {type: integer, description: The count under which pending_partitions are numbered.}
        key_count: {type: integer, description: How many of the stream's keys pending_partitions cover.}
        lookups:
          type: object
          description: By field, how this write filled it. A DUPLICATE keeps the stored values.
          additionalProperties:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [FRESH, SKIPPED, REFUSED]}
              staleness_bound_ms: {type: integer, format: int64}
              error: {type: string}
        late: {type: boolean, description: True if the event is at or below its source's watermark; otherwise absent.}
        error: {type: string}

    ContextRequest:
      type: object
      required: [reads]
      additionalProperties: false
      properties:
        reads:
          type: array
          minItems: 1
          maxItems: 1000
          items:
            type: object
            description: A read names either a view or a table.
            additionalProperties: false
            properties:
              view: {type: string}
              table: {type: string}
              key:
                description: >-
                  An integer means its decimal text. For a view with group_by, an array of the entity's key and each
                  part. A null key or part gives a SKIPPED result. Required without write; with it, the default is the
                  event's.
                type: [string, integer, array, "null"]
                minItems: 1
                maxItems: 9
                items: {type: [string, integer, number, boolean, "null"]}
              features: {type: array, minItems: 1, maxItems: 2048, items: {type: string}, description: The default is all features.}
              version: {type: integer, minimum: 1, description: The default is the active version.}
        write:
          description: An event to append. Reads of its keys are answered just before it. The token needs the role write too.
          type: object
          required: [stream, event]
          additionalProperties: false
          properties:
            stream: {type: string}
            event: {$ref: "#/components/schemas/Event"}
            retry: {type: boolean, default: false, description: Whether a duplicate gets its first copy's context.}
        request: {type: object, additionalProperties: true, description: "The views' request fields. A missing one comes from the written event, or is null."}
        max_staleness_ms: {type: integer, minimum: 0, maximum: 2000, default: 2000}
        on_stale: {type: string, enum: [refuse, mark], default: refuse}
        timeout_ms: {type: integer, minimum: 1, maximum: 120000, default: 1000}
        consistency: {type: string, enum: [latest, session], description: "The default is session with a token, and latest without."}
        fallback: {type: string, enum: [latest, session], default: latest, description: "With write, the consistency of the reads that replace late positions. session needs the consistency session too."}
        session_token: {type: string}

    ReadStatus: {type: string, enum: [FRESH, STALE, REFUSED, SKIPPED], description: Only a result can be SKIPPED.}

    ContextAnswer:
      type: object
      required: [status, session_token, results]
      properties:
        status: {$ref: "#/components/schemas/ReadStatus"}
        staleness_bound_ms: {type: integer, format: int64, description: Absent if a result has no bound.}
        waited_ms: {type: integer, format: int64, description: The bounds hold at least this long after the request arrived.}
        error: {type: string, description: The error of the first REFUSED result.}
        session_token: {type: string}
        write: {$ref: "#/components/schemas/WriteResult"}
        results: {type: array, items: {$ref: "#/components/schemas/ReadResult"}}

    ReadResult:
      type: object
      required: [key, status]
      properties:
        view: {type: string, description: Absent if the read names a table.}
        table: {type: string}
        exists: {type: boolean, description: "Whether a table has the row. If not, all features are null."}
        version: {type: integer}
        key: {type: [string, array, "null"], items: {type: [string, integer, number, boolean, "null"]}}
        status: {$ref: "#/components/schemas/ReadStatus"}
        before_write: {type: boolean, description: Whether the result is at the position just before the written event. Absent without write.}
        has_request_fields: {type: boolean, description: Whether the features can depend on the written event. Absent without write.}
        staleness_bound_ms: {type: integer, format: int64, description: Absent if no replica answered.}
        evaluated_at: {type: integer, format: int64}
        partition: {type: integer, description: The partition whose log the offset refers to.}
        offset: {type: integer, format: int64}
        features:
          description: A non-finite double is the string NaN, Infinity or -Infinity.
          type: object
          additionalProperties: true
        incomplete_features:
          description: The features that lack an event because their value or where failed for it.
          type: array
          items: {type: string}
        feature_errors:
          description: The reason for each feature that is null because it could not be evaluated.
          type: object
          additionalProperties: {type: string}
        cause: {type: string, enum: [BOUND_EXCEEDED, UNAVAILABLE, VIEW_NOT_READY, FORBIDDEN, CLUSTER_RESTORED, UNKNOWN_VIEW, INVALID_REQUEST]}
        error: {type: string, description: "Why the result is REFUSED. For a SKIPPED one, why the event's group failed."}
        warning: {type: string, description: Why the result is STALE.}

    StatusWarning:
      description: Null if the metadata leader answered. Otherwise the status is only what this node knows.
      type: [string, "null"]

    Load:
      type: object
      properties:
        partition: {type: integer}
        key: {type: [string, "null"], description: ENTITY=KEY}
        records_per_second: {type: integer}

    Status:
      type: object
      required: [nodes, partitions, views]
      properties:
        cluster_id: {type: string}
        metadata_version: {type: integer, format: int64}
        events_per_second: {type: integer, description: The live events of a recent 10 s. This and the next two are sampled.}
        busiest_partitions: {type: array, items: {$ref: "#/components/schemas/Load"}}
        busiest_keys: {type: array, description: Empty unless the token has the export role., items: {$ref: "#/components/schemas/Load"}}
        scans: {type: object, additionalProperties: {type: integer}, description: The open scans of history by job.}
        scan_partitions: {type: object, additionalProperties: {type: integer}, description: The lowest partition that each job is scanning. Each step of a job takes them in ascending order.}
        erasures:
          description: The number of erasures in each state before COMPLETE.
          type: array
          items:
            type: object
            properties:
              state: {type: string}
              count: {type: integer, format: int64}
        tables:
          description: Each table also has an entry in views, with its state.
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              key: {type: string, description: The key field.}
              entity: {type: [string, "null"]}
              topic: {type: [string, "null"]}
        rekeys:
          description: The added keys whose history is being copied.
          type: array
          items:
            type: object
            properties:
              stream: {type: string}
              entity: {type: string}
              copied_event_count: {type: integer, format: int64}
              percent: {type: [integer, "null"], description: Null until the copies start.}
        feature_level: {type: integer, description: Which formats the nodes use. 0 if this node has no metadata.}
        restored_at: {type: [string, "null"], format: date-time, description: The last restore from a backup.}
        partition_count: {type: integer}
        metadata_leader: {type: [integer, "null"]}
        maintenance_jobs:
          description: The unfinished splits, rekeys and batches of erasures. Empty while the metadata leader runs release 0.4.0.
          type: array
          items:
            type: object
            properties:
              kind: {type: string, enum: [split, rekey, erasure_batch]}
              subject: {type: string}
              phase: {type: string}
              wait_reason: {type: [string, "null"]}
        leader_zones: {type: array, description: The most preferred first., items: {type: string}}
        zones:
          description: The leader zones in their order, and then the others by name. Empty while the metadata leader runs release 0.4.0.
          type: array
          items:
            type: object
            properties:
              zone: {type: string}
              node_count: {type: integer}
              reporting_node_count: {type: integer}
              leader_count: {type: integer}
              lag_ms: {type: [integer, "null"], description: The oldest index watermark that the zone's nodes report.}
        split:
          type: [object, "null"]
          description: Null unless partitions are being split.
          properties:
            phase: {type: string, enum: [PENDING, COPYING, SWITCHING]}
            partition_count: {type: integer, description: The count that the split leads to.}
            finished_count: {type: integer, description: The new partitions that have finished this phase.}
            wait_reason: {type: [string, "null"]}
        topics:
          type: array
          description: The sums of the running readers of each Kafka topic. Counts of offsets include transaction markers and compacted records.
          items:
            type: object
            required: [stream, topic, lag_record_count, loaded_record_count, initial_record_count, expired_record_count]
            properties:
              stream: {type: string}
              topic: {type: string}
              lag_record_count: {type: integer, format: int64, description: The offsets that are not yet read.}
              loaded_record_count: {type: integer, format: int64, description: The offsets of the initial load that are read.}
              initial_record_count: {type: integer, format: int64, description: The offsets of the initial load.}
              expired_record_count: {type: integer, format: int64, description: The records that were skipped as past the stream's retention.}
              ignored_tombstone_count: {type: integer, format: int64, description: The tombstones that a stream's readers have met since they started.}
        warning: {$ref: "#/components/schemas/StatusWarning"}
        problems:
          type: array
          description: Everything that needs attention, critical problems first. Empty for a healthy cluster.
          items:
            type: object
            required: [severity, message]
            properties:
              severity: {type: string, enum: [critical, warning]}
              message: {type: string}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        views: {type: array, items: {$ref: "#/components/schemas/View"}}

    Node:
      type: object
      required: [id, state]
      properties:
        id: {type: integer}
        state: {type: string, enum: [STARTING, UP, UNKNOWN, DOWN, DRAINING, REMOVED]}
        max_feature_level: {type: integer, description: The highest that the node's release supports.}
        blocked_producers:
          type: array
          description: The producers whose live writes failed or waited on this node within the last 10 s.
          items:
            type: object
            required: [protocol, name, stream, blocked_ms, reason]
            properties:
              protocol: {type: string, enum: [java, http, kafka]}
              name: {type: string, description: The Kafka client.id or the declared source. May be empty.}
              stream: {type: string, description: Empty for the Java client's protocol.}
              blocked_ms: {type: integer, format: int64}
              reason: {type: string}
        role: {type: string, enum: [replica, index]}
        zone: {type: string}
        http_url: {type: string}
        kafka_address: {type: string}
        replica_count: {type: integer}
        leader_count: {type: integer}
        used_memory_bytes: {type: [integer, "null"], format: int64}
        memory_limit_bytes: {type: [integer, "null"], format: int64}
        free_disk_bytes: {type: [integer, "null"], format: int64}

    Partition:
      type: object
      required: [id, leader, replicas]
      properties:
        id: {type: integer}
        leader: {type: [integer, "null"]}
        replicas: {type: array, items: {type: integer}}
        leaving_replicas: {type: array, items: {type: integer}}
        index_nodes: {type: array, items: {type: integer}, description: The nodes with an index copy. Empty if the replicas serve reads.}
        serving_replica_count: {type: integer}
        watermark_age_ms: {type: [integer, "null"], format: int64, description: The oldest index watermark of a serving replica.}
        slowest_node: {type: [integer, "null"]}
        slowest_stage: {type: [string, "null"], enum: [log, processor, index, null]}
        blocked_reason: {type: [string, "null"]}

    View:
      type: object
      required: [name, version, active, state, replayed_event_count]
      properties:
        name: {type: string}
        version: {type: integer}
        active: {type: boolean}
        state: {type: string, enum: [REPLAYING, PAUSED, READY, FAILED]}
        replayed_event_count: {type: integer, format: int64}
        failed_event_count: {type: integer, format: int64, description: Events that running nodes have left out of a feature because an expression failed.}
        total_event_count: {type: [integer, "null"], format: int64}
        events_per_second: {type: [integer, "null"], format: int64}
        remaining_ms: {type: [integer, "null"], format: int64}
        max_rate: {type: [integer, "null"], format: int64}
        hold_reason: {type: [string, "null"], description: What slows or stops the replay.}
        error: {type: [string, "null"], description: Why the version FAILED.}

    ReplicaWatermarks:
      type: object
      required: [node]
      properties:
        node: {type: integer}
        error: {type: string, description: Why the replica did not answer. It then has no watermarks.}
        term: {type: integer, format: int64}
        blocked_reason: {type: [string, "null"]}
        log: {$ref: "#/components/schemas/Watermark"}
        processor: {$ref: "#/components/schemas/Watermark"}
        index: {$ref: "#/components/schemas/Watermark"}

    Watermark:
      type: object
      required: [offset, source_time, age_ms]
      properties:
        offset: {type: integer, format: int64}
        source_time: {type: integer, format: int64}
        age_ms: {type: [integer, "null"], format: int64, description: Null before the first proof.}

    Fault:
      type: object
      required: [stage, duration_ms]
      additionalProperties: false
      properties:
        stage: {type: string, enum: [log, processor, index, network]}
        duration_ms: {type: integer, minimum: 0, maximum: 86400000}
        delay_ms: {type: integer, minimum: 0, maximum: 86400000, description: Required unless the stage is network.}
        partition: {type: integer, minimum: 0, description: The default is all partitions.}
        peers: {type: array, items: {type: integer}, description: Required if the stage is network.}
