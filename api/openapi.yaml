openapi: 3.1.0
info:
  title: Ledgerline
  version: "1"
  description: >
    A sharded record store with global secondary indexes. Any node takes any
    request. Numbers keep all their digits, and {"$bytes": "base64"} stands for
    bytes. Answers name their cluster in the header Ledgerline-Cluster, and a
    request that names another there is refused. docs/api.md explains the rest.
  license: {name: Apache-2.0, identifier: Apache-2.0}
servers:
  - url: http://localhost:7101
security: [{}, {apiKey: []}]

paths:
  /v1/tables/{table}/put:
    parameters: &table
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/timeout_ms"
    post:
      operationId: put
      summary: Create or replace a record
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Put"}}}}
      responses: &written
        "200": {description: The write is committed, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
        default: &error {$ref: "#/components/responses/Error"}
  /v1/tables/{table}/update:
    parameters: *table
    post:
      operationId: update
      summary: Set and remove fields of a record
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Update"}}}}
      responses: *written
  /v1/tables/{table}/delete:
    parameters: *table
    post:
      operationId: delete
      summary: Delete a record
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Delete"}}}}
      responses: *written
  /v1/tables/{table}/get:
    parameters: *table
    post:
      operationId: get
      summary: Read a record by its key
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Get"}}}}
      responses:
        "200": {description: The record, content: {application/json: {schema: {$ref: "#/components/schemas/Row"}}}}
        default: *error
  /v1/tables/{table}/scan:
    parameters: *table
    post:
      operationId: scan
      summary: Read a page of a table
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Scan"}}}}
      responses: &page
        "200": {description: A page, content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: *error
  /v1/tables/{table}/indexes/{index}/query:
    parameters: &index
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/index"
      - $ref: "#/components/parameters/timeout_ms"
    post:
      operationId: query
      summary: Read a page of an index
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses: *page

  /v1/tables:
    parameters: &cluster
      - $ref: "#/components/parameters/timeout_ms"
    get:
      operationId: listTables
      summary: List the tables
      responses:
        "200": {description: The tables, content: {application/json: {schema: {$ref: "#/components/schemas/Tables"}}}}
        default: *error
  /v1/tables/{table}:
    parameters: *table
    put:
      operationId: createTable
      summary: Create a table, and wait until it serves
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateTable"}}}}
      responses: &oneTable
        "200": {description: The table, content: {application/json: {schema: {$ref: "#/components/schemas/Table"}}}}
        default: *error
    get:
      operationId: getTable
      summary: Describe a table
      responses: *oneTable
    delete:
      operationId: dropTable
      summary: Drop a table, with its records and indexes
      description: Waits for every shard, or says with outcome_unknown for which. A body may give a request_id and a seen_version.
      responses: &done
        "200": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/tables/{table}/indexes:
    parameters: *table
    get:
      operationId: listIndexes
      summary: List a table's indexes
      responses:
        "200": {description: The indexes, content: {application/json: {schema: {$ref: "#/components/schemas/Indexes"}}}}
        default: *error
  /v1/tables/{table}/indexes/{index}:
    parameters: *index
    put:
      operationId: createIndex
      summary: Start to build an index
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CreateIndex"}}}}
      responses: &oneIndex
        "200": {description: The index, content: {application/json: {schema: {$ref: "#/components/schemas/Index"}}}}
        default: *error
    get:
      operationId: getIndex
      summary: Describe an index, with its progress and lag
      responses: *oneIndex
    delete:
      operationId: dropIndex
      summary: Drop an index, or cancel its build
      responses: *done
  /v1/tables/{table}/indexes/{index}/pause:
    parameters: *index
    post: {operationId: pauseBuild, summary: Pause a build, description: A body may give a request_id and a seen_version., responses: *done}
  /v1/tables/{table}/indexes/{index}/resume:
    parameters: *index
    post: {operationId: resumeBuild, summary: Resume a build, description: A body may give a request_id and a seen_version., responses: *done}
  /v1/tables/{table}/indexes/{index}/spread:
    parameters: *index
    post:
      operationId: spread
      summary: Spread a hot value over several shards
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DeclareSpread"}}}}
      responses: *done
  /v1/status:
    parameters: *cluster
    get:
      operationId: status
      summary: Describe the nodes, the shards and what is unhealthy
      responses:
        "200": {description: The cluster, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: *error

components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer, description: Only if the cluster has API keys.}

  parameters:
    table: {name: table, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: orders}
    index: {name: index, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}, example: open}
    timeout_ms: {name: timeout_ms, in: query, schema: {type: integer, minimum: 0, maximum: 4294967295}}

  responses:
    Error:
      description: Unless the code is outcome_unknown, this call wrote nothing.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$"}
    FieldName: {type: string, minLength: 1, maxLength: 255}
    Record: {type: object, description: At most 400 KB and 32 levels deep.}
    Key:
      type: object
      minProperties: 1
      additionalProperties: {type: [boolean, number, string, object], description: An object must stand for bytes.}
    Count: {type: [integer, "null"], minimum: 0, maximum: 4294967295, description: 0 asks for the default.}
    Shards: {type: [integer, "null"], minimum: 1, maximum: 4096}
    Version: {type: integer, minimum: 0}
    Lag: {type: [integer, "null"], minimum: 0, description: How long a new match may have been missing; null if unknown.}

    Put:
      type: object
      additionalProperties: false
      required: [record]
      properties:
        record: {$ref: "#/components/schemas/Record"}
        # if_version keeps a write from undoing one that you have not seen. The gain was not measured. It is off since it needs the
        # version from an earlier call. Give it when you write what you worked out from a read. journal/bug-versions-after-a-restore.md
        # says how far it holds after a restore.
        if_version: &if_version {type: [integer, "null"], minimum: 0, maximum: 18446744073709551615}
        # if_absent keeps a put from replacing a record. The gain was not measured. It is off since a put is meant to replace. Turn it on
        # to create a record that must be new. No journal entry treats it.
        if_absent: &flag {type: [boolean, "null"]}
        request_id: &request_id {type: [string, "null"], pattern: "^([0-9a-fA-F]{8}-?[0-9a-fA-F]{4}-?7[0-9a-fA-F]{3}-?[89abAB][0-9a-fA-F]{3}-?[0-9a-fA-F]{12})?$", description: A UUID of version 7 with the present time. Under one id a write takes effect once.}
        # retry makes the answer hold for every try of the id. The gain was not measured. It is off since a first try needs no such
        # answer, and the refusal of a retry must be logged. Turn it on whenever you send an id again. See journal/late-tries.md.
        retry: &retry {type: [boolean, "null"], description: An earlier try under this request_id may have arrived.}
        timeout_ms: &count {$ref: "#/components/schemas/Count"}
      examples:
        - record: {id: 1, merchant_id: 4, created_at: 1700, status: open, total: 19.9}
    Update:
      type: object
      additionalProperties: false
      required: [key]
      properties:
        key: &key {$ref: "#/components/schemas/Key"}
        set: &optionalObject {type: [object, "null"]}
        remove: {type: [array, "null"], maxItems: 1000, items: {type: string}}
        if_version: *if_version
        if_absent: *flag
        request_id: *request_id
        retry: *retry
        timeout_ms: *count
      examples:
        - {key: {id: 1}, set: {total: 21}, remove: [note]}
    Delete:
      type: object
      additionalProperties: false
      required: [key]
      properties: {key: *key, if_version: *if_version, if_absent: *flag, request_id: *request_id, retry: *retry, timeout_ms: *count}
      examples:
        - key: {id: 2}
    Get:
      type: object
      additionalProperties: false
      required: [key]
      properties: {key: *key, timeout_ms: *count}
      examples:
        - key: {id: 1}
    Scan:
      type: object
      additionalProperties: false
      properties:
        limit: *count
        cursor: &cursor {type: [string, "null"], description: From the page before.}
        timeout_ms: *count
    Query:
      type: object
      additionalProperties: false
      required: [match]
      properties:
        match: *key
        range:
          type: [object, "null"]
          description: Each end gives the first one or more sort fields.
          additionalProperties: false
          properties: {gt: *optionalObject, gte: *optionalObject, lt: *optionalObject, lte: *optionalObject}
        filter: {type: [array, "null"], maxItems: 32, items: {$ref: "#/components/schemas/Condition"}}
        order: {enum: [asc, desc, null]}
        limit: *count
        cursor: *cursor
        tokens: {type: [array, "null"], items: {type: string}, description: The page reflects the writes that returned these.}
        # full saves a get for each row. The gain was not measured. It is off since every row is then read at its base shard. Turn it on
        # if the index lacks a field that you need, or its fields must not lag. See journal/marks-or-checks.md.
        full: *flag
        timeout_ms: *count
      examples:
        - {match: {merchant_id: 4}, order: desc, limit: 50}
        - {match: {merchant_id: 4}, range: {gte: {created_at: 1000}}, filter: [{field: total, op: gt, value: 10}], full: true}
    Condition:
      type: object
      additionalProperties: false
      required: [field, op, value]
      properties:
        field: {type: string}
        op: {enum: [eq, ne, lt, lte, gt, gte]}
        value: {type: [boolean, number, string, object, "null"]}
    CreateTable:
      type: object
      additionalProperties: false
      required: [key]
      properties:
        key: &fields {type: array, minItems: 1, maxItems: 8, uniqueItems: true, items: &field {$ref: "#/components/schemas/FieldName"}}
        shards: &shards {$ref: "#/components/schemas/Shards"}
        # Five replicas serve while two nodes are away, and three while one is. What that gains in uptime was not measured. Five are not
        # the default since they need five nodes, and took a fifth to a third more CPU. Ask for them if a node may fail while another
        # restarts. See journal/five-replicas.md.
        replicas: {enum: [3, 5, null], description: "For the table and its indexes; 3 by default. 5 needs five active nodes."}
        request_id: *request_id
        seen_version: &seen_version {type: [integer, "null"], minimum: 0, maximum: 18446744073709551615, description: "From a list of the tables just before. The same change is not made again if it has been decided since."}
        retry: *retry
        timeout_ms: *count
      examples:
        - {key: [id], shards: 4}
    CreateIndex:
      type: object
      additionalProperties: false
      required: [partition]
      properties:
        <<: &definition
          partition: *fields
          sort: {type: [array, "null"], maxItems: 8, uniqueItems: true, items: *field}
          where: {type: [object, "null"], maxProperties: 8}
          include: {type: [array, "null"], maxItems: 64, uniqueItems: true, items: *field}
          # unique keeps a value to one record, and makes lookups current without a token. The gain was not measured. It is off since most
          # values repeat, and a write of a new value takes two commits in a row. Turn it on for a value that names one record, such as an
          # email. See journal/one-hop-login.md.
          unique: *flag
          # case_insensitive makes two spellings of an email one value. The gain was not measured. It is off since it merges values that
          # differ. Turn it on for text that people type in either case. See journal/documents-and-keys.md.
          case_insensitive: *flag
          # no_spreading keeps pages cheap after a burst, since a spread is for good: such a page took 1.05 to 1.09 times a clean one,
          # against 2.4 when spread. It is off since a hot value then has writes refused: 47% in "bench hot", against 0.14%. Turn it on if
          # one shard can take every value's steady rate. See journal/churn.md and journal/hot-values.md.
          no_spreading: *flag
          # check_on_read makes writes quicker: the median update of an account took 1.2 ms, against 1.9 to 2.1. Queries then lean on no
          # clock. It is off since a page's p99 was 6.0 ms, against 2.0, at 10,000 operations a second. Turn it on for an index that is
          # written more often than it is read. See journal/one-hop-login.md and journal/marks-or-checks.md.
          check_on_read: *flag
          shards: *shards
        request_id: *request_id
        seen_version: *seen_version
        retry: *retry
        timeout_ms: *count
      examples:
        - {partition: [merchant_id], sort: [created_at], where: {status: open}, include: [total], shards: 4}
    DeclareSpread:
      type: object
      additionalProperties: false
      required: [match, width]
      properties: {match: *key, width: {type: integer, minimum: 1, maximum: 4096}, request_id: *request_id, seen_version: *seen_version, retry: *retry, timeout_ms: *count}
      examples:
        - {match: {merchant_id: 4}, width: 2}

    Written:
      type: object
      required: [version, token]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        token: {type: string}
        record: {$ref: "#/components/schemas/Record", description: After an update.}
    Row:
      type: object
      required: [record]
      properties:
        record: {$ref: "#/components/schemas/Record"}
        version: {$ref: "#/components/schemas/Version", description: If the record is whole.}
    Page:
      type: object
      required: [rows]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        cursor: {type: string, minLength: 1, description: Absent on the last page.}
        stopped_early: {type: boolean, description: "True if the page ended before it was full, perhaps with no row. The cursor goes on."}
        lag_ms: {$ref: "#/components/schemas/Lag", description: In every page of an index.}
    Table:
      type: object
      required: [name, key, shards, replicas, indexes]
      properties:
        name: &name {$ref: "#/components/schemas/Name"}
        key: *fields
        shards: *shards
        replicas: {enum: [3, 5]}
        indexes: {type: array, items: *name}
        dropping: {type: boolean, description: A drop has begun and waits for some shards.}
        unconfirmed: {type: boolean, description: "The catalog did not answer, so this is from the node's own copy."}
    Tables:
      type: object
      required: [tables]
      properties:
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        version: {type: integer, description: "The catalog's, for a seen_version."}
        unconfirmed: {type: boolean, description: "The catalog did not answer, so the list may lack tables, and has no version."}
    Index:
      type: object
      required: [name, table, partition, sort, where, include, unique, shards, state, progress, lag_ms]
      properties:
        <<: *definition
        name: *name
        table: *name
        state: {enum: [building, ready, failed, dropping]}
        progress: {type: number, minimum: 0, maximum: 1}
        lag_ms: {$ref: "#/components/schemas/Lag"}
        paused: {type: boolean}
        rows_scanned: &integer {type: integer, minimum: 0}
        rows_total: *integer
        intents: *integer
        spreads: {type: array, items: {type: object, required: [match, width], properties: {match: *key, width: *integer}}}
        failure: {type: string}
        duplicates: {type: array, items: {type: object, required: [match, keys], properties: {match: *key, keys: {type: array, items: *key}}}}
        unindexable: {type: array, items: {type: object, required: [key, reason], properties: {key: *key, reason: {type: string}}}}
    Indexes:
      type: object
      required: [indexes]
      properties:
        indexes: &indexes {type: array, items: {$ref: "#/components/schemas/Index"}}
    Status:
      type: object
      required: [cluster, catalog_up, problems, nodes, indexes, shards]
      properties:
        cluster: {type: string}
        catalog_up: {type: boolean}
        data_format: {type: integer, description: It rises once every node knows a newer one.}
        problems: {type: array, items: {type: string}, description: Empty when all is well.}
        notes: {type: array, items: {type: string}, description: Advice about things that are not unhealthy yet.}
        traffic: {$ref: "#/components/schemas/Traffic"}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        indexes: *indexes
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
    Node:
      type: object
      required: [id, name, grpc, http, zone, state, up, replicas, leaders]
      properties:
        id: *integer
        name: {type: string}
        grpc: {type: string}
        http: {type: string}
        zone: {type: string}
        state: {enum: [active, draining, away, replaced]}
        up: {type: boolean}
        data_format: {type: integer, description: The newest that its program knows.}
        replicas: *integer
        leaders: *integer
        damage_found: *integer
        damaged_replicas: *integer
        disk:
          type: object
          required: [state, free_bytes, size_bytes]
          properties: {state: {enum: [ok, full, exhausted]}, free_bytes: *integer, size_bytes: *integer}
        traffic: {$ref: "#/components/schemas/Traffic"}
    Traffic:
      type: object
      description: The last second's requests, timed at the nodes that served them.
      required: [reads, writes, failures_per_second]
      properties:
        reads: &rate {type: object, required: [per_second, p99_ms], properties: {per_second: {type: number}, p99_ms: {type: [number, "null"]}}}
        writes: *rate
        failures_per_second: {type: number}
    Shard:
      type: object
      description: Nodes are named by their ids.
      required: [id, kind, nodes, healthy_replicas]
      properties:
        id: *integer
        kind: {enum: [catalog, base, index]}
        table: *name
        index: *name
        nodes: {type: array, items: *integer}
        leader: *integer
        healthy_replicas: *integer
        checked_at: {type: string, format: date-time, description: When its replicas were last found to hold the same state.}
        differences: {type: integer, description: How many consistency checks have ever found a replica that differs.}
        waiting_for: {type: array, items: *integer}
    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              enum: [invalid, unauthenticated, forbidden, not_found, duplicate, condition_failed, overloaded,
                not_current, index_not_ready, unavailable, outcome_unknown]
            message: {type: string, minLength: 1}
            retry_after_ms: *integer
            cluster_time_ms: *integer
            lag_ms: *integer
