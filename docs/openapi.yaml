openapi: 3.0.3
info:
  title: An Emberline node
  version: "1"
  description: >-
    operators/api.md gives the rules, errors and limits. An answer of type application/x-ndjson has one object of its
    schema on each line. Later releases may add fields to an answer.
servers:
  - url: http://127.0.0.1:7600
security:
  - token: []

paths:
  /v1/commands:
    post:
      operationId: submitCommand
      summary: Submit the body as a command, and wait
      parameters:
        - {name: retry_key, in: query, schema: {type: string, minLength: 1, maxLength: 128}, description: "The same command under this key counts once. A UUID holds at every console, and any other key at its own."}
        - {name: first_try, in: query, schema: {type: boolean}, description: "This key has never been submitted before. The console then says expired at once, without reading the log. Never set it on a retry."}
        - {name: expiry_s, in: query, schema: {type: string}, description: "Seconds, or `never`. The default is 30 times the radio's slow-down, which readers are not told."}
        - {name: waited_s, in: query, schema: {type: string}, description: "The seconds that the command has waited already, at most. That moves the start of its span back. With `unknown`, no node bounds its age, and only `given` gives it a start."}
        - {name: urgent, in: query, schema: {type: boolean}, description: "Go ahead of this console's queue, and win a doubt against a routine command."}
        - {name: targets, in: query, schema: {type: string}, description: "Ids, names and `zone:NAME`, separated by commas: up to 256 units, or one zone of any size."}
        - {name: topic, in: query, schema: {type: string}, description: "What the command sets at its targets, such as `gate`, or `none` for plain text. By default its first word tells. With `message` and no targets, it goes to every other console."}
        - {name: expect_targets, in: query, schema: {type: string}, description: "The ids of the units that its sender was shown, separated by commas. Or `crc32:` and the CRC-32 of that list, rising, in eight lower-case hexadecimal digits. It is refused unless exactly these would owe a report."}
        - $ref: "#/components/parameters/given"
        - $ref: "#/components/parameters/giver"
        - {name: passed, in: query, schema: {type: string}, description: "From `/v1/held/commands`: what the first console knew of the command."}
        - {name: subject, in: query, schema: {type: string}, description: What the command is about. A condition is then on this alone.}
        - {name: if_quiet_since, in: query, schema: {type: string}, description: "An entry's cursor or index. The command applies only if no later entry named its subject, or without one its targets."}
        - {name: if_quiet_hash, in: query, schema: {type: string}, description: "With an index, the `hash` of that entry. Refuse the command unless this console has that very entry."}
        - {name: require_proof, in: query, schema: {type: boolean}, description: "Sign it even if that takes a second frame."}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_s"
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary, minLength: 1, maxLength: 1024}
      responses:
        "200": {$ref: "#/components/responses/Command"}
        default: {$ref: "#/components/responses/CommandError"}
    get:
      operationId: listCommands
      summary: This console's newest commands, oldest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 0, default: 100}}
        - {name: open, in: query, schema: {type: boolean}, description: Count only those that are unsettled or await a report.}
        - {name: follow, in: query, schema: {type: boolean}, description: Add a line for each change.}
        - {name: retry_key, in: query, schema: {type: string}, description: "Only the command with this key, however old, if the console still lists it. Not with `open` or `follow`."}
      responses:
        "200":
          description: A command on each line
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Command"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/commands/{ticket}:
    get:
      operationId: getCommand
      summary: One command, at once unless `wait` is given
      parameters:
        - {name: ticket, in: path, required: true, schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/timeout_s"
        - $ref: "#/components/parameters/stale"
      responses:
        "200": {$ref: "#/components/responses/Command"}
        default: {$ref: "#/components/responses/CommandError"}

  /v1/log:
    get:
      operationId: readLog
      summary: Read or follow the log
      parameters:
        - $ref: "#/components/parameters/after"
        - {name: from, in: query, schema: {type: integer, format: int64, minimum: 1}, description: "The first entry wanted, which may be yet to come. The default is this node's first."}
        - {name: after_hash, in: query, schema: {type: string}, description: "The `hash` of the entry before `from`. Refuse the request unless this node has that very entry."}
        - {name: tail, in: query, schema: {type: integer, minimum: 1}, description: "Begin with the last so many that match."}
        - {name: limit, in: query, schema: {type: integer, format: int64, minimum: 1}}
        - {name: follow, in: query, schema: {type: boolean}, description: "Wait for further entries."}
        - {name: record, in: query, schema: {type: boolean}, description: Add times of day and receipts.}
        - {name: subject, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/target"
        - $ref: "#/components/parameters/mesh"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: An entry on each line
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Entry"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/inbox:
    get:
      operationId: readInbox
      summary: Read or follow the entries that name this unit, are proven and apply
      parameters:
        - $ref: "#/components/parameters/after"
        - {name: follow, in: query, schema: {type: boolean}, description: "Wait for further entries."}
        - {name: serves, in: query, schema: {type: string}, description: "The one topic that this reader carries out, which is then ready for 15 s. Without it, all are, and for as long as it follows. It filters nothing."}
        - {name: superseded, in: query, schema: {type: boolean}, description: "Also give the superseded commands that may be a safe action, which have `counts_if_safe`."}
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: An entry on each line and, unless it follows, an end line
          content:
            application/x-ndjson:
              schema:
                anyOf: [{$ref: "#/components/schemas/Entry"}, {$ref: "#/components/schemas/InboxEnd"}]
        default: {$ref: "#/components/responses/Error"}

  /v1/log/{index}/done:
    post:
      operationId: reportDone
      summary: Report that this node's application has carried an entry out
      parameters:
        - $ref: "#/components/parameters/index"
        - $ref: "#/components/parameters/state"
        - $ref: "#/components/parameters/hash"
        - $ref: "#/components/parameters/mesh"
        - $ref: "#/components/parameters/stale"
      responses:
        "200": {$ref: "#/components/responses/Reported"}
        default: {$ref: "#/components/responses/Error"}

  /v1/log/{index}/failed:
    post:
      operationId: reportFailed
      summary: Report that it has not, and will not
      parameters:
        - $ref: "#/components/parameters/index"
        - $ref: "#/components/parameters/state"
        - $ref: "#/components/parameters/hash"
        - {name: reason, in: query, schema: {type: string, maxLength: 32}}
        - $ref: "#/components/parameters/mesh"
        - $ref: "#/components/parameters/stale"
      responses:
        "200": {$ref: "#/components/responses/Reported"}
        default: {$ref: "#/components/responses/Error"}

  /v1/roster:
    get:
      operationId: listRoster
      summary: The units of the present roster that this node knows. A console knows them all
      responses:
        "200":
          description: A unit on each line
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Label"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes:
    get:
      operationId: listNodes
      summary: How each unit is. It may start a census over the air
      parameters:
        - $ref: "#/components/parameters/target"
        - {name: wait, in: query, schema: {type: boolean}, description: Wait for the census to end.}
        - $ref: "#/components/parameters/timeout_s"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: A unit on each line
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Unit"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/nodes.geojson:
    get:
      operationId: mapNodes
      summary: The same as GeoJSON (RFC 7946)
      parameters:
        - $ref: "#/components/parameters/target"
        - {name: wait, in: query, schema: {type: boolean}}
        - $ref: "#/components/parameters/timeout_s"
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: >-
            A feature for each unit, with a null geometry if it has no place. Its properties are a Unit's, made flat:
            `zones` and `topics` are joined by `;`, and its commands' begin with `last_command_` and `wanted_`.
            It has no `by_topic`.
          content:
            application/geo+json: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/links:
    get:
      operationId: getLinks
      summary: What this console's last census of links found
      responses:
        "200": {$ref: "#/components/responses/Links"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: checkLinks
      summary: Call a census of links
      responses:
        "200": {$ref: "#/components/responses/Links"}
        default: {$ref: "#/components/responses/Error"}

  /v1/roll-call:
    get:
      operationId: getRollCall
      summary: Which units have answered since the last call
      responses:
        "200": {$ref: "#/components/responses/RollCall"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: callRoll
      summary: Call a new census, at a console or a relay
      responses:
        "200": {$ref: "#/components/responses/RollCall"}
        default: {$ref: "#/components/responses/Error"}

  /v1/state:
    post:
      operationId: reportState
      summary: Report this unit's battery and state
      parameters:
        - {name: battery, in: query, allowEmptyValue: true, schema: {type: integer, minimum: 0, maximum: 100}}
        - {name: state, in: query, schema: {type: string}, description: "Up to 32 bytes. Either value stands until it is replaced, given as empty, or the node restarts. But a state that follows a named `move` is saved before the answer, and outlives a restart."}
        - {name: topic, in: query, schema: {type: string}, description: "Whose position that is, at a unit with several. The default is the only one, or the gate."}
        - {name: guess, in: query, schema: {type: string}, description: "In place of `state`: where that topic's last move should have led. A posted state takes precedence."}
        - {name: done, in: query, schema: {type: string}, description: "The cursor of the command that is in force, and was reported done. A node that has lost that report takes it again."}
        - {name: move, in: query, schema: {type: string}, description: "With `topic`: names its last move, in up to 32 bytes. A new one drops the posted state. A program with a sensor gives it empty."}
      responses:
        "200":
          description: It is taken
          content:
            application/json:
              schema: {type: object, required: [reported], properties: {reported: {type: boolean}, state: {type: string, nullable: true, description: "With `topic`: its position now."}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/events:
    post:
      operationId: raiseEvent
      summary: Tell the consoles of something, outside the order
      parameters:
        - {name: wait, in: query, schema: {type: boolean}, description: Wait until a console has saved it.}
        - $ref: "#/components/parameters/timeout_s"
      requestBody:
        required: true
        content:
          text/plain: {schema: {type: string, description: 1 to 32 bytes of UTF-8}}
      responses:
        "200":
          description: This unit has saved it, and repeats it until a console has it. Or a console has saved it already
          content:
            application/json:
              schema: {type: object, required: [id, received], properties: {id: {type: string}, received: {type: boolean}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: readEvents
      summary: Up to 256 of the events that this console keeps, in the order in which it heard them
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "An event's cursor. If this console lacks it, the list begins with the oldest, so skip the ids that you have had."}
      responses:
        "200":
          description: An event on each line
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [id, cursor, node, name, text, saved, age_min_s]
                properties:
                  id: {type: string, description: The same at every console.}
                  cursor: {type: string}
                  node: {type: integer}
                  name: {type: string, nullable: true, description: That unit's present name.}
                  former_name: {type: string, nullable: true, description: "The name that the unit knew when it raised the event, if that differs."}
                  before_incident: {type: boolean, description: This console had listed it before the present incident began.}
                  text: {type: string}
                  saved: {type: boolean, description: "If false, this console may lack it after a restart."}
                  age_min_s: {type: integer, description: "It is at least this old. Time on the air, and before a restart, is not counted."}
        default: {$ref: "#/components/responses/Error"}

  /v1/plans:
    get:
      operationId: listPlans
      summary: The plans of this console's file, checked against the present roster
      responses:
        "200":
          description: A plan on each line
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Plan"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/runs:
    post:
      operationId: startRun
      summary: Send all the steps of a plan or a silent test, and wait until the mesh has accepted them
      parameters:
        - {name: plan, in: query, schema: {type: string}}
        - {name: test, in: query, schema: {type: string}, description: "In place of `plan`: the units and zones to test, as in `targets`."}
        - {name: topic, in: query, schema: {type: string}, description: "With `test`: what to test, in place of `gate` and `siren`."}
        - {name: expect, in: query, schema: {type: string}, description: "The `checksum` of the plan that was shown. It is refused if that has changed."}
        - {name: id, in: query, schema: {type: integer, format: int64}, description: "A random number below 2^32 that names the run. Without `first_try` it finishes that run, at any console, and never starts one: the error is `not_found` if the log has none. With other steps it gives `key_reused`."}
        - {name: first_try, in: query, schema: {type: boolean}, description: "This id has never been used, so the run may start. Never set it on a retry."}
        - $ref: "#/components/parameters/given"
        - $ref: "#/components/parameters/giver"
        - $ref: "#/components/parameters/timeout_s"
      responses:
        "200": {$ref: "#/components/responses/Run"}
        default: {$ref: "#/components/responses/CommandError"}
    get:
      operationId: listRuns
      summary: The present incident's runs, from any console and newest first. Unless you name it, a test is listed only while it is the newest. A run with a start still to come is listed unless you give a limit. An empty list that may not be whole is refused, unless you give `stale`. It may start a census
      parameters:
        - {name: id, in: query, schema: {type: integer, format: int64}}
        - {name: plan, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 16, default: 5}}
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: A run on each line
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Run"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/runs/finish:
    post:
      operationId: finishRun
      summary: Send the steps that the log lacks, unless the run is called off. They are as old as the run, and if a later command holds at one of their units, the error is `overtaken`
      parameters:
        - $ref: "#/components/parameters/run"
        - $ref: "#/components/parameters/plan"
        - $ref: "#/components/parameters/given"
        - $ref: "#/components/parameters/giver"
        - $ref: "#/components/parameters/timeout_s"
      responses:
        "200": {$ref: "#/components/responses/Run"}
        default: {$ref: "#/components/responses/CommandError"}

  /v1/runs/call-off:
    post:
      operationId: callRunOff
      summary: Stop the sirens of a plan's run and of its earlier runs, and drop their steps that have not been carried out. The error is `overtaken` if a later run of that plan goes on, and `refilling` if this console cannot tell
      parameters:
        - $ref: "#/components/parameters/run"
        - $ref: "#/components/parameters/plan"
        - $ref: "#/components/parameters/given"
        - $ref: "#/components/parameters/giver"
        - $ref: "#/components/parameters/timeout_s"
      responses:
        "200": {$ref: "#/components/responses/Run"}
        default: {$ref: "#/components/responses/CommandError"}

  /v1/sectors:
    get:
      operationId: listSectors
      summary: Each sector of the present incident, as far as this console's log goes
      parameters:
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: A sector on each line
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Sector"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: changeSector
      summary: Take a step with a sector, and wait until the log shows its effect. It is safe to repeat
      parameters:
        - {name: step, in: query, required: true, schema: {type: string, enum: [take, offer, accept, release, seize]}}
        - {name: sector, in: query, required: true, schema: {type: string, maxLength: 32}}
        - {name: to, in: query, schema: {type: string}, description: "With `offer`: a console's id or name."}
        - {name: reason, in: query, schema: {type: string, maxLength: 200}, description: "With `seize`."}
        - {name: after, in: query, schema: {type: integer, format: int64}, description: "The sector's `index` as it was shown. It is refused if the sector has changed since. `seize` needs it once the sector has changed hands."}
        - $ref: "#/components/parameters/given"
        - $ref: "#/components/parameters/giver"
        - $ref: "#/components/parameters/timeout_s"
      responses:
        "200":
          description: The sector is as asked. Otherwise the error is `held`, or that of the step's command
          content:
            application/json: {schema: {$ref: "#/components/schemas/Sector"}}
        default: {$ref: "#/components/responses/CommandError"}

  /v1/warnings:
    get:
      operationId: listWarnings
      summary: The messages to this console in the present incident that nobody has seen. Report one as done to say that you have. An empty list that may not be whole is refused, unless you give `stale`
      parameters:
        - $ref: "#/components/parameters/stale"
      responses:
        "200":
          description: One on each line, the urgent first and then the newest
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [cursor, console, from, text, age_min_s, whole]
                properties: {whole: {type: boolean}, cursor: {type: string}, console: {type: integer}, from: {type: string}, text: {type: string}, age_min_s: {type: number}}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: How this node is
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sign-off:
    post:
      operationId: signOff
      summary: Make this console leave the order with no stall
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/sign-on:
    post:
      operationId: signOn
      summary: Bring it back
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/renew-evidence:
    post:
      operationId: renewEvidence
      summary: Make an idle order move, so that evidence_age_s soon counts from now or later
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/start-at-present:
    post:
      operationId: startAtPresent
      summary: Make this node give up its history, if it lacks any
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/notes:
    get:
      operationId: listNotes
      summary: What this console has seen that the log does not tell, which `emberline timeline` reads
      responses:
        "200":
          description: A note on each line, oldest first. One replaces any earlier one of its id
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [id, kind, time, after, console, text, targets, outcome, detail]
                properties:
                  id: {type: string}
                  kind: {type: string, enum: [command, outage, event]}
                  time: {type: string, format: date-time}
                  after: {type: integer, format: int64, description: The end of this console's log at that time.}
                  console: {type: integer}
                  ticket: {type: integer, format: int64}
                  try_hash: {type: integer, format: int64}
                  text: {type: string}
                  targets: {type: string, description: In words.}
                  subject: {type: string}
                  outcome: {type: string, description: "A command's state; or `on`, `off`, `paused`, `resumed`, `silent`, `heard` or `unknown`."}
                  detail: {type: string}
        default: {$ref: "#/components/responses/Error"}

  /v1/held/commands:
    post:
      operationId: offerHeldCommands
      summary: Offer this console's open commands to another, as `emberline sign-off` does. It then calls none of them expired
      responses:
        "200":
          description: A command on each line. Submit them in this order, and stop at a refusal
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [ticket, payload_base64, stays_because]
                properties:
                  ticket: {type: integer, format: int64}
                  payload_base64: {type: string}
                  stays_because: {type: string, nullable: true, description: Why it must not be passed on.}
                  query: {type: string, description: "Otherwise, the options of its retry."}
                  waited_max_s: {type: number, description: "It was given between so many seconds ago and `waited_min_s`. Make `given` from the two."}
                  waited_min_s: {type: number}
        default: {$ref: "#/components/responses/Error"}

  /v1/dictionary:
    get:
      operationId: getDictionary
      summary: What this mesh compresses commands with, which `emberline successor` reads
      responses:
        "200":
          description: A Zstandard dictionary
          content:
            application/json:
              schema:
                type: object
                required: [hex]
                properties:
                  hex: {type: string, description: Empty if the mesh has none.}
        default: {$ref: "#/components/responses/Error"}

  /v1/next-history:
    get:
      operationId: getNextHistory
      summary: For `emberline go-on`, the history that this node would begin now
      responses:
        "200":
          description: The fields that the register completes and signs
          content:
            application/json:
              schema: {type: object, required: [draft], properties: {draft: {type: string, description: In hex.}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/orders:
    get:
      operationId: listOrders
      summary: The orders of the mesh's authority that are in force
      responses:
        "200":
          description: Oldest first
          content:
            application/json:
              schema:
                type: object
                required: [orders]
                properties:
                  orders: {type: array, items: {$ref: "#/components/schemas/Order"}}
                  enrolments: {type: array, items: {}, description: "The `index`, `node`, `generation` and `signed` of each enrolment that counted."}
                  whole: {type: boolean, description: This node knows all of them through its log's end.}
                  founding_revision: {type: integer, format: int64, description: "The highest revision of the roster that release 2.0.0 wrote, as far as this node has heard."}
                  past: {description: "The zones and labels at each index, which `emberline successor` reads."}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: carryOrder
      parameters:
        - {name: enclose, in: query, schema: {type: boolean}, description: "Only keep it, to go with the next record of a history."}
      summary: Hand this node a signed order of the mesh's authority
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: The numbers of operators/monitoring.md
      responses:
        "200":
          description: In Prometheus's text format
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The `api-token` in the node's bundle. Its `read-token` serves for any GET and for renew-evidence.}

  parameters:
    given: {name: given, in: query, schema: {type: string}, description: "`START..END`: the two readings of this console's clock between which the command was given. Each answer has a reading, `BOOT.MILLISECONDS`, in its header `Emberline-Clock`. START may be left out if it is unknown."}
    giver: {name: giver, in: query, schema: {type: string}, description: "`NAME.COUNT`, two whole numbers, for a client whose keys are no tokens. Its name is random, and its count rises with each command, as milliseconds do."}
    run: {name: id, in: query, schema: {type: integer, format: int64}, description: "With none, the console logs a note, and means the last run of a plan before that. If it had yet to hear of that run, the error is `overtaken`."}
    plan: {name: plan, in: query, schema: {type: string}, description: "The last run of this plan."}
    index: {name: index, in: path, required: true, schema: {type: string}, description: "The entry's cursor or index."}
    after: {name: after, in: query, schema: {type: string}, description: Begin after the entry with this cursor.}
    state: {name: state, in: query, schema: {type: string, maxLength: 32}, description: "The unit's new state, which the receipt carries."}
    hash: {name: hash, in: query, schema: {type: string}, description: Refuse the report unless the entry has this hash.}
    mesh: {name: mesh, in: query, schema: {type: string}, description: Refuse the request in any other mesh.}
    stale: {name: stale, in: query, schema: {type: boolean}, description: Answer even if this node has not caught up.}
    target: {name: target, in: query, schema: {type: string}, description: "An id, a name or `zone:NAME`."}
    timeout_s: {name: timeout_s, in: query, schema: {type: number, maximum: 3600}, description: "The default is 60, or 180 for a census, times the radio's slow-down, even past the maximum. It ends the request and nothing else."}
    wait: {name: wait, in: query, schema: {type: string, enum: [queued, accepted, delivered, confirmed]}, description: A submit waits for `accepted` by default.}

  responses:
    RollCall:
      description: The units in reach
      content:
        application/json:
          schema:
            type: object
            required: [answered]
            properties:
              answered: {type: array, nullable: true, items: {type: integer}, description: "Null until the census has ended."}
    Links:
      description: The links between fixed units, without those that are silent now
      content:
        application/json:
          schema:
            type: object
            properties:
              under_way: {type: boolean}
              age_s: {type: number, nullable: true, description: Null if none has finished since this console started.}
              sound: {type: array, items: {type: array, items: {type: integer}}, description: Pairs of ids.}
              weak: {type: array, items: {type: array, items: {type: integer}}, description: Neither end hears a third of the other's hellos.}
              apart: {type: array, items: {type: integer}, description: No sound link joins these to the largest piece.}
              single_points:
                type: array
                items: {type: array, items: {type: integer}}
                description: Pairs of an id and how many others its loss would part from that piece.
    Command:
      description: It has got as far as asked
      content:
        application/json: {schema: {$ref: "#/components/schemas/Command"}}
    CommandError:
      description: A refusal; or, with `ticket`, a command that exists and has not got as far as asked
      content:
        application/json:
          schema:
            anyOf: [{$ref: "#/components/schemas/Command"}, {$ref: "#/components/schemas/Error"}]
    Error:
      description: A refusal
      content:
        application/json: {schema: {$ref: "#/components/schemas/Error"}}
    Run:
      description: The run, as it stands now
      content:
        application/json: {schema: {$ref: "#/components/schemas/Run"}}
    Reported:
      description: The report is on this node's disk
      content:
        application/json:
          schema:
            type: object
            required: [index, reported]
            properties: {index: {type: integer, format: int64}, reported: {type: boolean}}
    Status:
      description: This node's status
      content:
        application/json: {schema: {$ref: "#/components/schemas/Status"}}

  schemas:
    Ids: {type: array, items: {type: integer}}
    Words: {type: array, items: {type: string}}
    ReceiptState: {type: string, enum: [unknown, delivered, done, failed, cancelled, disputed]}
    Verdict: {type: string, enum: [applies, overridden, unknown, forged, order, unproven, repeat, superseded]}

    Error:
      type: object
      required: [error, message]
      properties:
        error: {type: string, description: A code such as `queue_full`.}
        message: {type: string}
        id: {type: string, description: An event that this unit sends despite the error.}

    Plan:
      type: object
      required: [name, fault, checksum, steps]
      properties:
        name: {type: string}
        fault: {type: string, nullable: true, description: "Why it cannot run, with the line. It then has no steps."}
        checksum: {type: string}
        steps:
          type: array
          items:
            type: object
            properties: {to: {type: string}, topic: {type: string}, action: {type: string}, start_s: {type: integer}, units: {$ref: "#/components/schemas/Ids"}}

    Run:
      type: object
      required: [id, name, test, console, index, state, can_call_off, steps, call_offs, whole]
      properties:
        id: {type: integer, format: int64}
        name: {type: string}
        test: {type: boolean, description: It is a silent test.}
        console: {type: integer, description: The one that began it.}
        index: {type: integer, format: int64}
        time: {type: string, nullable: true}
        state: {type: string, enum: [half sent, running, done, failed, calling off, called off]}
        can_call_off: {type: boolean, description: "A unit may still sound, or carry a step out."}
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
        call_offs: {type: array, items: {$ref: "#/components/schemas/Step"}}
        whole: {type: boolean, description: "This console has caught up, and can read all of the incident's runs."}
        earlier_runs: {type: array, items: {type: object}, description: "In the answer to a call-off: the others that it covers, each as a run."}

    Step:
      type: object
      properties:
        to: {type: string}
        topic: {type: string}
        action: {type: string}
        start_s: {type: integer, description: As the plan has it.}
        index: {type: integer, format: int64, nullable: true}
        starts: {type: string, nullable: true, description: No unit carries it out before this time.}
        state: {$ref: "#/components/schemas/StepState"}
        summary: {type: string}
        units:
          type: array
          items:
            type: object
            properties:
              node: {type: integer}
              name: {type: string, nullable: true}
              state: {$ref: "#/components/schemas/StepState"}
              reason: {type: string, nullable: true}
              done_by: {type: string, nullable: true, description: "When this console learnt that it was done, unless that was before it restarted."}
    StepState: {type: string, enum: [not sent, failed, disputed, overtaken, no word, no report, waiting, called off, done], description: "Gravest first. A step has the gravest of its units'."}

    Sector:
      type: object
      required: [sector, holder, offered_to, seized_from, index, settling, summary]
      properties:
        sector: {type: string}
        holder: {type: integer, nullable: true}
        offered_to: {type: integer, nullable: true}
        seized_from: {type: integer, nullable: true}
        index: {type: integer, format: int64, description: That of its last step.}
        settling: {type: boolean, description: "A console that has lost it by a seizure may not know yet, so do not fly. `take`, `accept` and `seize` wait that out."}
        summary: {type: string}

    Receipt:
      type: object
      required: [target, state]
      properties:
        target: {type: integer}
        state: {$ref: "#/components/schemas/ReceiptState"}
        name: {type: string}
        reason: {type: string}
        stands_by: {type: boolean, description: "By the roster's kinds, this member of a zone owes no report."}

    Command:
      type: object
      required: [ticket, console, state, summary, index, confirmed, receipts, retry_key, text, payload_base64]
      properties:
        ticket: {type: integer, format: int64}
        console: {type: integer}
        state: {type: string, enum: [saving, queued, pending, accepted, expired, in_doubt, unsent]}
        outcome: {type: string, enum: [sending, sent, done, failed, overtaken, not sent, unknown], description: The word that the page shows.}
        summary: {type: string}
        index: {type: integer, format: int64, nullable: true, description: "Null until this console's log has it, which may be a moment after it is accepted."}
        cursor: {type: string, nullable: true, description: That of its entry.}
        stamp: {type: integer, format: int64, nullable: true}
        verdict: {type: string, nullable: true, enum: [applies, overridden, unknown, forged, null], description: "Null until `index` is known, and if it has no condition and nothing is known against it. Forged if this console was revoked first."}
        repeat: {type: boolean, nullable: true, description: "Another try is the one in the log, and this tells of that one. Null until the console has the log before its entry."}
        superseded_at: {type: array, nullable: true, items: {type: integer}, description: "The targets that owe a report, and at which another command holds instead, less those that have carried it out all the same. Null until this console knows of one, or that there is none."}
        superseded_by: {type: array, items: {type: integer, format: int64}, description: The indexes of those commands.}
        may_be_superseded: {type: boolean, description: "This console lacks entries, so it cannot tell for every target, and `superseded_at` may grow."}
        may_still_act: {type: boolean, description: "It may be the safe action of a unit at which it is superseded, and that unit has yet to say whether it has carried it out."}
        confirmed: {type: boolean}
        receipts: {type: array, items: {$ref: "#/components/schemas/Receipt"}}
        not_on_roster: {type: array, items: {type: integer}, description: "Silent targets that this console's roster lacks."}
        zone: {type: string, nullable: true}
        subject: {type: string, nullable: true}
        topic: {type: string, nullable: true}
        action: {type: string, nullable: true}
        start_s: {nullable: true, type: object, additionalProperties: {type: number}}
        urgent: {type: boolean}
        if_quiet_since: {type: integer, format: int64, nullable: true}
        proof: {type: string, nullable: true, enum: [none, signature, macs, in_pack, null], description: "Null until it is stamped."}
        retry_key: {type: string}
        other_try: {type: integer, format: int64, nullable: true, description: "This try has ended unsent, but the log has the same command at this index."}
        try_hash: {type: integer, format: int64, description: "Whichever console sends it, its entry's `retry_tag` has the same low 30 bits."}
        time: {type: string, format: date-time, nullable: true, description: "When it was submitted, by this machine's clock; after a restart, when it was stamped."}
        expiry_s: {type: number, nullable: true, description: "Null for `never`."}
        text: {type: string}
        payload_base64: {type: string, format: byte}
        error: {type: string, description: Only if the status is not 200.}
        message: {type: string}

    InboxEnd:
      type: object
      required: [end, cursor]
      properties:
        end: {type: boolean}
        cursor: {type: string, description: "Of the log's last entry, whomever that names, and with what the reader is owed."}
        run: {type: string, description: "It changes whenever the node starts."}
        clock_s: {type: number, description: "The node's own clock, which never steps within a `run`."}
        incident_began_at: {type: integer, format: int64, description: "The inbox has no entry up to this index, since those are of earlier incidents. Forget what you had saved of them."}
        newest_skipped: {type: integer, format: int64, nullable: true, description: "If the node started at the present: the newest earlier command to this unit, of the reader's topic if it serves one, whose receipt a console has asked for."}
        newest_live: {type: integer, format: int64, nullable: true, description: "The newest of the log's last 32 entries that is not `catch_up`."}
        newest_off_roster: {type: integer, format: int64, nullable: true, description: "The newest index at which this id was retired, this unit had lost it, or the log did not yet have its zones. What was commanded before may have been superseded unseen."}
        newest_unjudged: {type: integer, format: int64, nullable: true, description: "The newest entry to this unit that was left out as `unproven` or `unknown`. A read after `cursor` gives it once it applies, unless a later one of its topic comes first."}

    Entry:
      type: object
      required: [mesh, index, cursor, console, text, payload_base64, targets, verdict, age_s, catch_up, before_installation, expiry, expired]
      properties:
        mesh: {type: string}
        index: {type: integer, format: int64}
        cursor: {type: string, description: Names this entry at any node. It is opaque.}
        console: {type: integer}
        text: {type: string, description: For display only.}
        payload_base64: {type: string, format: byte}
        topic: {type: string, nullable: true, description: "For an entry of an earlier release, the one that its words suggest."}
        action: {type: string, nullable: true, description: "Null if it has none, or if its words are no command of its topic."}
        start_s: {nullable: true, type: object, additionalProperties: {type: number}, description: "The seconds after its stamp at which it starts, by a unit's name or id. `*` stands for all others."}
        targets: {type: array, items: {type: integer}, description: "With a zone: this node if it is a member, and otherwise empty. It leaves out those in `superseded_at`."}
        superseded_at: {type: array, nullable: true, items: {type: integer}, description: "The units at which another command holds instead, so they do not act on this one. Null if this node cannot tell."}
        superseded_by: {type: array, items: {type: integer, format: int64}, description: The indexes of those commands.}
        may_be_superseded: {type: boolean, description: "This node cannot tell for some unit."}
        urgent: {type: boolean, nullable: true, description: "Null if it has no `span`."}
        span:
          nullable: true
          type: object
          description: "It was given between `start` and `end`, on the scale of stamps. `start` is null if unknown. A broadcast has no span, nor has an entry of an earlier release."
          properties:
            start: {type: integer, format: int64, nullable: true}
            end: {type: integer, format: int64}
            on_clocks: {type: array, items: {type: object, additionalProperties: {type: integer, format: int64, nullable: true}}, description: "Only if the span is wide, as after a power cut: its `start` and `end` on each other `clock`."}
        giver: {nullable: true, type: object, additionalProperties: true, description: "Its `name`, and a `count` that rises with each of its commands. `token` is true if both are from the retry key."}
        zone: {type: string, nullable: true}
        zone_size: {type: integer}
        zone_except: {$ref: "#/components/schemas/Ids"}
        zone_shown_at: {type: integer, format: int64, nullable: true, description: "If its sender gave `expect_targets`: it is for no unit that has joined the zone, or gained its topic, since this index."}
        subject: {type: string, nullable: true}
        if_quiet_since: {type: integer, format: int64, nullable: true}
        quiet_zones: {type: array, items: {type: integer, format: int64}}
        repeat_of: {type: integer, format: int64, nullable: true, description: "Only with the verdict repeat: the index of the first try. In an entry of release 3.0.0, it is null if an urgent command had cancelled that."}
        by_name: {type: boolean, description: "Its sender gave a target's name, or a list with a zone."}
        wording:
          type: object
          description: "With by_name, except in entries of release 3.0.0. A target in neither list of ids was given by its name."
          required: [zones, members, numbered]
          properties:
            zones: {type: array, items: {type: string}, description: The zones of the list.}
            members: {type: array, items: {type: integer}, description: The targets that only those zones brought in.}
            numbered: {type: array, items: {type: integer}, description: The targets that were given by id.}
        roster_number: {type: integer, format: int64, description: The last change of the roster that its console knew.}
        passed_by: {type: array, items: {type: integer, format: int64}}
        overtaken: {type: array, items: {type: integer, format: int64}, description: "Only in entries of earlier releases, like `passed_by`. Their hashes cover both."}
        verdict: {$ref: "#/components/schemas/Verdict"}
        authenticated: {type: boolean, description: "This node has checked that its console gave it."}
        awaits_proof: {type: boolean, description: "Only if true: it was proved to the unit that this one replaces, and will read `applies` once its console has signed for it."}
        age_s: {type: number, nullable: true, description: "Its age when this line was written, rounded up; null if unknown."}
        catch_up: {type: boolean, description: "It is not live, so a later entry may supersede it already."}
        before_installation: {type: boolean, description: "It is older than this node's data folder, or may be."}
        own_name: {type: string, nullable: true, description: "If this unit is a target: the name that it had at that index."}
        reported: {type: string, enum: [done, failed], description: "What this unit has reported of it, if that is among its last 256 reports."}
        came_in_time: {type: boolean, nullable: true, description: "If this unit is a target: it has an expiry, which had not surely passed when it was delivered here. The node keeps the last 256, and gives null for an older one."}
        before_enrolment: {type: boolean, description: "If this unit is a target: another still had its id then."}
        revoked_since: {type: boolean, description: "If this unit is a target: the command's console has been revoked since it was logged."}
        counts_if_safe: {type: boolean, description: "Only if it is superseded at this unit, and may be a safe action. True if it is proven and of this incident, so the unit may carry it out unless it carries out a later command. Report it either way."}
        vs_installation: {type: string, enum: [before, after, unknown], description: "Which of the two the node can prove. It proves `before` only until its folder's first restart."}
        age_min_s: {type: number, description: "It is at least this old."}
        age_max_s: {type: number, nullable: true, description: "It is at most this old; null if there is no bound. Unlike `age_s`, it outlasts a restart."}
        since_stamp_s: {type: number, nullable: true, description: "The time since its stamp, unrounded and alike at every node. It is negative while the stamp lies ahead, and null if unknown."}
        expiry: {type: string, enum: [live, expired, unknown], description: "Of an expiry that its sender chose. An entry with none is live."}
        expired: {type: boolean, description: "`expiry` is not live."}
        expires_after_s: {type: integer, nullable: true, description: "What was left of that expiry at the stamp."}
        stamp: {type: integer, format: int64}
        waited_s: {type: integer}
        long_wait_s: {type: integer, nullable: true, description: "If `waited_s` is 255, which means unknown: the wait in mesh time, at most."}
        lead: {type: integer, nullable: true, description: "How many ticks its stamp lay ahead of mesh time, at most, if that was unusual or the radio is slowed."}
        retry_tag: {type: integer, format: int64, nullable: true}
        unseen: {type: integer, nullable: true, description: "How far before its stamp its console's log ended, in steps of 8 ticks."}
        proof: {type: string, enum: [none, signature, macs, in_pack]}
        proof_base64: {type: string, format: byte}
        compressed_base64: {type: string, format: byte, description: "Only if the payload travelled compressed. The hash and the proof then cover this."}
        hash: {type: string}
        time: {type: string, format: date-time, nullable: true, description: "With `record`, at a console: when it was stamped."}
        names: {type: object, additionalProperties: {type: string}, description: "With `record`: by their ids, the names that its console and targets had at that index."}
        time_clock: {type: integer, nullable: true, description: The console whose clock gave `time`.}
        time_estimated: {type: boolean, description: "The true time may be earlier, by the length of a power cut to the field."}
        receipts: {type: array, nullable: true, items: {$ref: "#/components/schemas/Receipt"}}

    Order:
      type: object
      required: [number, voided, consoles, signed]
      properties:
        number: {type: integer}
        voided: {$ref: "#/components/schemas/Ids"}
        consoles: {$ref: "#/components/schemas/Ids"}
        index: {type: integer, format: int64, description: That of its entry.}
        signed: {type: string, description: Its bytes in hexadecimal.}

    Label:
      type: object
      required: [node, name, zones]
      properties:
        node: {type: integer}
        name: {type: string, nullable: true}
        zones: {$ref: "#/components/schemas/Words"}
        kind: {type: string, nullable: true, description: "Such as `gate`."}
        topics: {$ref: "#/components/schemas/Words"}
        any_topic: {type: boolean, description: "Its kind is blank or unknown, so it owes a report whatever a command's topic."}
        latitude: {type: number, nullable: true}
        longitude: {type: number, nullable: true}

    Unit:
      type: object
      required: [node, name, zones, heard, battery, state, last_command]
      properties:
        node: {type: integer}
        name: {type: string, nullable: true}
        zones: {$ref: "#/components/schemas/Words"}
        kind: {type: string, nullable: true, description: "Such as `gate`."}
        topics: {$ref: "#/components/schemas/Words"}
        any_topic: {type: boolean, description: "Its kind is blank or unknown, so it owes a report whatever a command's topic."}
        latitude: {type: number, nullable: true}
        longitude: {type: number, nullable: true}
        heard: {type: boolean, nullable: true, description: "It answered the last census, or has sent a receipt since; null if the census was called over two minutes ago, and ended over 40 s ago."}
        heard_age_s: {type: number, nullable: true, description: "The age of its last answer."}
        battery: {type: integer, nullable: true, description: "Per cent, to within 5 points."}
        battery_age_s: {type: number, nullable: true}
        state: {type: string, nullable: true}
        state_age_s: {type: number, nullable: true, description: "The age of the last answer or receipt that vouched for `state`."}
        last_command_known: {type: boolean, description: "False if this console lacks that part of the log."}
        last_command: {$ref: "#/components/schemas/UnitCommand"}
        condition: {$ref: "#/components/schemas/Condition"}
        condition_topic: {type: string, nullable: true, description: "The topic that gave `condition`."}
        ready: {type: boolean, nullable: true, description: "A program serves each of its topics. Null if none is expected, or it is not known."}
        wanted_known: {type: boolean, description: "This and `wanted` are those of its gravest topic."}
        wanted: {$ref: "#/components/schemas/UnitCommand"}
        by_topic:
          type: array
          items:
            type: object
            properties:
              topic: {type: string, nullable: true, description: "Null for the unit's newest command, if that has none."}
              condition: {$ref: "#/components/schemas/Condition"}
              ready: {type: boolean, nullable: true}
              position: {type: string, nullable: true, description: "Its part of `state`."}
              side: {type: string, nullable: true, description: "A gate's position as `open` or `close`."}
              wanted_known: {type: boolean, description: "False if this console cannot tell its last standing command of this incident."}
              wanted: {$ref: "#/components/schemas/UnitCommand"}

    Condition:
      type: string
      description: Gravest first. The manual's page on operating explains each.
      enum: [silent, failed, disputed, not_ready, astray, moving, not_done, no_position, low_battery, wanted_unknown, no_state, scheduled, unchecked, well]

    UnitCommand:
      type: object
      nullable: true
      properties:
        index: {type: integer, format: int64}
        console: {type: integer}
        text: {type: string}
        age_max_s: {type: number, nullable: true}
        zone: {type: string, nullable: true}
        verdict: {$ref: "#/components/schemas/Verdict"}
        receipt: {$ref: "#/components/schemas/ReceiptState"}
        receipt_proven: {type: boolean, description: The unit has proved that receipt to this console.}
        action: {type: string, nullable: true}
        reason: {type: string, nullable: true}

    Status:
      type: object
      required: [node, role, mesh, summary, pause, alarms, caught_up, first_index, delivered]
      properties:
        node: {type: integer}
        name: {type: string, nullable: true}
        zones: {$ref: "#/components/schemas/Words"}
        role: {type: string, enum: [relay, console]}
        topics: {$ref: "#/components/schemas/Words"}
        any_topic: {type: boolean, description: "Its kind is blank or unknown, so it owes a report whatever a command's topic."}
        mesh: {type: string}
        summary: {type: string}
        pause:
          type: object
          nullable: true
          properties:
            cause: {type: string, description: "operators/recovery.md lists them."}
            reason: {type: string}
            waiting_for: {$ref: "#/components/schemas/Ids"}
            since: {type: string, format: date-time}
            for_s: {type: number}
        alarms: {$ref: "#/components/schemas/Words"}
        evidence_age_s: {type: number, nullable: true, description: "How long ago the order was last seen working. Past 100 it is a pause."}
        caught_up: {type: boolean}
        mesh_time: {type: integer, format: int64, nullable: true, description: "The present, on the scale of entries' stamps; null until the node can trust it."}
        stamp_s: {type: number, description: "The seconds in one step of a stamp."}
        installed: {type: integer, format: int64, nullable: true, description: "When its data folder began, at the latest, on that scale; null until the node knows."}
        generation: {type: integer, description: "Of its bundle. It rises each time the unit with this id is replaced."}
        inherited: {type: integer, format: int64, description: "The entries through this index, and their stamps, are of the mesh that this one succeeds."}
        twins: {type: array, items: {type: integer}, description: "The ids that two running units have."}
        disputed: {type: array, items: {type: integer}, description: "The ids that have been installed twice, and so confirm nothing."}
        incident_began_at: {type: integer, format: int64, description: "The entries through this index are of earlier incidents, or inherited. Nothing that they ordered is wanted any more."}
        incident_cursor: {type: string, nullable: true, description: "Read the log after this for the present incident. Null while that entry is damaged."}
        read_only: {type: boolean, description: The token of this request can only read.}
        checks_proofs: {type: boolean, description: "Always true."}
        demands_proof: {type: boolean, description: "Its mesh signs every broadcast."}
        dictionary_bytes: {type: integer, description: "0 if its mesh compresses nothing."}
        provisioned_slowdown: {type: integer, description: "Its bundle's slow-down, which a simulated medium does not heed."}
        roster_revision: {type: integer, format: int64, description: "Not 0 if an earlier release had changed the roster."}
        newest_forged: {type: integer, format: int64, nullable: true, description: "The index of the newest forged entry seen since it started."}
        cut_off: {type: boolean}
        disk_failing: {type: boolean}
        halted: {type: boolean}
        first_index: {type: integer, format: int64}
        started_at_present: {type: boolean, description: "It has skipped entries. On an emptied disk, `first_index` shows that only once the order works."}
        delivered: {type: integer, format: int64, description: "The last index that can be read."}
        cursor: {type: string, nullable: true, description: "That entry's; null while it is damaged."}
        newest_index: {type: integer, format: int64, description: "The last index that it knows of, and until it has caught up, that of a copy on its disk."}
        entries_missing: {type: integer, format: int64}
        entries_refilled: {type: integer, format: int64}
        backlog: {type: integer, description: "Commands known to be on their way."}
        view: {type: integer, format: int64}
        history:
          type: object
          description: "A `go-on` without a quorum begins a new history. Units of two histories share no entry past its start."
          required: [name, began_after, halted_by, working, weight, met]
          properties:
            name: {type: string, description: "Four hex digits; `0000` for a mesh's first."}
            began_after: {type: integer, format: int64}
            halted_by: {type: string, nullable: true, description: "The working history that has halted this node."}
            working: {type: string, nullable: true, description: "The strongest other history that it knows to work, however far off."}
            weight: {type: integer, description: "Its own history's voters, or the units that it claims. The lighter of two that meet halts."}
            met: {type: array, items: {type: string}, description: "The others that it has heard of since it started."}
        view_name: {type: integer, format: int64}
        voter: {type: boolean}
        voters: {$ref: "#/components/schemas/Ids"}
        voters_missing: {$ref: "#/components/schemas/Ids"}
        voters_to_spare: {type: integer, description: "How many more voters may be lost."}
        vote_needed: {type: boolean, description: "Switching this node off would stop the order, once the consoles that have signed off are off too."}
        go_on_serial: {type: integer, description: "The serial of the order to go on that stands in this view, or 0. Only a higher one replaces it."}
        voters_age_s: {type: number, nullable: true, description: "How old the evidence for that count is."}
        source: {type: boolean, description: "This console may stamp, or is signing off and may yet be waited for."}
        sources: {$ref: "#/components/schemas/Ids"}
        queued: {type: integer}
        pending: {type: integer}
        signing_off: {type: boolean, description: "It has signed off once `queued` and `pending` are 0 and `source` is false."}
        dropped_in_sign_off: {type: array, items: {type: integer, format: int64}, description: "The tickets of the commands that it has given up since it began to sign off."}
        orders:
          type: object
          properties:
            count: {type: integer}
            last: {type: string}
            key: {type: integer, description: "The number of the mesh's key in use."}
            key_name: {type: string, description: "Tells apart two keys of that number, as after `go-on`."}
            displaced: {type: array, items: {type: integer}, description: "The ids whose replaced or retired units have the key in use."}
            next_key: {type: integer, nullable: true, description: "That of a key that waits."}
            revoked: {type: boolean}
            standing: {type: string, enum: [holder, awaited, replaced, retired, revoked], description: "Whether this unit has its id, by the log."}
            carrying: {type: boolean, description: "This console is putting orders in the log."}
        radio:
          type: object
          properties:
            neighbours: {type: integer}
            last_heard_s: {type: number, nullable: true}
            slowdown: {type: integer}
            late_ms: {type: number, nullable: true, description: "How late the neighbours' frames come; negative if early."}
            forwarder: {type: boolean}
            plan:
              type: object
              nullable: true
              description: The slot plan that this node follows.
              properties:
                rate: {type: integer, description: "The short commands a second that the field carries."}
                narrowest: {type: integer, description: "A node behind the field's narrowest cut."}
                behind: {type: integer, description: "How many lie behind it."}
            frames_received: {type: integer, format: int64}
            frames_rejected: {type: integer, format: int64}
            frames_foreign: {type: integer, format: int64}
            frames_other_format: {type: integer, format: int64}
        links:
          type: array
          description: Its IP links that are open, and the peers that it dials in vain.
          items:
            type: object
            properties:
              address: {type: string}
              dials: {type: boolean, description: "False if the peer dialled."}
              peer: {type: integer, nullable: true}
              round_trip_s: {type: number, nullable: true}
              fault: {type: string, nullable: true, description: "Why it is down."}
        wire_format: {type: integer}
        disk_format: {type: integer}
