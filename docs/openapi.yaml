openapi: 3.1.0
info:
  title: comove screen API
  version: "1"
  description: Live and past groups from any publisher. A parameter that is not listed, or is repeated or empty, gets 400. api.md explains the rules.
security:
  - {}
  - token: []
paths:
  /v1/stream:
    get:
      operationId: stream
      summary: A WebSocket of results, graphs, skips, stale messages and heartbeats
      parameters:
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - name: views
          in: query
          description: >-
            In place of view, up to 256 separated by commas. Each message but a heartbeat then has `for`, and
            after and graphs_after may list a version for each.
          schema: { type: string }
        - name: settings
          in: query
          description: Also send settings and rewound messages.
          schema: { type: boolean, default: false }
        - name: lean
          in: query
          description: Let results give their groups as edits of the connection's previous result.
          schema: { type: boolean, default: false }
        - name: spare
          in: query
          description: This is a screen's second connection, and may be written to last.
          schema: { type: boolean, default: false }
        - $ref: "#/components/parameters/groups_first"
        - name: graphs_after
          in: query
          description: With groups_first, send the graphs after this version. The default is after.
          schema: { $ref: "#/components/schemas/Version" }
        - name: after
          in: query
          description: Resume after this version.
          schema: { $ref: "#/components/schemas/Version" }
      responses:
        "101":
          description: Each WebSocket text message is one of these.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/LiveResult"
                  - $ref: "#/components/schemas/Graph"
                  - $ref: "#/components/schemas/Skipped"
                  - $ref: "#/components/schemas/Stale"
                  - $ref: "#/components/schemas/Heartbeat"
                  - $ref: "#/components/schemas/Settings"
                  - { type: object, required: [type], properties: { type: { const: rewound } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/latest:
    get:
      operationId: latest
      summary: The newest result, if it is current
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
      responses:
        "200":
          description: The newest result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/LiveResult" }
        "503":
          description: This publisher is stale.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Stale" }
        default: { $ref: "#/components/responses/Error" }
  /v1/cluster:
    get:
      operationId: cluster
      summary: The views and publishers
      parameters:
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: The cluster as it is now.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Cluster" }
        default: { $ref: "#/components/responses/Error" }
  /v1/instruments:
    get:
      operationId: instruments
      summary: Names and sectors
      parameters:
        - $ref: "#/components/parameters/cluster"
      responses:
        "200":
          description: Sorted by symbol. Empty if the cluster has no names file.
          content:
            application/json:
              schema:
                type: object
                required: [instruments]
                properties:
                  instruments:
                    type: array
                    items:
                      type: object
                      required: [symbol, name, sector]
                      properties:
                        symbol: { type: string }
                        name: { type: string }
                        sector: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/symbols:
    get:
      operationId: symbols
      summary: The symbols that the feed has carried
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - name: version
          in: query
          description: The newest by default.
          schema: { $ref: "#/components/schemas/Version" }
      responses:
        "200":
          description: All that the log knows, and those that could have an edge at the version.
          content:
            application/json:
              schema:
                type: object
                required: [version, symbols, active]
                properties:
                  version: { $ref: "#/components/schemas/Version" }
                  symbols: { $ref: "#/components/schemas/Names" }
                  active: { $ref: "#/components/schemas/Names" }
        default: { $ref: "#/components/responses/Error" }
  /v1/symbol-list:
    post:
      operationId: readSymbolList
      summary: Read a pasted or saved list of symbols, and store nothing
      parameters:
        - $ref: "#/components/parameters/cluster"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                text: { type: string }
                column: { type: string, description: A table's heading or a number from 1. }
      responses:
        "200":
          description: Its symbols, and those of them that the feed has not carried.
          content:
            application/json:
              schema:
                type: object
                required: [symbols, unknown]
                properties:
                  symbols: { $ref: "#/components/schemas/Names" }
                  unknown: { $ref: "#/components/schemas/Names" }
        default: { $ref: "#/components/responses/Error" }
  /v1/preview:
    get:
      operationId: preview
      summary: A changed list view's groups, before the next close gives it a result
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
      responses:
        "200":
          description: Those of its present definition, in the window of its newest result. They are not stored.
          content:
            application/json:
              schema:
                type: object
                required: [view, definition, version, warming_up, proven, groups]
                properties:
                  view: { type: string }
                  definition: { type: integer }
                  version: { $ref: "#/components/schemas/Version" }
                  warming_up: { type: boolean }
                  proven: { type: boolean }
                  stale: { $ref: "#/components/schemas/IsStale" }
                  groups:
                    type: array
                    items:
                      type: object
                      required: [members, mean_correlation]
                      properties:
                        members: { $ref: "#/components/schemas/Names" }
                        mean_correlation: { type: number }
        default: { $ref: "#/components/responses/Error" }
  /v1/range:
    get:
      operationId: range
      summary: The versions that can be browsed
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
      responses:
        "200":
          description: The versions are null if there is no such result.
          content:
            application/json:
              schema:
                type: object
                required: [view, first, first_detail, last, deleted_before, in_force, live]
                properties:
                  view: { type: string }
                  first: { type: [integer, "null"] }
                  first_detail: { type: [integer, "null"] }
                  last: { type: [integer, "null"] }
                  deleted_before: { type: boolean }
                  in_force: { type: boolean }
                  live: { type: boolean }
                  computing: { type: boolean }
                  log: { type: string, description: "Changes whenever results may have been lost. Only a restore changes the part before the hyphen." }
                  start_unknown: { const: true, description: "The oldest history cannot be read now, so first and first_detail are null." }
        default: { $ref: "#/components/responses/Error" }
  /v1/results:
    get:
      operationId: results
      summary: The results of up to 120 steps (10 by default)
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
      responses:
        "200":
          description: Oldest first. Skipped versions are left out.
          headers:
            Gaps:
              description: For CSV, if the range has gaps. Each is FROM-TO or one version, and its cause.
              schema: { type: string }
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Range"
                required: [results]
                properties:
                  results: { type: array, items: { $ref: "#/components/schemas/PastResult" } }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/results/{version}:
    get:
      operationId: result
      summary: One past result
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/format"
        - name: or_earlier
          in: query
          description: Take the newest result at or before the version.
          schema: { type: boolean, default: false }
        - name: or_later
          in: query
          description: Take the oldest result at or after the version. Not with or_earlier.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/PastResult" }
            text/csv:
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/results/{version}/groups/{id}:
    get:
      operationId: group
      summary: A group's price paths and correlations
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/version"
        - { name: id, in: path, required: true, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - name: limit
          in: query
          description: The most members to show.
          schema: { type: integer, minimum: 1, maximum: 200, default: 40 }
        - name: include
          in: query
          description: A symbol that must be among those shown, if it is a member.
          schema: { type: string }
        - name: keep
          in: query
          description: Up to 200 places in `members`, from 0 and separated by commas, that are shown before any others.
          schema: { type: string }
      responses:
        "200":
          description: The group at that version.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/GroupDetail" }
        default: { $ref: "#/components/responses/Error" }
  /v1/results/{version}/followers:
    get:
      operationId: followers
      summary: The names that follow or oppose each group of a result
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/version"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - name: base
          in: query
          description: The version of an answer that the client holds, and would take edits of.
          schema: { $ref: "#/components/schemas/Version" }
      responses:
        "200":
          description: In the order of the result's groups. A name appears at most once.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Followers" }
        default: { $ref: "#/components/responses/Error" }
  /v1/related:
    get:
      operationId: related
      summary: What moves with and against a symbol or a group
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - { name: symbol, in: query, description: Give this or group., schema: { type: string } }
        - { name: group, in: query, description: A group's id., schema: { type: integer, minimum: 0 } }
        - name: version
          in: query
          description: The newest by default.
          schema: { $ref: "#/components/schemas/Version" }
        - name: limit
          in: query
          description: The most names in each list.
          schema: { type: integer, minimum: 1, maximum: 200, default: 20 }
      responses:
        "200":
          description: Each list has the strongest first.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Related" }
        default: { $ref: "#/components/responses/Error" }
  /v1/sizes:
    get:
      operationId: sizes
      summary: Group sizes over up to 3,600 steps (300 by default)
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Range"
                required: [sizes]
                properties:
                  sizes: { type: array, items: { $ref: "#/components/schemas/Sizes" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/events:
    get:
      operationId: events
      summary: The events of up to 100,000 steps (300 by default)
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/from"
        - { name: symbol, in: query, description: Only events of groups that list it., schema: { type: string } }
        - $ref: "#/components/parameters/to"
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Range"
                required: [events]
                properties:
                  events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        default: { $ref: "#/components/responses/Error" }
  /v1/groups:
    get:
      operationId: groups
      summary: The spells in which some symbols shared a group
      parameters:
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - { name: symbol, in: query, required: true, schema: { type: array, maxItems: 64, items: { type: string } } }
        - { name: at_least, in: query, description: "More than half of the symbols. By default, all.", schema: { type: integer } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 10000, default: 100 } }
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema:
                allOf: [{ $ref: "#/components/schemas/Range" }]
                required: [earlier, spells]
                properties:
                  earlier: { type: [integer, "null"], description: The `to` that asks for the rest. }
                  spells:
                    type: array
                    items:
                      type: object
                      required: [from, to, group]
                      properties: { from: { type: integer }, to: { type: integer }, group: { type: integer } }
        default: { $ref: "#/components/responses/Error" }
  /v1/views:
    get:
      operationId: views
      summary: The list views that the caller may read
      parameters:
        - $ref: "#/components/parameters/cluster"
        - { name: search, in: query, description: Part of an id or a whole symbol., schema: { type: string } }
        - { name: mine, in: query, schema: { type: boolean, default: false } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 4096, default: 4096 } }
      responses:
        "200":
          description: In the order of their ids, and without their symbols.
          content:
            application/json:
              schema:
                type: object
                required: [views, total, revision]
                properties:
                  views: { type: array, items: { $ref: "#/components/schemas/ListView" } }
                  total: { type: integer }
                  revision: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /v1/views/{name}:
    parameters:
      - { name: name, in: path, required: true, description: A name or an id., schema: { type: string } }
      - $ref: "#/components/parameters/cluster"
    get:
      operationId: view
      summary: One list view
      responses:
        "200": { $ref: "#/components/responses/ListView" }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putView
      summary: Create or change a list view
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
        - { name: If-None-Match, in: header, description: Only create., schema: { const: "*" } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [symbols]
              additionalProperties: false
              properties:
                symbols: { $ref: "#/components/schemas/Names" }
                threshold: { type: number }
                window: { type: integer }
                horizon: { type: integer }
                market_neutral: { type: boolean }
                robust: { type: boolean }
                emerging: { type: boolean }
                residual: { type: boolean }
                shares: { $ref: "#/components/schemas/Names" }
      responses:
        "200": { $ref: "#/components/responses/ListView" }
        "201": { $ref: "#/components/responses/ListView" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: dropView
      summary: Drop a list view
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
      responses:
        "204": { description: There is no such view now. }
        default: { $ref: "#/components/responses/Error" }
  /v1/results/{version}/groups/{id}/exposure:
    get:
      operationId: exposure
      summary: The caller's books, ranked by their exposure to a group
      parameters:
        - $ref: "#/components/parameters/version"
        - { name: id, in: path, required: true, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/groups_first"
        - { name: by, in: query, schema: { enum: [sensitivity, net, gross, share] } }
        - { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 5000 } }
        - { name: positions, in: query, schema: { enum: [then, now] } }
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Exposure" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/pnl:
    get:
      operationId: pnl
      summary: What the caller's books have gained, the worst first
      parameters:
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/groups_first"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
        - { name: book, in: query, schema: { type: array, items: { type: string }, maxItems: 100 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 100000, default: 100 } }
        - { name: names, in: query, schema: { type: integer, minimum: 0, maximum: 100000, default: 10 } }
        - { name: every, in: query, schema: { type: integer, minimum: 60, maximum: 86400, multipleOf: 60 } }
        - { name: positions, in: query, schema: { enum: [then, now] } }
      responses:
        "2XX":
          description: Success.
          content:
            application/json: { schema: { $ref: "#/components/schemas/Gains" } }
            text/csv: { schema: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /v1/books:
    get:
      operationId: books
      summary: The books that the caller may read
      parameters:
        - $ref: "#/components/parameters/cluster"
        - { name: mine, in: query, schema: { type: boolean } }
      responses:
        "2XX":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  books: { type: array, items: { $ref: "#/components/schemas/Book" } }
                  lost: { $ref: "#/components/schemas/LostBooks" }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: trade
      summary: Replace some positions of many books, all or none
      parameters:
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/seen_revision"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [books]
              properties:
                books:
                  description: By book and then by symbol, the new values.
                  type: object
                  additionalProperties: { type: object, additionalProperties: { type: [number, "null"] } }
                stream: { type: string, description: A name of the sender's choosing. It goes with sequence. }
                sequence: { type: integer, minimum: 1, description: It rises with each batch of the stream. }
      responses:
        "2XX":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  revision: { type: integer }
                  first_version: { $ref: "#/components/schemas/Version" }
        default: { $ref: "#/components/responses/Error" }
  /v1/books/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
      - $ref: "#/components/parameters/cluster"
    get:
      operationId: book
      summary: One book
      parameters:
        - { name: version, in: query, schema: { $ref: "#/components/schemas/Version" } }
        - { name: brief, in: query, description: Only its id and revision., schema: { type: boolean } }
      responses:
        "2XX":
          description: Success.
          content:
            application/json:
              schema:
                anyOf:
                  - { $ref: "#/components/schemas/Book" }
                  - { type: object, required: [id, revision], maxProperties: 2 }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putBook
      summary: Create or replace a book
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
        - { name: If-None-Match, in: header, description: Only create., schema: { const: "*" } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BookBody" } } }
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Book" } } }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: patchBook
      summary: Replace some positions of a book
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/BookBody" } } }
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Book" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteBook
      summary: Delete a book
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
      responses:
        "204": { description: There is none now. }
        default: { $ref: "#/components/responses/Error" }
  /v1/rules:
    get:
      operationId: rules
      summary: The rules that the caller may read
      parameters:
        - $ref: "#/components/parameters/cluster"
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { type: object, properties: { rules: { type: array, items: { $ref: "#/components/schemas/Rule" } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/rules/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
      - $ref: "#/components/parameters/cluster"
    get:
      operationId: rule
      summary: One rule
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Rule" } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putRule
      summary: Create or replace a rule
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
        - { name: If-None-Match, in: header, description: Only create., schema: { const: "*" } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/RuleBody" } } }
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Rule" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteRule
      summary: Delete a rule
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
      responses:
        "204": { description: There is none now. }
        default: { $ref: "#/components/responses/Error" }
  /v1/destinations:
    get:
      operationId: destinations
      summary: The destinations that the caller may read
      parameters:
        - $ref: "#/components/parameters/cluster"
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { type: object, properties: { destinations: { type: array, items: { $ref: "#/components/schemas/Destination" } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/destinations/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
      - $ref: "#/components/parameters/cluster"
    get:
      operationId: destination
      summary: One destination
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Destination" } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: putDestination
      summary: Create or replace a destination
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
        - { name: If-None-Match, in: header, description: Only create., schema: { const: "*" } }
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/DestinationBody" } } }
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Destination" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteDestination
      summary: Delete a destination
      parameters:
        - $ref: "#/components/parameters/if_match"
        - $ref: "#/components/parameters/seen_revision"
      responses:
        "204": { description: There is none now. }
        default: { $ref: "#/components/responses/Error" }
  /v1/alerts:
    get:
      operationId: alerts
      summary: The caller's alerts, oldest first
      parameters:
        - $ref: "#/components/parameters/cluster"
        - { name: after, in: query, schema: { type: integer } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 5000, default: 200 } }
      responses:
        "2XX":
          description: Success.
          content: { application/json: { schema: { $ref: "#/components/schemas/Alerts" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/inbox:
    parameters:
      - $ref: "#/components/parameters/cluster"
      - $ref: "#/components/parameters/view"
      - $ref: "#/components/parameters/from"
      - $ref: "#/components/parameters/to"
      - { name: kind, in: query, description: With commas between them., schema: { type: string } }
      - { name: state, in: query, description: With commas between them., schema: { type: string } }
      - { name: rule, in: query, schema: { type: string } }
      - { name: book, in: query, schema: { type: string } }
      - { name: lasts, in: query, schema: { type: boolean } }
      - { name: burst, in: query, schema: { type: integer } }
    get:
      operationId: inbox
      summary: The caller's alerts with their states and ends, newest first
      parameters:
        - { name: grouped, in: query, schema: { type: boolean } }
        - { name: before, in: query, schema: { type: integer } }
        - { name: through, in: query, description: The newest id that counts., schema: { type: integer } }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 5000, default: 200 } }
      responses:
        "2XX":
          description: Success.
          content:
            application/json:
              schema:
                allOf: [{ $ref: "#/components/schemas/Alerts" }]
                properties:
                  count: { type: integer }
                  open: { type: integer }
                  next: { type: [integer, "null"] }
                  closed_until: { $ref: "#/components/schemas/Version" }
        default: { $ref: "#/components/responses/Error" }
    patch:
      operationId: markAlerts
      summary: Acknowledge, snooze or reopen alerts that pass the filters
      parameters:
        - $ref: "#/components/parameters/seen_revision"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              additionalProperties: false
              properties:
                state: { enum: [open, acknowledged, snoozed] }
                until: { type: integer }
                ids: { type: array, items: { type: integer }, maxItems: 5000 }
                through: { type: integer }
      responses:
        "2XX":
          description: Success.
          content:
            application/json:
              schema: { type: object, properties: { count: { type: integer }, open: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/report:
    get:
      operationId: report
      summary: A day's alerts, gains and groups
      parameters:
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/view"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
        - { name: day, in: query, schema: { type: string, format: date } }
        - { name: with_csv, in: query, description: Adds the same report as the field csv., schema: { type: boolean } }
      responses:
        "2XX":
          description: Success.
          content:
            text/csv: { schema: { type: string } }
            application/json:
              schema:
                type: object
                properties:
                  from: { $ref: "#/components/schemas/Version" }
                  to: { $ref: "#/components/schemas/Version" }
                  view: { type: string }
                  version: { type: [integer, "null"] }
                  alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
                  total: { type: [object, "null"] }
                  books: { type: array, items: { type: object } }
                  groups: { type: array, items: { type: object } }
                  events: { type: array, items: { type: object } }
                  notes: { type: array, items: { type: string } }
                  csv: { type: string }
        default: { $ref: "#/components/responses/Error" }
  /v1/sign-on:
    get:
      operationId: signOn
      summary: Send a browser to the identity provider, which sends it back to v1/signed-on
      security: []
      parameters:
        - $ref: "#/components/parameters/cluster"
        - { name: page, in: query, required: true, description: The screen's address., schema: { type: string } }
      responses:
        "303": { description: To the provider. }
        "502": { description: The provider does not answer. }
        default: { $ref: "#/components/responses/Error" }
  /v1/session:
    parameters:
      - $ref: "#/components/parameters/cluster"
    get:
      operationId: getSession
      summary: Who is asking
      security: [{}, { token: [] }]
      responses:
        "200":
          description: The caller, whose name is null if it has shown no valid credential.
          content:
            application/json:
              schema:
                type: object
                required: [name, sign_on, ended]
                properties:
                  name: { type: [string, "null"] }
                  teams: { type: array, items: { type: string } }
                  rights: { type: array, items: { type: string } }
                  sign_on: { type: boolean, description: The cluster has single sign-on. }
                  ended: { type: boolean, description: The session was signed out or revoked. }
                  revoked: { type: boolean, description: "Its token or its user was revoked. A restore, an expiry or a sign-out leaves this false." }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: signIn
      summary: Trade a token for a cookie
      responses:
        "204": { description: Signed in. }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: signOut
      summary: End the session at every publisher
      responses:
        "204": { description: Signed out. }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: The view token, a named token or a ticket. Needed only if the cluster has credentials.
  parameters:
    cluster:
      name: cluster
      in: query
      description: The id of the cluster that is meant. Another answers 409.
      schema: { type: string }
    view:
      name: view
      in: query
      description: The first view by default.
      schema: { type: string }
    version:
      { name: version, in: path, required: true, schema: { $ref: "#/components/schemas/Version" } }
    from: { name: from, in: query, schema: { $ref: "#/components/schemas/Version" } }
    to:
      name: to
      in: query
      description: The newest version by default.
      schema: { $ref: "#/components/schemas/Version" }
    groups_first:
      name: groups_first
      in: query
      description: Take results whose graph is pending or missing too.
      schema: { type: boolean, default: false }
    format: { name: format, in: query, schema: { enum: [json, csv], default: json } }
    seen_revision: { name: Seen-Revision, in: header, description: The revision that /v1/views gave just before., schema: { type: integer } }
    if_match: { name: If-Match, in: header, description: The revision that is to be changed., schema: { type: string } }
  responses:
    ListView:
      description: The view as it is now. The ETag is its revision.
      content:
        application/json:
          schema: { $ref: "#/components/schemas/ListView", required: [symbols] }
    Error:
      description: >-
        400 for a bad parameter, 401 without the token, 403 without the right or from a foreign page or host, 404 for an
        unknown view, version or group, 409 from another cluster, 503 if the log cannot be read just now.
      content:
        application/json:
          schema:
            type: object
            required: [type, reason]
            properties:
              type: { const: error }
              reason: { type: string }
              limit: { type: string, description: The one that was passed. }
              cause:
                anyOf:
                  - enum: [other cluster, no such view, no such book, no such rule, no such destination, unclear column, starting, no moves, name taken, changed, overtaken, limit]
                  - $ref: "#/components/schemas/GapCause"
  schemas:
    IsStale: { const: true, description: "No version was named, and the newest is no longer live." }
    GapCause:
      enum: [no quotes, never computed, view not in force, deleted, no graph, not yet, warming up]
    Version:
      type: integer
      minimum: 0
      maximum: 4102444800
      description: The Unix second at which a window closed.
    Names: { type: array, items: { type: string } }
    Edits:
      type: array
      description: How many of the base's names to keep (above 0) or drop (below 0), or a name to add.
      items: { type: [integer, string] }
    ListView:
      type: object
      required: [name, id, owner, revision, definition, first_version, size, threshold, window, horizon,
        market_neutral, robust, emerging, break_ups, inherited, may_manage, shares]
      properties:
        name: { type: string }
        id: { type: string }
        owner: { type: string }
        revision: { type: integer }
        definition: { type: integer }
        first_version: { $ref: "#/components/schemas/Version" }
        size: { type: integer }
        threshold: { type: number }
        window: { type: integer }
        horizon: { type: integer }
        market_neutral: { type: boolean }
        robust: { type: boolean }
        emerging: { type: boolean }
        residual: { type: boolean }
        break_ups: { type: boolean }
        inherited: { $ref: "#/components/schemas/Names" }
        stated_flags: { $ref: "#/components/schemas/Names" }
        may_manage: { type: boolean }
        shares: { $ref: "#/components/schemas/Names" }
        unshared: { $ref: "#/components/schemas/Names" }
        symbols: { $ref: "#/components/schemas/Names" }
    Group:
      type: object
      required: [id, since, mean_correlation, return_bp, quiet]
      oneOf:
        - required: [members]
        - required: [edits]
      properties:
        id: { type: integer }
        since: { $ref: "#/components/schemas/Version" }
        members: { $ref: "#/components/schemas/Names" }
        edits: { $ref: "#/components/schemas/Edits" }
        mean_correlation: { type: number }
        return_bp: { type: number }
        move_sd: { type: number }
        usual_correlation: { type: number }
        falling: { $ref: "#/components/schemas/Names" }
        rising_bp: { type: number }
        falling_bp: { type: number }
        quiet: { $ref: "#/components/schemas/Names" }
        rests_on: { $ref: "#/components/schemas/Version" }
        warming_up: { type: boolean }
    Result:
      type: object
      required: [type, version, view, step, threshold, warming_up, instruments, searchers,
        missing_lines, late_quotes, lines, silent_lines, groups]
      oneOf:
        - required: [edges, digest]
        - required: [graph_pending]
        - required: [graph_missing]
      properties:
        type: { const: result }
        version: { $ref: "#/components/schemas/Version" }
        view: { type: string }
        step: { type: integer, description: Seconds. }
        threshold: { type: number }
        warming_up: { type: boolean }
        unmoved_steps: { type: integer, description: The newest steps that hold no price move. Absent if none. }
        clamped: { type: integer, description: Returns in the window that were clamped. Absent if none. }
        instruments: { type: integer }
        edges: { type: integer }
        digest: { type: string, pattern: "^[0-9a-f]{16}$" }
        graph_pending: { const: true }
        graph_missing: { const: true }
        disputed: { type: array, items: { type: integer } }
        unaided: { const: true }
        view_id: { type: string }
        definition: { type: integer }
        proven: { type: boolean }
        unknown_symbols: { $ref: "#/components/schemas/Names" }
        unknown_count: { type: integer }
        searchers: { type: integer }
        missing_lines: { $ref: "#/components/schemas/Names" }
        window: { type: integer, description: Steps. }
        too_few_moves: { type: integer }
        move_days: { type: integer }
        usual_days: { type: integer }
        horizon: { type: integer, description: Steps. }
        market_neutral: { const: true }
        robust: { const: true }
        emerging: { const: true }
        residual: { const: true }
        factors_from: { $ref: "#/components/schemas/Version" }
        late_quotes: { type: object, additionalProperties: { type: integer } }
        lines:
          type: array
          items:
            type: object
            required: [name, lag_ms]
            properties:
              name: { type: string }
              lag_ms: { type: integer }
        silent_lines: { $ref: "#/components/schemas/Names" }
        overdue_lines: { $ref: "#/components/schemas/Names" }
        no_quotes: { const: true }
        events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        notice: { type: string }
        stages_ms: { $ref: "#/components/schemas/Stages" }
        groups: { type: array, items: { $ref: "#/components/schemas/Group" } }
    Stages:
      type: object
      description: Milliseconds from the close.
      properties:
        sealed: { type: number }
        graph: { type: number }
        chosen: { type: number }
        decided: { type: number }
        whole: { type: number }
    Graph:
      type: object
      required: [type, version]
      oneOf:
        - required: [edges, digest]
        - required: [graph_missing]
        - required: [not_kept]
      properties:
        type: { const: graph }
        not_kept: { const: true, description: No graph up to this version will come. }
        version: { $ref: "#/components/schemas/Version" }
        edges: { type: integer }
        digest: { type: string, pattern: "^[0-9a-f]{16}$" }
        graph_missing: { const: true }
        disputed: { type: array, items: { type: integer } }
        stages_ms: { $ref: "#/components/schemas/Stages" }
    LiveResult:
      $ref: "#/components/schemas/Result"
      required: [late, age_ms]
      properties:
        late: { type: boolean }
        age_ms: { type: integer }
        base: { $ref: "#/components/schemas/Version" }
    PastResult:
      $ref: "#/components/schemas/Result"
      required: [history]
      properties:
        history: { const: true }
    Skipped:
      type: object
      required: [type, from, to, reason]
      properties:
        type: { const: skipped }
        from: { $ref: "#/components/schemas/Version" }
        to: { $ref: "#/components/schemas/Version" }
        reason: { type: string }
    Stale:
      type: object
      required: [type, last_version, reason]
      properties:
        type: { const: stale }
        last_version: { $ref: "#/components/schemas/Version" }
        reason: { type: string }
    Heartbeat:
      type: object
      required: [type]
      properties:
        type: { const: heartbeat }
        time_ms:
          type: integer
          description: In answer to a message from the client, an upper bound on cluster time.
    Cluster:
      $ref: "#/components/schemas/SettingsInForce"
      required: [id, publisher, publishers, ticket]
      properties:
        id: { type: string }
        publisher: { type: string, description: The one that answered. }
        publishers: { type: array, items: { type: string, format: uri } }
        zones: { type: array, items: { type: string }, description: Of each of the publishers. Empty text for none. }
        ticket: { type: [string, "null"] }
        user: { type: string, description: Whose ticket that is. }
        pass: { type: string, description: Stands in for a ticket in a cluster without credentials. }
    Settings:
      $ref: "#/components/schemas/SettingsInForce"
      required: [type, cluster, view]
      properties:
        type: { const: settings }
        cluster: { type: string }
        log: { type: string, description: Changes whenever the log may have lost versions. }
        view: { type: string, description: The stream's own. }
    SettingsInForce:
      type: object
      required: [step, window, groups, min_size, views]
      properties:
        step: { type: integer, description: Seconds. }
        window: { type: integer, description: Steps. }
        groups: { type: integer }
        min_size: { type: integer }
        views:
          type: array
          items:
            type: object
            required: [name, threshold, market_neutral, horizon, window, robust, emerging, break_ups]
            properties:
              name: { type: string }
              threshold: { type: number }
              market_neutral: { type: boolean }
              horizon: { type: integer }
              window: { type: integer, description: Steps. }
              robust: { type: boolean }
              emerging: { type: boolean }
              residual: { type: boolean }
              break_ups: { type: boolean, description: Whether the view raises broke_up. }
    Range:
      type: object
      required: [view, from, to, gaps]
      properties:
        gaps:
          type: array
          items:
            type: object
            required: [from, to, cause]
            properties:
              from: { $ref: "#/components/schemas/Version" }
              to: { $ref: "#/components/schemas/Version" }
              cause: { $ref: "#/components/schemas/GapCause" }
        view: { type: string }
        from: { $ref: "#/components/schemas/Version" }
        to: { $ref: "#/components/schemas/Version" }
    Sizes:
      type: object
      required: [version, groups]
      properties:
        version: { $ref: "#/components/schemas/Version" }
        groups:
          type: array
          items:
            type: object
            required: [id, size, mean_correlation, return_bp]
            properties:
              id: { type: integer }
              size: { type: integer }
              mean_correlation: { type: number }
              return_bp: { type: number }
    Event:
      type: object
      required: [kind, version, id, listed_at, size_before, size, sample]
      properties:
        kind: { enum: [formed, grew, broke_up] }
        version: { $ref: "#/components/schemas/Version" }
        id: { type: integer }
        listed_at: { $ref: "#/components/schemas/Version" }
        size_before: { type: integer }
        size: { type: integer }
        sample: { $ref: "#/components/schemas/Names" }
    GroupDetail:
      type: object
      required: [view, version, id, since, members, shown, times, paths_bp, mean_path_bp,
        correlations]
      properties:
        view: { type: string }
        version: { $ref: "#/components/schemas/Version" }
        id: { type: integer }
        since: { $ref: "#/components/schemas/Version" }
        members: { $ref: "#/components/schemas/Names" }
        shown: { $ref: "#/components/schemas/Names" }
        times: { type: array, items: { type: integer } }
        paths_bp: { type: array, items: { type: array, items: { type: number } } }
        mean_path_bp: { description: The median of all members, type: array, items: { type: number } }
        correlations: { type: array, items: { type: array, items: { type: [number, "null"] } } }
    Correlated:
      type: array
      items:
        type: object
        required: [symbol, correlation]
        properties:
          symbol: { type: string }
          correlation: { type: number }
          group: { type: integer, description: The listed group that it is a member of. }
    Related:
      type: object
      required: [view, version, threshold, with, against]
      properties:
        view: { type: string }
        version: { $ref: "#/components/schemas/Version" }
        threshold: { type: number }
        symbol: { type: string }
        group: { type: integer }
        moves: { type: integer }
        stale: { $ref: "#/components/schemas/IsStale" }
        with: { $ref: "#/components/schemas/Correlated" }
        against: { $ref: "#/components/schemas/Correlated" }
    Followers:
      type: object
      required: [view, version, threshold, groups]
      properties:
        view: { type: string }
        version: { $ref: "#/components/schemas/Version" }
        threshold: { type: number }
        base: { $ref: "#/components/schemas/Version" }
        groups:
          type: array
          items:
            type: object
            required: [id]
            oneOf:
              - required: [with, against]
              - required: [with_edits, against_edits]
            properties:
              id: { type: integer }
              with: { $ref: "#/components/schemas/Names" }
              against: { $ref: "#/components/schemas/Names" }
              with_edits: { $ref: "#/components/schemas/Edits" }
              against_edits: { $ref: "#/components/schemas/Edits" }
    Owned:
      type: object
      properties:
        name: { type: string }
        id: { type: string }
        owner: { type: string }
        revision: { type: integer }
        first_version: { $ref: "#/components/schemas/Version" }
    Unmatched:
      type: object
      properties:
        size: { type: integer }
        gross: { type: number }
        symbols: { $ref: "#/components/schemas/Names" }
    BookBody:
      type: object
      properties:
        positions: { type: object, additionalProperties: { type: [number, "null"] } }
        shares: { $ref: "#/components/schemas/Names" }
    Book:
      type: object
      allOf: [{ $ref: "#/components/schemas/Owned" }, { $ref: "#/components/schemas/BookBody" }]
      properties:
        size: { type: integer }
        net: { type: number }
        gross: { type: number }
        unmatched: { $ref: "#/components/schemas/Unmatched" }
        may_manage: { type: boolean }
    LostBooks:
      type: array
      description: Books that are left out, as the log no longer has their positions.
      items:
        type: object
        properties:
          name: { type: string }
          id: { type: string }
          revision: { type: integer }
          may_manage: { type: boolean }
    Stake:
      type: object
      properties:
        net: { type: number }
        gross: { type: number }
        share: { type: number }
        gain_per_sd: { type: number }
        book_gross: { type: number }
        unmatched: { $ref: "#/components/schemas/Unmatched" }
        sides:
          type: array
          description: Only in a residual view. The rising side is first.
          items: { type: object, properties: { long: { type: number }, short: { type: number } } }
    Gain:
      type: object
      properties:
        gain: { type: number, description: Below 0 it is a loss. }
        overnight: { type: number }
        net: { type: number }
        gross: { type: number }
    BookGain:
      type: object
      allOf: [{ $ref: "#/components/schemas/Gain" }]
      properties:
        name: { type: string }
        id: { type: string }
        owner: { type: string }
        from: { $ref: "#/components/schemas/Version" }
        unmatched: { $ref: "#/components/schemas/Unmatched" }
        names:
          type: array
          items: { type: object, properties: { symbol: { type: string }, gain: { type: number }, value: { type: number } } }
        groups:
          type: array
          items:
            type: object
            properties:
              id: { type: integer }
              size: { type: integer }
              sample: { $ref: "#/components/schemas/Names" }
              gain: { type: number }
              net: { type: number }
              gross: { type: number }
              share: { type: number }
        series: { type: array, description: Pairs of a version and the gain so far., items: { type: array, items: { type: number } } }
    Gains:
      type: object
      properties:
        from: { $ref: "#/components/schemas/Version" }
        to: { $ref: "#/components/schemas/Version" }
        step: { type: integer }
        view: { type: string }
        groups_at: { $ref: "#/components/schemas/Version" }
        count: { type: integer }
        total: { $ref: "#/components/schemas/Gain" }
        books: { type: array, items: { $ref: "#/components/schemas/BookGain" } }
        lost: { $ref: "#/components/schemas/LostBooks" }
    Exposure:
      type: object
      properties:
        view: { type: string }
        version: { $ref: "#/components/schemas/Version" }
        id: { type: integer }
        size: { type: integer }
        period: { type: integer }
        window: { type: integer }
        sd_bp: { type: number }
        window_sd_bp: { type: number }
        usual_days: { type: integer }
        count: { type: integer }
        total: { $ref: "#/components/schemas/Stake" }
        lost: { $ref: "#/components/schemas/LostBooks" }
        books: { type: array, items: { allOf: [{ $ref: "#/components/schemas/Owned" }, { $ref: "#/components/schemas/Stake" }] } }
    RuleBody:
      type: object
      properties:
        when: { enum: [pnl, share, sensitivity, move, crowd, event] }
        view: { type: string }
        book: { type: string }
        above: { type: number }
        deviations: { type: number }
        steps: { type: integer }
        size: { type: integer }
        symbols: { $ref: "#/components/schemas/Names" }
        events: { type: array, items: { enum: [formed, grew, broke_up] } }
        to: { $ref: "#/components/schemas/Names" }
    Rule:
      type: object
      allOf: [{ $ref: "#/components/schemas/Owned" }, { $ref: "#/components/schemas/RuleBody" }]
      properties:
        fault: { type: string, description: The reason for which it is interrupted. Absent while it is checked. }
        unmatched: { $ref: "#/components/schemas/Names" }
    DestinationBody:
      type: object
      properties:
        kind: { enum: [webhook, alertmanager] }
        url: { type: string }
        secret: { type: string, writeOnly: true }
        second_secret: { type: string, writeOnly: true }
    Destination:
      type: object
      allOf: [{ $ref: "#/components/schemas/DestinationBody" }]
      properties:
        name: { type: string }
        revision: { type: integer }
        waiting: { type: integer }
        error: { type: [string, "null"] }
    Alert:
      type: object
      properties:
        id: { type: integer }
        time: { type: string }
        rule: { type: string }
        owner: { type: string }
        kind: { enum: [pnl, share, sensitivity, move, crowd, formed, grew, broke_up, ended, interrupted, resumed] }
        view: { type: string }
        version: { $ref: "#/components/schemas/Version" }
        book: { type: string }
        group: { type: integer }
        size: { type: integer }
        sample: { $ref: "#/components/schemas/Names" }
        value: { type: number }
        above: { type: number }
        other_groups: { type: array, items: { type: integer } }
        members: { $ref: "#/components/schemas/Names" }
        steps: { type: integer }
        deviations: { type: number }
        member_gains: { type: array, items: { type: number } }
        group_gain: { type: number }
        usual_days: { type: integer }
        reason: { type: string }
        since: { $ref: "#/components/schemas/Version" }
        text: { type: string }
        state: { enum: [open, acknowledged, snoozed], description: This and the rest are only in the inbox. }
        until: { type: integer }
        lasts: { type: boolean }
        ended: { $ref: "#/components/schemas/Version" }
        burst: { type: integer }
        together: { type: object, additionalProperties: { type: integer } }
        worst: { type: object, description: "The burst's alert with the largest figure, of those that last if any does." }
    Alerts:
      type: object
      properties:
        alerts: { type: array, items: { $ref: "#/components/schemas/Alert" } }
        last: { type: integer }
        dropped_through: { type: integer }
