openapi: 3.1.0
info:
  title: Ledgerline
  version: "1"
  description: >
    A sharded record store with global secondary indexes. Any node takes any
    request. Numbers keep all their digits, and {"$bytes": "base64"} stands for
    bytes, and {"$set": [1, 2]} for a set. Answers name their cluster in the header Ledgerline-Cluster, and a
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
      summary: Change some fields of a record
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
  /v1/tables/{table}/batch_get:
    parameters: *table
    post:
      operationId: batchGet
      summary: Read many records, with a result for each
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BatchGet"}}}}
      responses: &results
        "200": {description: The results, content: {application/json: {schema: {$ref: "#/components/schemas/Results"}}}}
        default: *error
  /v1/tables/{table}/batch_write:
    parameters: *table
    post:
      operationId: batchWrite
      summary: Make many writes, in no order and with a result for each
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/BatchWrite"}}}}
      responses: *results
  /v1/transact:
    post:
      operationId: transact
      summary: Make several writes at one instant, or none of them
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Transact"}}}}
      responses:
        "200": {description: It has committed, content: {application/json: {schema: {$ref: "#/components/schemas/Transacted"}}}}
        default: *error
  /v1/transact_get:
    post:
      operationId: transactGet
      summary: Read several records at one instant
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TransactGet"}}}}
      responses: *results
  /v1/tables/{table}/scan:
    parameters: *table
    post:
      operationId: scan
      summary: Read a page of a table
      requestBody: &scan {content: {application/json: {schema: {$ref: "#/components/schemas/Scan"}}}}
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
      requestBody: &query {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Query"}}}}
      responses: *page
  /v1/tables/{table}/query:
    parameters: *table
    post: {operationId: queryTable, summary: Read a page of one partition of a table, requestBody: *query, responses: *page}
  /v1/tables/{table}/indexes/{index}/scan:
    parameters: *index
    post: {operationId: scanIndex, summary: Read a page of all of an index, requestBody: *scan, responses: *page}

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
  /v1/tables/{table}/reshard:
    parameters: *table
    post:
      operationId: reshardTable
      summary: Start to change a table's number of shards, while it serves
      requestBody: &reshard {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Reshard"}}}}
      responses: *done
  /v1/tables/{table}/expiry:
    parameters: *table
    post:
      operationId: setExpiry
      summary: Have records deleted once the time in a field has passed, or no longer
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/SetExpiry"}}}}
      responses: *done
  /v1/tables/{table}/labels:
    parameters: *table
    post:
      operationId: setLabels
      summary: Set and remove labels
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/SetLabels"}}}}
      responses: *done
  /v1/tables/{table}/changes:
    parameters: *table
    post:
      operationId: changes
      summary: Read a page of a table's change feed
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/ReadChanges"}}}}
      responses:
        "200": {description: A page, content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}}
        default: *error
    put:
      operationId: keepChanges
      summary: Give a table a change feed, or change what that keeps
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/KeepChanges"}}}}
      responses: *done
    delete:
      operationId: dropChanges
      summary: End a table's change feed
      responses: *done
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
  /v1/tables/{table}/indexes/{index}/reshard:
    parameters: *index
    post: {operationId: reshardIndex, summary: "Start to change an index's number of shards, while it serves", requestBody: *reshard, responses: *done}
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
  /v1/tables/{table}/indexes/{index}/sample:
    parameters: *index
    post:
      operationId: sampleIndex
      summary: Say what an index would hold, without making it
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SampleIndex"}}}}
      responses:
        "200": {description: The sample, content: {application/json: {schema: {$ref: "#/components/schemas/Sample"}}}}
        default: *error
  /v1/tables/{table}/indexes/{index}/duplicates:
    parameters: *index
    post:
      operationId: duplicates
      summary: Read a page of the values that several records share
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/ReadDuplicates"}}}}
      responses:
        "200": {description: A page, content: {application/json: {schema: {$ref: "#/components/schemas/Duplicates"}}}}
        default: *error
  /v1/status:
    parameters: *cluster
    get:
      operationId: status
      summary: Describe the nodes, the shards and what is unhealthy
      responses:
        "200": {description: The cluster, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: *error
  /v1/top:
    parameters: *cluster
    post:
      operationId: top
      summary: Rank the callers, record keys or indexed values by the time that they took in the last few seconds
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [by]
              properties:
                by: {type: string, enum: [caller, key, value]}
                table: {type: [string, "null"], description: "Unless empty, only this table and its indexes count."}
                limit: {type: [integer, "null"], minimum: 0, maximum: 100, description: 0 stands for 20.}
                timeout_ms: {$ref: "#/components/schemas/Count"}
      responses:
        "200": {description: The ranking, content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}}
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
    Name: {type: string, pattern: "^[A-Za-z0-9_][A-Za-z0-9_.-]{0,254}$"}
    FieldName: {type: string, minLength: 1, maxLength: 255}
    Record: {type: object, additionalProperties: true, description: At most 400 KB and 32 levels deep.}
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
        <<: &write
          # if_version keeps a write from undoing one that you have not seen. The gain was not measured. It is off since it needs the
          # version from an earlier call. Give it when you write what you worked out from a read. journal/bugs/bug-versions-after-a-restore.md
          # says how far it holds after a restore.
          if_version: {type: integer, minimum: 0, maximum: 18446744073709551615, description: "Unlike other optional fields, it may not be null."}
          # if_absent keeps a put from replacing a record. The gain was not measured. It is off since a put is meant to replace. Turn it on
          # to create a record that must be new. No journal entry treats it.
          if_absent: &flag {type: [boolean, "null"]}
          condition: &condition {anyOf: [{type: "null"}, {$ref: "#/components/schemas/Condition"}]}
          return_old: *flag
          return_on_failure: *flag
          request_id: &request_id {type: [string, "null"], pattern: "^([0-9a-fA-F]{8}-?[0-9a-fA-F]{4}-?7[0-9a-fA-F]{3}-?[89abAB][0-9a-fA-F]{3}-?[0-9a-fA-F]{12})?$", description: A UUID of version 7 with the present time. Under one id a write takes effect once.}
        # retry makes the answer hold for every try of the id. The gain was not measured. It is off since a first try needs no such
        # answer, and the refusal of a retry must be logged. Turn it on whenever you send an id again. See journal/features/late-tries.md.
        retry: &retry {type: [boolean, "null"], description: An earlier try under this request_id may have arrived.}
        timeout_ms: &count {$ref: "#/components/schemas/Count"}
      examples:
        - record: {id: 1, merchant_id: 4, created_at: 1700, status: open, total: 19.9}
    Update:
      type: object
      additionalProperties: false
      required: [key]
      properties:
        <<: *write
        key: &key {$ref: "#/components/schemas/Key"}
        set: &optionalObject {type: [object, "null"], additionalProperties: true}
        remove: {type: [array, "null"], maxItems: 1000, items: {oneOf: [{type: string}, {type: array, minItems: 1, items: {type: [string, integer]}}]}}
        add: *optionalObject
        discard: *optionalObject
        append: *optionalObject
        set_if_absent: *optionalObject
        compute: {type: [object, "null"], additionalProperties: {$ref: "#/components/schemas/Operand"}}
        upsert: *flag
        retry: *retry
        timeout_ms: *count
      examples:
        - {key: {id: 1}, set: {total: 21}, remove: [note]}
        - {key: {id: 1}, add: {views: 1}, append: {log: [seen]}, upsert: true, condition: {field: status, op: eq, value: open}}
    Delete:
      type: object
      additionalProperties: false
      required: [key]
      properties: {<<: *write, key: *key, retry: *retry, timeout_ms: *count}
      examples:
        - key: {id: 2}
    Get:
      type: object
      additionalProperties: false
      required: [key]
      properties: {key: *key, timeout_ms: *count}
      examples:
        - key: {id: 1}
    BatchGet:
      type: object
      additionalProperties: false
      required: [keys]
      properties: {keys: {type: array, maxItems: 1000, items: {type: [object, "null"], additionalProperties: true}}, timeout_ms: *count}
      examples:
        - keys: [{id: 1}, {id: 3}]
    BatchWrite:
      type: object
      additionalProperties: false
      required: [writes]
      properties:
        writes:
          type: array
          maxItems: 1000
          items:
            type: object
            description: It has one of the three. A write that is well-formed JSON but breaks a rule gets the error as its result.
            additionalProperties: false
            properties: {put: *optionalObject, update: *optionalObject, delete: *optionalObject}
        retry: *retry
        timeout_ms: *count
      examples:
        - writes: [{put: {record: {id: 4}}}, {update: {key: {id: 1}, add: {views: 1}}}, {delete: {key: {id: 5}}}]
    Transact:
      type: object
      additionalProperties: false
      required: [writes]
      properties:
        writes:
          type: array
          minItems: 1
          maxItems: 100
          items:
            type: object
            description: It has a table and one of the other four. A check has a key and conditions, as a delete does.
            additionalProperties: false
            required: [table]
            properties:
              table: {type: string}
              put: *optionalObject
              update: *optionalObject
              delete: *optionalObject
              check: *optionalObject
        request_id: {type: [string, "null"], description: "A UUID of version 7, for the whole transaction."}
        retry: *retry
        timeout_ms: *count
      examples:
        - writes: [{table: orders, put: {record: {id: 6}}}, {table: orders, check: {key: {id: 7}, if_absent: true}}]
    TransactGet:
      type: object
      additionalProperties: false
      required: [gets]
      properties:
        gets:
          type: array
          minItems: 1
          maxItems: 100
          items: {type: object, additionalProperties: false, required: [table, key], properties: {table: {type: string}, key: *key}}
        timeout_ms: *count
      examples:
        - gets: [{table: orders, key: {id: 6}}, {table: orders, key: {id: 7}}]
    Scan:
      type: object
      additionalProperties: false
      properties:
        <<: &reading
          filter: *condition
          limit: *count
          max_bytes: *count
          cursor: {type: [string, "null"], description: From the page before.}
          after: *optionalObject
          project: {type: [array, "null"], items: {type: string}}
          count: *flag
          # full saves a get for each row. The gain was not measured. It is off since every row is then read at its base shard. Turn it on
          # if the index lacks a field that you need, or its fields must not lag. See journal/indexes/marks-or-checks.md.
          full: *flag
          # inexact has a query go on though a row has moved across its cursor, and a scan read its index instead of the table. It is off
          # since the pages may then miss or repeat such a row. Turn it on for a list whose order keeps changing, or a sparse index of a
          # large table. See journal/indexes/exact-walks.md.
          inexact: *flag
        segment: *count
        segments: *count
        timeout_ms: *count
    Query:
      type: object
      additionalProperties: false
      required: [match]
      properties:
        <<: *reading
        match: *key
        range:
          type: [object, "null"]
          description: Each end gives the first one or more sort fields.
          additionalProperties: false
          properties: {gt: *optionalObject, gte: *optionalObject, lt: *optionalObject, lte: *optionalObject}
        prefix: *optionalObject
        order: {enum: [asc, desc, null]}
        # consistent has the reply reflect every write that was acknowledged before the call. It is off since the index must first ask
        # every shard of its table. Turn it on where the tokens cannot be had. See journal/indexes/consistent-queries.md.
        consistent: *flag
        sum: {type: [array, "null"], maxItems: 8, uniqueItems: true, items: {type: string}, description: "With count, the fields to add up."}
        tokens: {type: [array, "null"], items: {type: string}, description: The page reflects the writes that returned these.}
        timeout_ms: *count
      examples:
        - {match: {merchant_id: 4}, order: desc, limit: 50}
        - {match: {merchant_id: 4}, range: {gte: {created_at: 1000}}, filter: [{field: total, op: gt, value: 10}], full: true}
    Condition:
      anyOf:
        - {$ref: "#/components/schemas/Term"}
        # The items are conditions. To say so directly would give generators of TypeScript a type that it cannot compile.
        - {type: array, items: {anyOf: [{$ref: "#/components/schemas/Term"}, {type: array}]}, description: All must hold.}
    Term:
      anyOf:
        - {type: object, additionalProperties: false, required: [and], properties: {and: &terms {type: array, items: {$ref: "#/components/schemas/Condition"}}}}
        - {type: object, additionalProperties: false, required: [or], properties: {or: *terms}}
        - {type: object, additionalProperties: false, required: [not], properties: {not: {$ref: "#/components/schemas/Condition"}}}
        - type: object
          description: It has a field or a size, and a value or another operand if its op takes one.
          additionalProperties: false
          required: [op]
          properties:
            field: &path {type: [string, array], items: {type: [string, integer]}}
            size: *path
            op: {enum: [eq, ne, lt, lte, gt, gte, between, in, exists, is, begins_with, contains]}
            value: {}
            other: {$ref: "#/components/schemas/Operand"}
    Operand:
      type: object
      additionalProperties: false
      minProperties: 1
      maxProperties: 1
      properties:
        value: {}
        field: *path
        size: *path
        plus: &two {type: array, minItems: 2, maxItems: 2, items: {$ref: "#/components/schemas/Operand"}}
        minus: *two
        or_else: *two
        concat: *two
    Types:
      type: [array, "null"]
      items:
        type: object
        additionalProperties: false
        required: [field, kind]
        properties: {field: {type: string}, kind: {enum: [text, number, bytes]}, max_bytes: *count}
    SetExpiry:
      type: object
      additionalProperties: false
      properties: {field: &expires {type: [string, "null"], maxLength: 255}, request_id: *request_id, retry: *retry, timeout_ms: *count}
    SetLabels:
      type: object
      additionalProperties: false
      properties:
        set: &labels {type: [object, "null"], additionalProperties: {type: string}}
        remove: &names {type: [array, "null"], items: {type: string}}
        request_id: *request_id
        retry: *retry
        timeout_ms: *count
    CreateTable:
      type: object
      additionalProperties: false
      required: [key]
      properties:
        key: &fields {type: array, minItems: 1, maxItems: 8, uniqueItems: true, items: &field {$ref: "#/components/schemas/FieldName"}}
        partition: *names
        expires: *expires
        types: &types {$ref: "#/components/schemas/Types"}
        labels: *labels
        indexes: {type: [array, "null"], items: {type: object, additionalProperties: true, required: [name, partition]}, description: "Definitions as in CreateIndex, each with a name."}
        shards: &shards {$ref: "#/components/schemas/Shards"}
        # Five replicas serve while two nodes are away, and three while one is. What that gains in uptime was not measured. Five are not
        # the default since they need five nodes, and took a fifth to a third more CPU. Ask for them if a node may fail while another
        # restarts. See journal/cluster/five-replicas.md.
        replicas: {enum: [3, 5, null], description: "For the table and its indexes; 3 by default. 5 needs five active nodes."}
        changes:
          type: [object, "null"]
          description: Gives it a change feed.
          additionalProperties: false
          required: [keep_s]
          properties: &retention
            keep_s: &keep_s {type: integer, minimum: 1, maximum: 31622400}
            max_shard_bytes: &max_shard_bytes {type: [integer, "null"], minimum: 0, maximum: 18446744073709551615, description: 1 GiB by default.}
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
          where: {type: [object, "null"], additionalProperties: true, maxProperties: 8}
          include: {type: [array, "null"], maxItems: 64, uniqueItems: true, items: *field}
          include_all: *flag
          totals:
            type: [array, "null"]
            maxItems: 8
            uniqueItems: true
            items: *field
            description: The index keeps a count for each value, and the sums of these fields. An empty list keeps only counts.
          each: {type: [string, "null"], description: "A partition field whose list or set gives an entry for each element."}
          types: *types
          local: *flag
          # unique keeps a value to one record, and makes lookups current without a token. The gain was not measured. It is off since most
          # values repeat, and a write of a new value takes two commits in a row. Turn it on for a value that names one record, such as an
          # email. See journal/indexes/one-hop-login.md.
          unique: *flag
          # case_insensitive makes two spellings of an email one value. The gain was not measured. It is off since it merges values that
          # differ. Turn it on for text that people type in either case. See journal/storage/documents-and-keys.md.
          case_insensitive: *flag
          # no_spreading keeps pages cheap after a burst, since a spread is for good: such a page took 1.05 to 1.09 times a clean one,
          # against 2.4 when spread. It is off since a hot value then has writes refused: 47% in "bench hot", against 0.14%. Turn it on if
          # one shard can take every value's steady rate. See journal/storage/churn.md and journal/indexes/hot-values.md.
          no_spreading: *flag
          # check_on_read makes writes quicker: the median update of an account took 1.2 ms, against 1.9 to 2.1. Queries then lean on no
          # clock. It is off since a page's p99 was 6.0 ms, against 2.0, at 10,000 operations a second. Turn it on for an index that is
          # written more often than it is read. See journal/indexes/one-hop-login.md and journal/indexes/marks-or-checks.md.
          check_on_read: *flag
          shards: *shards
        # skip_sample makes the index even if a sample of the records does not fit it, and saves at most a few seconds. It is off since a
        # wrong type refuses writes for good. Turn it on if those records are meant to stay out. See journal/indexes/samples.md.
        skip_sample: *flag
        request_id: *request_id
        seen_version: *seen_version
        retry: *retry
        timeout_ms: *count
      examples:
        - {partition: [merchant_id], sort: [created_at], where: {status: open}, include: [total], shards: 4}
    KeepChanges:
      type: object
      additionalProperties: false
      required: [keep_s]
      properties: {keep_s: *keep_s, max_shard_bytes: *max_shard_bytes, request_id: *request_id, retry: *retry, timeout_ms: *count}
      examples:
        - {keep_s: 86400}
    ReadChanges:
      type: object
      additionalProperties: false
      properties:
        cursor: {type: [string, "null"], description: From the page before.}
        start: {enum: [oldest, now, snapshot, null], description: Where to begin without a cursor; oldest by default.}
        segment: *count
        segments: *count
        limit: *count
        wait_ms: {$ref: "#/components/schemas/Count", description: "If there is nothing new, wait so long for something: at most a minute."}
        consumer: {type: [string, "null"], description: A name under which the cluster shows this reader's lag.}
        timeout_ms: *count
    Changes:
      type: object
      required: [changes, cursor, more, lag_ms, in_snapshot]
      properties:
        changes:
          type: array
          items:
            type: object
            required: [key, version, record, old, time_us]
            properties:
              key: {$ref: "#/components/schemas/Key"}
              version: {$ref: "#/components/schemas/Version"}
              record: {type: [object, "null"], additionalProperties: true, description: Null for a delete.}
              old: {type: [object, "null"], additionalProperties: true, description: "Null for a create, and in a snapshot."}
              time_us: {type: [integer, "null"], description: "The commit time, in microseconds since 1970. Null in a snapshot."}
              transaction: {type: string, description: "The request id of the transaction that made it, if one did."}
        cursor: {type: string, minLength: 1}
        more: {type: boolean, description: Further changes may be there already.}
        lag_ms: {type: integer, minimum: 0, description: At most so old is the oldest of those.}
        in_snapshot: {type: boolean, description: The snapshot has more records to come.}
    Reshard:
      type: object
      additionalProperties: false
      required: [shards]
      properties: {shards: *shards, request_id: *request_id, retry: *retry, timeout_ms: *count}
      examples:
        - {shards: 4}
    ReadDuplicates:
      type: object
      additionalProperties: false
      properties: {limit: *count, cursor: {type: [string, "null"], description: From the page before.}, timeout_ms: *count}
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
        old: {$ref: "#/components/schemas/Record", description: "With return_old, if there was one."}
        cut: {type: boolean, description: "In a batch: its records did not fit, and a retry returns them."}
    Results:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {anyOf: [{$ref: "#/components/schemas/Written"}, {$ref: "#/components/schemas/Row"}, {$ref: "#/components/schemas/Error"}]}}
        token: {type: string, description: For all the writes that succeeded.}
    Transacted:
      type: object
      required: [results, tokens]
      properties:
        results:
          type: array
          description: One for each write, in their order. That of a check is empty.
          items: {anyOf: [{$ref: "#/components/schemas/Written"}, {type: object, maxProperties: 0}]}
        tokens: {type: object, description: One for each table that was written., additionalProperties: {type: string}}
        cut: {type: boolean, description: A node of version 0.1.0 has left out the records beyond the first 6 MiB.}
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
        count: {type: integer, minimum: 0, description: "If it was asked for, in place of rows."}
        sum: {type: object, additionalProperties: {type: number}, description: "If it was asked for, the exact sum of each field."}
        cursor: {type: string, minLength: 1, description: Absent on the last page.}
        previous_cursor: {type: string, description: "As the cursor of the same query, it gives the page before. Absent on the first page."}
        stopped_early: {type: boolean, description: "True if the page ended before it was full, perhaps with no row. The cursor goes on."}
        inexact: {type: boolean, description: "True if the pages of this count may miss or double a row that moves. That is so only during an upgrade."}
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
        resharding: &resharding {type: boolean, description: It is on its way to wanted_shards.}
        wanted_shards: *shards
        reshard_progress: &fraction {type: number, minimum: 0, maximum: 1}
        partition: *fields
        expires: *expires
        types: *types
        labels: *labels
        changes: {type: object, properties: *retention, description: It has a change feed.}
        restoring: {type: boolean, description: "It does not yet have all of a backup, and serves nobody."}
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
        resharding: *resharding
        wanted_shards: *shards
        reshard_progress: *fraction
        paused: {type: boolean}
        rows_scanned: &integer {type: integer, minimum: 0}
        rows_total: *integer
        intents: *integer
        spreads: {type: array, items: {type: object, required: [match, width], properties: {match: *key, width: *integer}}}
        isolated: {type: array, items: *key, description: The busy values that have a shard of their own.}
        failure: {type: string}
        duplicate_count: {type: integer, description: "How many values were shared when the build failed."}
        duplicates: &duplicates {type: array, items: {type: object, required: [match, keys], properties: {match: *key, keys: {type: array, items: *key}}}}
        unindexable: &unindexable {type: array, items: {type: object, required: [key, reason], properties: {key: *key, reason: {type: string}}}}
        mistyped_count: {type: integer, description: "How many records its last build left out, since its types forbid them."}
        mistyped: *unindexable
    SampleIndex:
      type: object
      additionalProperties: false
      required: [partition]
      properties:
        <<: *definition
        timeout_ms: *count
    Sample:
      type: object
      required: [records, table_records, whole, even, entries, estimated_entries, estimated_bytes, mistyped, unindexable, duplicates, misfits]
      properties:
        records: {type: integer, description: How many were read.}
        table_records: {type: [integer, "null"], description: "About how many the table has. If that is unknown it is null, as the estimates then are."}
        whole: {type: boolean, description: All were read.}
        even: {type: boolean, description: "The sample spans the order of the keys, and has not only the lowest."}
        entries: {type: integer}
        estimated_entries: {type: [integer, "null"], description: For the whole table.}
        estimated_bytes: {type: [integer, "null"], description: "For the whole table and one replica, before compression."}
        mistyped: {type: integer}
        unindexable: {type: integer}
        duplicates: {type: integer, description: The unique values that another record of the sample has too.}
        misfits: *unindexable
        refusal: {type: string, description: "Why such a sample refuses the index, if it does."}
    Duplicates:
      type: object
      required: [duplicates, lag_ms]
      properties:
        duplicates: *duplicates
        cursor: {type: string, minLength: 1, description: Absent on the last page.}
        lag_ms: {$ref: "#/components/schemas/Lag"}
    Indexes:
      type: object
      required: [indexes]
      properties:
        indexes: &indexes {type: array, items: {$ref: "#/components/schemas/Index"}}
    Top:
      type: object
      required: [rows]
      properties:
        rows:
          type: array
          description: The largest first, of the tables that the caller may read.
          items:
            type: object
            required: [table, index, name, share, calls_per_second, ms_per_second]
            properties:
              table: {type: string, description: "For a caller, this, index and operation say where most of its time went."}
              index: {type: string, description: Empty for the table itself.}
              operation: {type: string}
              name: {type: string, description: "A caller, or fields such as merchant_id=7."}
              share: {type: number, minimum: 0, maximum: 1}
              calls_per_second: {type: number}
              ms_per_second: {type: number, description: The time that shards worked on it. 1000 is one core.}
              caller: {type: string, description: "Who took over half of a key's or a value's time, if that is known."}
        unreached: {type: array, items: {type: string}, description: "The nodes that did not answer, whose work is missing."}
    Status:
      type: object
      required: [cluster, catalog_up, problems, nodes, indexes, shards]
      properties:
        cluster: {type: string}
        catalog_up: {type: boolean}
        data_format: {type: integer, description: It rises once every node knows a newer one.}
        problems: {type: array, items: {type: string}, description: Empty when all is well.}
        warnings: {type: array, items: {type: string}, description: "Calls that are slow or refused, work that stands still, and settings that differ."}
        notes: {type: array, items: {type: string}, description: Advice about things that are not unhealthy yet.}
        traffic: {$ref: "#/components/schemas/Traffic"}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        indexes: *indexes
        shards: {type: array, items: {$ref: "#/components/schemas/Shard"}}
        backups:
          type: array
          items: {type: object, properties: {to: {type: string}, through: {type: string}, age_ms: {type: integer}}}
        consumers:
          type: array
          items: {type: object, properties: {table: *name, name: *name, lag_ms: {type: integer}, heard_at: {type: string}}}
    Node:
      type: object
      required: [id, name, grpc, http, zone, state, up, replicas, leaders]
      properties:
        id: *integer
        name: {type: string}
        grpc: {type: string}
        http: {type: string}
        zone: {type: string}
        index_node: {type: boolean, description: It is to hold index shards and nothing else.}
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
        bytes: {type: integer, description: The disk that one replica takes.}
        load: {type: integer, description: Requests and commands a second at its leader.}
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
                not_current, index_not_ready, unavailable, outcome_unknown, cursor_expired]
            reason: {type: string, description: "Tells errors of one code apart, as no_table and no_index do."}
            message: {type: string, minLength: 1}
            record: {$ref: "#/components/schemas/Record", description: With return_on_failure.}
            version: *integer
            index: {type: string, description: "With `duplicate`: the unique index."}
            item: {type: integer, description: "The part of a transaction that caused it, counted from 0."}
            cut: {type: boolean, description: The record existed but is left out for its size.}
            others: {type: array, items: {type: object, additionalProperties: true}, description: The refusals of further parts that were found.}
            retry_after_ms: *integer
            cluster_time_ms: *integer
            lag_ms: *integer
