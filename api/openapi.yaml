openapi: 3.0.3
info:
  title: Cuvane API
  version: "1"
  description: |
    A 3-of-5 threshold signer that enforces spending policies on agents' USDC payments.

    Any node accepts any call. Reads are linearizable. JSON keys are case-sensitive, and an unknown
    or duplicate key, or an unknown query parameter of a read, is a 400. After a 429, a 503 or a
    timeout the outcome is unknown: repeat the call with the same path and body. Sign it again only
    if its timestamp is too old, or if the `detail` says so.

    A response has a header such as `Server-Timing: total;dur=1300.2, leader;dur=131.0, queue;dur=7.0`,
    in milliseconds. `total` is the time at the node that received the call. A payment also has the time
    at its leader, and the part of that before it started. The rest of `total` went to forwarding or an
    election. An item of a payment stream has neither this header nor `traceparent`.
security:
  - {key: [], timestamp: [], signature: []}
tags:
  - {name: cluster, description: Public information about the cluster.}
  - {name: businesses, description: "Businesses, their policies and their history."}
  - {name: wallets, description: Wallets and their policies.}
  - {name: payments, description: Payments and approvals.}
  - {name: platform, description: "Denied payees, suspensions and usage."}

paths:
  /healthz:
    get:
      operationId: getHealth
      tags: [cluster]
      summary: Check that the process serves HTTP
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
  /readyz:
    get:
      operationId: getReadiness
      tags: [cluster]
      summary: Check that the node is a caught-up voter that can sign
      security: []
      responses:
        "200": {$ref: "#/components/responses/Health"}
        "503": {$ref: "#/components/responses/RetryLater"}
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [cluster]
      summary: Get the manifests, the nodes and the shards' leaders
      security: []
      responses:
        "200":
          description: The cluster as this node sees it.
          content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [cluster]
      summary: Get the node's health report
      security: []
      responses:
        "200":
          description: The report that `cuvane status` shows.
          content: {application/json: {schema: {$ref: "#/components/schemas/NodeStatus"}}}
        "429": {$ref: "#/components/responses/RetryLater"}

  /v1/epochs:
    post:
      operationId: proposeEpoch
      tags: [cluster]
      summary: Propose the next key epoch
      description: For `cuvane operator epoch start`. Repeat it at every node, with three operators' `readiness`, until `successors` has the proposal's certificate.
      security: []
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/EpochProposal"}}}
      responses:
        "200":
          description: The proposal is valid, or already certified.
          content: {application/json: {schema: {$ref: "#/components/schemas/EpochProposalResult"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/epochs/endangered-wallets:
    get:
      operationId: listEndangeredWallets
      tags: [cluster]
      summary: List the wallets that the next key epoch could lose
      description: For `cuvane operator epoch approve`. The identity key of the node's operator signs it, and the node must hold the shard.
      parameters:
        - {name: shard, in: query, required: true, schema: {type: integer}}
        - {name: departing, in: query, required: true, description: "The operator that the epoch removes, or 0.", schema: {type: integer}}
      responses:
        "200":
          description: The wallets of which no three other operators have confirmed shares.
          content: {application/json: {schema: {$ref: "#/components/schemas/EndangeredWallets"}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/payments/stream:
    post:
      operationId: streamPayments
      tags: [payments]
      summary: Send many signed payments on one HTTP/2 stream
      description: |
        The stream is full duplex. The call itself is not signed. Each item is one signed `PUT` of a payment, and gets that call's
        answer as soon as it is ready. Both bodies are sequences of frames with big-endian integers:

        | Request frame | Bytes | Answer frame | Bytes |
        | --- | --- | --- | --- |
        | Size of the rest, at most 32 KiB | 4 | Size of the rest | 4 |
        | Item ID, chosen by the client | 8 | Item ID | 8 |
        | Flags: 1 for `Cuvane-Require-Receipt`, 2 for a recovery time | 1 | HTTP status | 2 |
        | `Cuvane-Timestamp`; `Cuvane-Deadline` or 0 | 8+8 | `Retry-After`, or 0 | 4 |
        | `Cuvane-Key`; `Cuvane-Signature`; with flag 2, a positive `Cuvane-Recovery-Time` | 32+64+8 | Length, and `Cuvane-Leader` | 2+n |
        | Length, and the signed path and query | 2+n | Length, and `Cuvane-Receipt` | 2+n |
        | Body | The rest | Body | The rest |

        - Status 0 is a keep-alive. One starts the response, and one follows any 50 ms without a frame while an answer is due. Its
          ID is 1 if the node has completed a payment in the last 100 ms.
        - Status 1 closes the stream. The node answers what it has read, and further items need another stream.
        - An item without flag 2 has recovery time 0 if the call itself has the header `Cuvane-Recovery-Time`, and otherwise none.
        - An invalid item fails alone, and an item without an answer has an unknown outcome.
        - Keep reading the answers, or the node ends the stream.
        - Use single calls if the first frame does not arrive, as behind a proxy that buffers bodies.
      security: []
      requestBody:
        content: {application/vnd.cuvane.stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: A frame for each item, in any order, and keep-alive frames.
          content: {application/vnd.cuvane.stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/businesses:
    get:
      operationId: listBusinesses
      tags: [businesses]
      summary: List the businesses, shard by shard (platform keys)
      parameters: [$ref: "#/components/parameters/cursor", $ref: "#/components/parameters/limit"]
      responses:
        "200":
          description: A page of businesses.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/BusinessSummary"}}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}:
    parameters: [$ref: "#/components/parameters/business"]
    put:
      operationId: putBusiness
      tags: [businesses]
      summary: Create a business or replace its policy
      description: >
        A platform key sends version 1, and admins send each later one. The version must be the
        current one plus one; sending the current policy again is a 200.
      parameters:
        - $ref: "#/components/parameters/policySchema"
        - $ref: "#/components/parameters/baseHash"
        - {name: new, in: query, description: "States that the business has never existed. In a recovered shard, any other creation must reconcile before it pays.", schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/BusinessPolicy"}}}
      responses:
        "200": {$ref: "#/components/responses/BusinessPolicy"}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getBusiness
      tags: [businesses]
      summary: Get a business's policy (admins)
      responses:
        "200": {$ref: "#/components/responses/BusinessPolicy"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/freeze:
    parameters: [$ref: "#/components/parameters/business"]
    post:
      operationId: freezeBusiness
      parameters: [$ref: "#/components/parameters/callID"]
      tags: [businesses]
      summary: Freeze all of a business's wallets (any one admin, or a platform key)
      description: >
        The body is empty. Lifting the freeze is a policy change, and needs the admin quorum. A platform
        key gets only the policy's `version` and `frozen`.
      responses:
        "200":
          description: The policy in force, or the part of it that a platform key gets.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content:
            application/json:
              schema: {oneOf: [$ref: "#/components/schemas/BusinessPolicy", $ref: "#/components/schemas/BusinessFreeze"]}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/suspension:
    parameters:
      - $ref: "#/components/parameters/business"
    get:
      operationId: getSuspension
      tags: [platform]
      summary: Read a business's suspension (platform keys, admins and readers)
      responses:
        "200":
          description: The current state.
          content: {application/json: {schema: {$ref: "#/components/schemas/Suspension"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/suspend:
    parameters:
      - $ref: "#/components/parameters/business"
    post:
      operationId: suspendBusiness
      tags: [platform]
      summary: Stop a business's payments, but not its withdrawals (platform keys)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SuspensionRequest"}}}
      responses:
        "200":
          description: No unsealed payment will be signed.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Suspension"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/resume:
    parameters:
      - $ref: "#/components/parameters/business"
    post:
      operationId: resumeBusiness
      tags: [platform]
      summary: Lift a suspension (platform keys)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SuspensionRequest"}}}
      responses:
        "200":
          description: The business is not suspended.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Suspension"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/shards/{shard}/denied-payees:
    parameters:
      - $ref: "#/components/parameters/shard"
    get:
      operationId: getDeniedPayees
      tags: [platform]
      summary: Read a shard's denied payees (platform keys)
      parameters:
        - {name: include, in: query, schema: {type: string, enum: [payees]}}
      responses:
        "200":
          description: The list in force.
          content: {application/json: {schema: {$ref: "#/components/schemas/DeniedPayees"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
    put:
      operationId: changeDeniedPayees
      tags: [platform]
      summary: Add and remove denied payees in one shard (platform keys)
      description: Send the change to every shard.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DeniedPayeesChange"}}}
      responses:
        "200":
          description: No unsealed payment of this shard to a listed address will be signed.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/DeniedPayees"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/shards/{shard}/usage:
    parameters:
      - $ref: "#/components/parameters/shard"
    get:
      operationId: listUsage
      tags: [platform]
      summary: Count a shard's payments by business and UTC day (platform keys)
      parameters:
        - {name: since, in: query, description: Inclusive., schema: {type: string, format: date}}
        - {name: until, in: query, description: Exclusive., schema: {type: string, format: date}}
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page of the days with payments.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Usage"}}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/directory:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: getDirectory
      tags: [businesses]
      summary: Get the caller's roles, and the names of people and payees (admins, approvers and readers)
      responses:
        "200":
          description: The directory.
          content: {application/json: {schema: {$ref: "#/components/schemas/Directory"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/people-history:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listPeopleHistory
      tags: [businesses]
      summary: List the people of each version of the business's policy, newest first (admins, approvers and readers)
      parameters: [$ref: "#/components/parameters/cursor", $ref: "#/components/parameters/limit"]
      responses:
        "200":
          description: A page of versions.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [version]
                      properties:
                        version: {type: integer}
                        people: {type: object, description: The person of each key., additionalProperties: {type: string}}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/passkey:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: findPasskey
      tags: [businesses]
      summary: Find an enrolled passkey by its credential ID (any key)
      parameters:
        - {name: credential_id, in: query, required: true, description: Base64url without padding., schema: {type: string}}
      responses:
        "200":
          description: The passkey, without its device.
          content: {application/json: {schema: {$ref: "#/components/schemas/Passkey"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/budget:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: getBusinessBudget
      tags: [businesses]
      summary: Get today's use of the business's daily cap
      responses:
        "200":
          description: The budget.
          content: {application/json: {schema: {$ref: "#/components/schemas/Budget"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/audit/records:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listAuditRecords
      tags: [businesses]
      summary: List the business's events in their stored form, oldest first (admins)
      parameters:
        - {name: after, in: query, schema: {type: integer, format: int64, minimum: 0}, description: The number of records to skip.}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The records, and the head of the whole history.
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditPage"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/audit/changes:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listAuditChanges
      tags: [businesses]
      summary: List the business's changes in their stored form, newest first (admins)
      parameters:
        - {name: from, in: query, schema: {type: integer, format: int64, minimum: 0}, description: The position of the first change. The default is the latest.}
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: The changes. Each record names the position of the previous one.
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditChanges"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/audit/attestation:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: attestHistory
      tags: [businesses]
      summary: Get this node's operator's signature on a recent head of the history (admins)
      description: >
        The leader checks the role, and the node answers from its own replica. It returns 503 if it has
        no caught-up replica or fewer events, and 409 if the hash is wrong or about 250,000 events old.
      parameters:
        - {name: count, in: query, required: true, schema: {type: integer, format: int64, minimum: 1}}
        - {name: hash, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - name: excerpt
          in: query
          schema: {type: string, enum: [all, changes]}
          description: The hash is that of these events between after and count, as in docs/certificates.md, and the signed count is 0.
        - {name: after, in: query, schema: {type: integer, format: int64, minimum: 0}, description: The number of events before the excerpt.}
        - {name: from, in: query, schema: {type: integer, format: int64, minimum: 0}, description: The position of any change from count on. The search for the changes starts there.}
        - name: nonce
          in: query
          schema: {$ref: "#/components/schemas/Hash"}
          description: >
            With an excerpt, the answer is 409 if a change follows count. The signed hash is then the SHA-256
            of "cuvane-latest-changes-v1\n", hash, a space and nonce, both in hex.
      responses:
        "200":
          description: >
            A signature over "cuvane-audit-v1\n", the cluster ID, the count as 8 big-endian bytes, the
            hash and the business's ID.
          content: {application/json: {schema: {$ref: "#/components/schemas/OperatorSignature"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/changes:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listChanges
      tags: [businesses]
      summary: List the admin changes that wait for a quorum, oldest first (admins)
      parameters: [$ref: "#/components/parameters/cursor", $ref: "#/components/parameters/limit"]
      responses:
        "200": {$ref: "#/components/responses/ChangePage"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/discarded-change:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: getDiscardedChange
      tags: [businesses]
      summary: Get the reason why a pending change ended without effect (admins and readers)
      parameters:
        - {name: id, in: query, required: true, description: The change's ID or its start., schema: {type: string, pattern: "^[0-9a-fA-F]{1,64}$"}}
      responses:
        "200":
          description: The change, without its content.
          content: {application/json: {schema: {$ref: "#/components/schemas/DiscardedChange"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/discarded-changes:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listDiscardedChanges
      tags: [businesses]
      summary: List the pending changes that ended without effect, ordered by ID (admins and readers)
      parameters: [$ref: "#/components/parameters/cursor", $ref: "#/components/parameters/limit"]
      responses:
        "200":
          description: A page of changes, without their content. An edit leaves the list when it is sent again; another change may have taken effect since.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/DiscardedChange"}}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/repeated-freezes:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listRepeatedFreezes
      tags: [businesses]
      summary: List each admin's latest freeze of each target that was frozen already (admins and readers)
      parameters: [$ref: "#/components/parameters/cursor", $ref: "#/components/parameters/limit"]
      responses:
        "200":
          description: A page, ordered by wallet ID. An item without a wallet is for the business. Lifted freezes stay listed.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [admin, time]
                      properties:
                        wallet: {type: string}
                        admin: {$ref: "#/components/schemas/Key"}
                        time: {type: string, format: date-time}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/history:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listHistory
      tags: [businesses]
      summary: List the admin changes that took effect, newest first (admins)
      parameters:
        - $ref: "#/components/parameters/walletFilter"
        - name: kind
          in: query
          description: Only changes of this kind. It cannot be combined with `wallet`.
          schema: {type: string, enum: [business_policy, wallet_policy, create_wallets, withdrawal, close_wallet, rotate_agent, reconciliation, suspension, wallet_batch]}
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {$ref: "#/components/responses/ChangePage"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/events:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listEvents
      tags: [businesses]
      summary: Follow a business's events, oldest first
      description: >
        Admins and readers get all events, and approvers those of payments. `wait` holds the call until there is
        an event. `next_cursor` is always set, and is the `after` of the next call. A cursor from before
        a recovery gets 409 `version_conflict`. Continue with `after=0`, which returns all events under new sequence numbers.
      parameters:
        - {name: after, in: query, description: The last sequence number seen., schema: {type: integer, format: int64, minimum: 0, default: 0}}
        - {name: include, in: query, description: Adds the votes for changes that wait for a quorum. Without it their sequence numbers are skipped., schema: {type: string, enum: [pending_changes]}}
        - {name: since, in: query, description: "If `after` is 0, skips the events before this time, except those that a later recovery has added.", schema: {$ref: "#/components/schemas/Time"}}
        - {name: filter, in: query, description: "Omits signed payments without `cap_warnings`. They do not end a `wait`.", schema: {type: string, enum: [alerts]}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page of events.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items, next_cursor]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  next_cursor: {type: string, pattern: "^[0-9]+$"}
                  last_sequence: {type: integer, format: int64, description: "No existing event has a higher sequence number, and every later one does."}
                  sequence_offset: {type: integer, format: int64, description: "What recoveries have added to every sequence number. It is absent before the first."}
                  payments_only: {type: boolean, description: "The caller is only an approver, so the page omits changes and cap warnings."}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/payments:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listBusinessPayments
      tags: [payments]
      summary: List a business's payments (admins and approvers)
      description: >
        Open payments come first and then final ones, each newest first. `status=pending_approval`
        is the approvers' inbox. A payment that becomes final between two pages may appear in both.
      parameters:
        - $ref: "#/components/parameters/walletFilter"
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/payee"
        - $ref: "#/components/parameters/agent"
        - $ref: "#/components/parameters/requestIDFilter"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {$ref: "#/components/responses/PaymentPage"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}

  /v1/businesses/{business}/totals:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listTotals
      tags: [payments]
      summary: Sum a business's signed and failed payments (admins and readers)
      description: >
        Items are in the order of their keys' bytes, and then by day. Each is complete, and a key or a day without
        such a payment has none. While a node still indexes the days in question, the answer can be a 503.
      parameters:
        - {name: by, in: query, description: "Without it, an item covers the whole business.", schema: {type: string, enum: [wallet, payee, agent, group]}}
        - {name: key, in: query, description: "Selects one wallet, payee, agent or group, according to `by`.", schema: {type: string}}
        - {name: daily, in: query, description: Gives each UTC day its own item., schema: {type: string, enum: ["true"]}}
        - {name: since, in: query, description: Inclusive bound on the UTC day of `decided_at`., schema: {type: string, format: date}}
        - {name: until, in: query, description: Exclusive., schema: {type: string, format: date}}
        - $ref: "#/components/parameters/cursor"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 100}}
      responses:
        "200":
          description: A page of totals.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Totals"}}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}

  /v1/businesses/{business}/wallets:
    parameters: [$ref: "#/components/parameters/business"]
    post:
      operationId: createWallets
      tags: [wallets]
      summary: Create wallets, all or none (admins)
      description: >
        A repeat returns the same wallets. Another first policy for an existing ID is a 409. Key
        generation may hold the call for up to 12 s.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CreateWalletsRequest"}}}
      responses:
        "200":
          description: The wallets, in the order of the request.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/CreateWalletsResponse"}}}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listWallets
      tags: [wallets]
      summary: List wallets by ID (admins)
      parameters:
        - {name: prefix, in: query, description: Selects the IDs that start with it., schema: {type: string}}
        - {name: search, in: query, description: Selects the IDs that contain it in upper or lower case., schema: {type: string}}
        - {name: include, in: query, description: Adds the wallets whose keys are still being generated. They have no address yet., schema: {type: string, enum: [generating]}}
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200":
          description: A page of wallets.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Wallet"}}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
    get:
      operationId: getWallet
      tags: [wallets]
      summary: Get a wallet (admins and its agents)
      responses:
        "200":
          description: The wallet.
          content: {application/json: {schema: {$ref: "#/components/schemas/Wallet"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/policy:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
    put:
      operationId: putWalletPolicy
      tags: [wallets]
      summary: Replace a wallet's policy (admins)
      description: After the 200, no later request is signed under an older version.
      parameters: [$ref: "#/components/parameters/policySchema", $ref: "#/components/parameters/baseHash"]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WalletPolicy"}}}
      responses:
        "200": {$ref: "#/components/responses/WalletPolicy"}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/freeze:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
    post:
      operationId: freezeWallet
      parameters: [$ref: "#/components/parameters/callID"]
      tags: [wallets]
      summary: Freeze a wallet (any one admin)
      description: The body is empty. Lifting the freeze is a policy change, and needs the quorum.
      responses:
        "200": {$ref: "#/components/responses/WalletPolicy"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/unreconciled:
    parameters: [$ref: "#/components/parameters/business"]
    get:
      operationId: listUnreconciled
      tags: [businesses]
      summary: List the payments that were open or reported at a recovery, until the next complete reconciliation (admins and readers)
      parameters: [$ref: "#/components/parameters/cursor", $ref: "#/components/parameters/limit"]
      responses:
        "200":
          description: A page of lines without `offsets`. One without `transaction_id` stands for any transaction of its request ID.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [items]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/LostPayment"}}
                  next_cursor: {$ref: "#/components/schemas/Cursor"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/reconciliations:
    parameters:
      - $ref: "#/components/parameters/business"
    post:
      operationId: reconcile
      tags: [businesses]
      summary: List the payments that a recovery has lost (admins)
      description: >
        The business must be frozen. No listed request ID is signed again, and the `offsets` of its lines replace its earlier ones.
        Nothing else counts against the caps, so add the lines of `GET .../unreconciled`. A recovery's freeze can be lifted once a list without
        `has_more` has followed the last edit of a wallet, a payee list or the set of groups. An earlier list whose lines were replaced gets 409 `version_conflict`.
      parameters:
        - {name: allow_missing_transactions, in: query, description: "Without `true`, a line with an amount and no `payload_hash` gets 400.", schema: {type: boolean}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Reconciliation"}}}
      responses:
        "200":
          description: The list is in effect.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/ReconciliationResult"}}}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/agent-rotations:
    parameters:
      - $ref: "#/components/parameters/business"
    post:
      operationId: rotateAgent
      tags: [wallets]
      summary: Replace or remove an agent's key in many wallets, all or none (admins)
      description: >
        Each wallet that lists `old_key` gets its next policy version. With `new_key`, every wallet must
        list one of the two keys. The wallets may have 60,000 payees and agents in all. A rotation back to an earlier key
        may cross 20,000 earlier rotations in all; a revocation or a rotation to a new key crosses none.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AgentRotation"}}}
      responses:
        "200":
          description: None of the wallets lists `old_key`.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/AgentRotation"}}}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallet-batches:
    parameters:
      - $ref: "#/components/parameters/business"
    post:
      operationId: sendWalletBatch
      tags: [wallets]
      summary: Close many wallets, or authorize a withdrawal from each, all or none (admins)
      description: >
        It skips a closed wallet, and a withdrawal whose request ID has a payment. The wallets may have 60,000 payees and agents in all.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WalletBatch"}}}
      responses:
        "200":
          description: The batch is in effect.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/WalletBatch"}}}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/close:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
    post:
      operationId: closeWallet
      tags: [wallets]
      summary: End a wallet's payments and edits permanently (admins)
      description: The body is empty. It moves no money, and withdrawals remain possible.
      responses:
        "200": {$ref: "#/components/responses/WalletPolicy"}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/withdrawals/{request_id}:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
      - $ref: "#/components/parameters/requestID"
    put:
      operationId: putWithdrawal
      tags: [wallets]
      summary: Authorize a withdrawal (admins)
      description: >
        The authorization ends after 24 hours, or when the business's or the wallet's policy gets another
        version. After an admin's freeze, a withdrawal that was collecting votes gets 409 for good.
        The platform's freeze discards no vote, and ends an authorization only if the business was not frozen.
        Withdrawals and payments share a wallet's request IDs. During a recovery's freeze, the authorization
        makes a `failed` payment without a transaction, which is then the answer to any bytes.
      parameters:
        - name: freeze_count
          in: query
          description: >-
            The wallet's `freeze_count` that the sender has read, or 0 if it has none. The vote gets 409 `version_conflict` if the count
            has changed. Without it, the vote gets that 409 until its timestamp is 5 minutes past an admin's latest freeze.
            The SDKs and the command line send it if they have read it within 2 s of their start. After a later read, the command line
            sends it only without `--yes`, and warns before its prompt.
          schema: {type: integer, minimum: 0}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Withdrawal"}}}
      responses:
        "200":
          description: The withdrawal is authorized, or has its payment already.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Withdrawal"}}}
        "202": {$ref: "#/components/responses/PendingChange"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/withdrawals/{request_id}/transaction:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
      - $ref: "#/components/parameters/requestID"
    put:
      operationId: signWithdrawal
      parameters: [{$ref: "#/components/parameters/requireReceipt"}, {$ref: "#/components/parameters/validUntil"}]
      tags: [wallets]
      summary: Have an authorized withdrawal signed (any one admin)
      description: >
        The result is the payment of that request ID. Every retry returns the same signature, and other
        bytes are a 409 unless the payment is `approved`. Without an authorization in force, the answer is 403.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WithdrawalTransaction"}}}
      responses:
        "200":
          description: The payment is `signed`.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
        "202":
          description: The bytes were not signed in time, and the payment is `approved`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
        "422":
          description: The payment is `refused` or `failed`. Both are final.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/withdrawals/{request_id}/check:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
      - $ref: "#/components/parameters/requestID"
    post:
      operationId: checkWithdrawal
      tags: [wallets]
      summary: Check bytes for an authorized withdrawal without using up its request ID (any one admin)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/WithdrawalTransaction"}}}
      responses:
        "200":
          description: Whether signWithdrawal would refuse or fail these bytes now. Its 403 and 409 apply here too.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckResult"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/check:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
    post:
      operationId: checkPayment
      tags: [payments]
      summary: Try the policy on a payment without reserving anything (admins and the wallet's agents)
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CheckRequest"}}}
      responses:
        "200":
          description: What the policy says now.
          content: {application/json: {schema: {$ref: "#/components/schemas/CheckResult"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/payments:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
    get:
      operationId: listWalletPayments
      tags: [payments]
      summary: List a wallet's payments (admins, approvers and its agents)
      parameters:
        - $ref: "#/components/parameters/status"
        - $ref: "#/components/parameters/payee"
        - $ref: "#/components/parameters/agent"
        - $ref: "#/components/parameters/requestIDFilter"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
      responses:
        "200": {$ref: "#/components/responses/PaymentPage"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/payments/{request_id}:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
      - $ref: "#/components/parameters/requestID"
    put:
      operationId: putPayment
      parameters: [{$ref: "#/components/parameters/requireReceipt"}, {$ref: "#/components/parameters/validUntil"}]
      tags: [payments]
      summary: Have a payment signed (the wallet's agents)
      description: >
        Every retry returns the same signature. The same request ID with another intent or other bytes
        is a 409, except that an `approved` payment takes new bytes, in a request with a later
        timestamp. The response omits `transaction`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PaymentRequest"}}}
      responses:
        "200":
          description: The payment is `signed`.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
        "202":
          description: The amount is reserved, and the payment is `pending_approval` or `approved`.
          content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
        "422":
          description: The payment is `refused` or `failed`. Both are final.
          headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
          content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getPayment
      tags: [payments]
      summary: Get a payment (admins, approvers and the wallet's agents)
      description: "`wait` holds the call while the payment is `pending_approval` or `signing`."
      parameters: [$ref: "#/components/parameters/wait"]
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: cancelPayment
      tags: [payments]
      summary: Cancel a payment (admins and the wallet's agents)
      description: Only a `pending_approval` or `approved` payment is canceled. Any other is returned unchanged.
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}
  /v1/businesses/{business}/wallets/{wallet}/payments/{request_id}/approvals:
    parameters:
      - $ref: "#/components/parameters/business"
      - $ref: "#/components/parameters/wallet"
      - $ref: "#/components/parameters/requestID"
    post:
      operationId: decidePayment
      tags: [payments]
      summary: Approve or reject a payment, or retract an approval (approvers)
      description: >-
        An approver counts once, one rejection is final, and another intent is a 409. `retract` removes the caller's
        approval. A payment that is signing or final is returned unchanged.
      parameters:
        - name: previous
          in: query
          description: The caller's entry in the payment's `decision_ids`, if it has one. A mismatch is a 409 `version_conflict`.
          schema: {$ref: "#/components/schemas/Hash"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/DecisionRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Payment"}
        "429": {$ref: "#/components/responses/RetryLater"}
        "503": {$ref: "#/components/responses/RetryLater"}
        4XX: {$ref: "#/components/responses/Problem"}

components:
  securitySchemes:
    key: {type: apiKey, in: header, name: Cuvane-Key, description: "The caller's Ed25519 public key, in hex."}
    timestamp: {type: apiKey, in: header, name: Cuvane-Timestamp, description: "Unix time in milliseconds, at most 5 minutes off."}
    signature:
      type: apiKey
      in: header
      name: Cuvane-Signature
      description: |
        The Ed25519 signature, in hex, of six lines joined by a line feed: `cuvane-v1`, the cluster ID, the method, the path and
        query as sent, the timestamp, and the hex SHA-256 of the body.

        These headers are optional, and the last two are unsigned:

        - `Cuvane-Body-Hash` is the sixth line. Send it with a body above 16 KiB, so that callers without a key cannot use up the
          memory for it.
        - `Cuvane-Deadline` is the cluster's time, in Unix milliseconds, from which this copy of a command gets 408 at its leader.
          It keeps a node that was paused from signing bytes that you have abandoned.
        - `Cuvane-Recovery-Time` is the time of the shard's latest recovery that you know, or 0. A log with another one answers
          503. If its own is later, the problem has `recovery`: check its `receipt`, store its `time`, and repeat the call with
          that.

        A passkey sends a proof, in base64, as `Cuvane-Passkey`. `Cuvane-Signature` is the proof's SHA-512, and `Cuvane-Key` is
        the SHA-256 of `cuvane-passkey-v1\n<origin>\n<DER public key>`. Numbers are big-endian.

        | Call | Proof | Its WebAuthn challenge is the SHA-256 of |
        | --- | --- | --- |
        | A command | An assertion: the 64-byte signature (for ES256, r and the low s), then the origin, public key, `authenticatorData` and `clientDataJSON`, each after its 2-byte length | The six lines above |
        | A freeze whose `call_id` is an Ed25519 key in hex, up to 24 hours after its assertion | That assertion; its timestamp in 8 bytes; that key's signature of the six lines | The six lines with the assertion's timestamp |
        | A read | An Ed25519 session key; its expiry within an hour, plus 5 minutes for a fast clock, as 8 bytes of Unix milliseconds; its signature of `cuvane-read-v1\n<Cuvane-Timestamp>`; an assertion | `cuvane-session-v1\n<cluster ID>\n<business>\n<session key, hex>\n<expiry>` |

  parameters:
    shard: {name: shard, in: path, required: true, description: Below the manifest's shard count., schema: {type: integer, minimum: 0}}
    business: {name: business, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    wallet: {name: wallet, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    requestID: {name: request_id, in: path, required: true, schema: {$ref: "#/components/schemas/ID"}}
    requireReceipt: {name: Cuvane-Require-Receipt, in: header, description: "With `true`, the answer for a `signed` payment has a receipt.", schema: {type: boolean}}
    policySchema:
      name: policy_schema
      in: query
      description: The set of policy keys that the client knows; the newest is 4. Removing a key of a later set is a 400.
      schema: {type: integer, minimum: 1, default: 1}
    callID: {name: call_id, in: query, description: "A random value. A key's freezes of one target with this value take effect once, so a retry may have a new timestamp.", schema: {type: string}}
    baseHash: {name: base_hash, in: query, description: "The edit is a 409 unless the policy in force has this hash, which `cuvane policy show` prints.", schema: {$ref: "#/components/schemas/Hash"}}
    validUntil:
      name: valid_until
      in: query
      description: >
        The cluster's time, in Unix milliseconds, from which these bytes must not be sealed. With it, bytes that are
        invalid or late get a 400 `transaction_rejected`, which leaves the request ID unused or its payment `approved`.
        After a fault, the signature and its `decided_at` can be later than this time.
      schema: {type: integer, format: int64, minimum: 1}
    cursor: {name: cursor, in: query, description: The previous page's `next_cursor`., schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    wait: {name: wait, in: query, description: A duration such as `30s` or `500ms`. More than 60 s counts as 60 s., schema: {type: string}}
    walletFilter: {name: wallet, in: query, schema: {$ref: "#/components/schemas/ID"}}
    status: {name: status, in: query, schema: {$ref: "#/components/schemas/Status"}}
    requestIDFilter:
      name: request_id
      in: query
      description: Selects one whole request ID. Final payments are then in the order of their wallets.
      schema: {$ref: "#/components/schemas/ID"}
    payee: {name: payee, in: query, schema: {$ref: "#/components/schemas/Address"}}
    agent: {name: agent, in: query, schema: {$ref: "#/components/schemas/Key"}}
    since:
      name: since
      in: query
      description: Inclusive bound on the `decided_at` of a final payment, or the `created_at` of an open one.
      schema: {$ref: "#/components/schemas/Time"}
    until: {name: until, in: query, description: Exclusive bound on the same time., schema: {$ref: "#/components/schemas/Time"}}

  headers:
    Receipt:
      description: >
        The proof of a verdict. It is set on the 200 of every admin change, on every answer about one
        payment that is `refused` or `failed`, and on the answer to a GET of one `signed` payment.
        Without a valid one the outcome is unknown. The schema `Receipt` says how to check it.
      content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}

  responses:
    Health:
      description: The check passed.
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}}}
    BusinessPolicy:
      description: The policy in force.
      headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/BusinessPolicy"}}}
    WalletPolicy:
      description: The policy in force.
      headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/WalletPolicy"}}}
    PendingChange:
      description: The change waits for more admins to send the same request, or until `not_before`.
      content: {application/json: {schema: {$ref: "#/components/schemas/Change"}}}
    Payment:
      description: The payment, whatever its status.
      headers: {Cuvane-Receipt: {$ref: "#/components/headers/Receipt"}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
    PaymentPage:
      description: A page of payments.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [items]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Payment"}}
              next_cursor: {$ref: "#/components/schemas/Cursor"}
    ChangePage:
      description: A page of admin changes.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [items]
            properties:
              items: {type: array, items: {$ref: "#/components/schemas/Change"}}
              next_cursor: {$ref: "#/components/schemas/Cursor"}
    Problem:
      description: The call was rejected with 400, 401, 403, 404, 409 or 413, and never takes effect. An earlier copy may have, if the problem has `executed` or is a 401 for an expired timestamp without `unexecuted`. An admin's rejected change can still confirm its key. After 408 or 431, another copy can still take effect.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    RetryLater:
      description: |
        The node is overloaded or a quota is used up (429), or the node reached no quorum (503). The outcome is unknown.

        A lasting overload queues only 0.1 s of payments. An admitted payment is shed only if its leader or its share of the
        capacity is lost meanwhile. Reads, lists, large bodies and freezes of policies with 512 addresses or more are also
        limited, and one business may use a third of each limit. Forged calls count against their connection. A node whose HTTP/2
        buffers reach 768 MiB closes the connection that holds most of them, and prefers one that has carried no valid call.
      headers:
        Retry-After: {required: true, description: Seconds., schema: {type: integer, minimum: 1}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    ID: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._:-]{0,127}$"}
    Key: {type: string, pattern: "^[0-9a-fA-F]{64}$", description: An Ed25519 public key.}
    Keys: {type: array, items: {$ref: "#/components/schemas/Key"}}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Amount: {type: string, pattern: '^[0-9]+(\.[0-9]{1,6})?$', description: Dollars. Responses give six decimals., example: "12.50"}
    Address: {type: string, pattern: "^([1-9A-HJ-NP-Za-km-z]{32,44}|0[xX][0-9a-fA-F]{40})$", description: Base58 on Solana and hex on Base.}
    Chain: {type: string, enum: [solana, base]}
    Time: {type: string, format: date-time}
    Bytes: {type: string, format: byte, description: "Standard, padded base64."}
    Cursor: {type: string, description: "The list continues while this is set, even after a short or empty page."}
    Version: {type: integer, format: int64, minimum: 1}
    Status: {type: string, enum: [pending_approval, approved, signing, signed, refused, failed]}

    Problem:
      type: object
      additionalProperties: false
      required: [status, code, detail]
      description: An RFC 9457 problem document.
      properties:
        status: {type: integer}
        code:
          type: string
          enum: [invalid_request, transaction_rejected, unauthenticated, forbidden, not_found, request_id_conflict, version_conflict, reconciliation_required, too_large, incomplete_request, headers_too_large, overloaded, quota_exceeded, unavailable]
        detail: {type: string, description: Names the field and the value.}
        cluster_time: {type: integer, format: int64, description: For `incomplete_request` after the time in the request header `Cuvane-Deadline`. Both are Unix milliseconds. Also for `transaction_rejected` and for `unauthenticated` after a timestamp has expired.}
        recovery:
          type: object
          additionalProperties: false
          required: [time, receipt]
          description: For `unavailable` if the shard has a later recovery than the request header `Cuvane-Recovery-Time`. The schema `Receipt` says how to check it.
          properties:
            time: {type: integer, format: int64}
            receipt: {$ref: "#/components/schemas/Receipt"}
        executed: {type: boolean, description: An earlier copy of this signed request was executed. The problem describes only this copy.}
        unexecuted: {type: boolean, description: "The timestamp has expired, and no copy of this signed request was executed."}
        reason: {allOf: [$ref: "#/components/schemas/Reason"], description: "For `transaction_rejected`, only in the answer to a request's first copy."}
        limits: {$ref: "#/components/schemas/TransactionLimits"}
    TransactionLimits:
      type: object
      additionalProperties: false
      required: [max_fee_lamports, max_fee_wei, max_authorization_seconds]
      description: The limits in force at a `transaction_rejected`.
      properties:
        max_fee_lamports: {type: integer, minimum: 0}
        max_fee_wei: {type: integer, minimum: 0}
        max_authorization_seconds: {type: integer, minimum: 0}

    Cluster:
      type: object
      additionalProperties: false
      required: [cluster_id, operator, threshold, nodes, manifest, leaders]
      properties:
        cluster_id: {$ref: "#/components/schemas/Hash"}
        operator: {type: integer, description: The operator of the node that answers.}
        threshold: {type: integer}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        manifest: {type: string, format: byte, description: "The canonical first manifest, whose SHA-256 hash is `cluster_id`."}
        successors: {type: array, items: {type: string, format: byte}, description: "The certificate of each later manifest, from key epoch 1. docs/formats.md says how to check them."}
        leaders: {type: array, items: {type: integer}, description: "For each shard, the index of its leader in `nodes`, or -1."}
        cluster_time: {type: integer, format: int64, description: Unix milliseconds. Absent unless the node hears three clocks that agree.}
    Node:
      type: object
      additionalProperties: false
      required: [operator, number, url]
      properties:
        operator: {type: integer, minimum: 1, maximum: 5}
        number: {type: integer, minimum: 1}
        url: {type: string}
    Transfer:
      type: object
      description: The checkpoints or history segments that a node has yet to copy from other nodes. Absent if there are none.
      required: [count, bytes]
      properties:
        count: {type: integer}
        bytes: {type: integer, format: int64, description: "Their size before compression, estimated for a checkpoint whose download has not begun."}
        seconds_left: {type: integer, format: int64, description: Absent until the copy has made progress.}
    NodeStatus:
      type: object
      additionalProperties: false
      required: [node, cluster_id, version, uptime_seconds, ready, draining, shares, signatures, rounds, hedged_rounds, abstentions, peers, replicas, banned_operators, alarms]
      description: One node's report on itself. It holds nothing about a business.
      properties:
        node: {type: string, description: "The operator's number, a dot, and the node's number.", example: "2.1"}
        cluster_id: {$ref: "#/components/schemas/Hash"}
        version: {type: string, description: Identifies the node's build.}
        uptime_seconds: {type: integer, format: int64}
        ready: {type: boolean, description: What `GET /readyz` reports.}
        unready_reason: {type: string, description: Why the node is not ready.}
        health: {type: string, enum: [good, recovering, slow, behind, starved], description: Decides whether the node leads and signs.}
        draining: {type: boolean, description: The node is handing its replicas to its operator's other nodes.}
        clock_offset_ms: {type: integer, format: int64, description: The node's clock minus the median of the operators' clocks. Absent unless three operators' clocks agree.}
        cpu_seconds: {type: number, description: CPU time since the process started.}
        rss_bytes: {type: integer, format: int64, description: Peak resident memory.}
        disk_bytes: {type: integer, format: int64, description: "The size of the data directory, up to 2 s old."}
        disk_full_seconds: {type: integer, format: int64, description: "The time until its file system is full at the growth of the last day. Absent unless the free space is falling, and for two hours after a start or a rebuild."}
        shares: {type: integer, format: int64, description: Signature shares that the node has sent since it started.}
        signatures: {type: integer, format: int64, description: Signatures that the node has coordinated since it started.}
        rounds: {type: integer, format: int64}
        base_stock:
          type: object
          description: The precomputed values for Base payments. Absent until the node has seen a Base wallet or payment.
          required: [bytes, disk_bytes, lost_correlations, cover_seconds, max_cover_seconds, stalled, low, exhausted]
          properties:
            bytes: {type: integer, format: int64, description: Its memory.}
            disk_bytes: {type: integer, format: int64, description: Its files.}
            lost_correlations: {type: integer, format: int64, description: "Those in files that were missing or damaged, since the node's start."}
            cover_seconds: {type: integer, format: int64, description: "How long the stock would last at the recent peak rate with any two operators down, at most the node's base_stock_cover."}
            max_cover_seconds: {type: integer, format: int64, description: The cover that the stock can reach within its memory and disk.}
            peer_cover_seconds: {type: object, additionalProperties: {type: integer, format: int64}, description: The same for each connected node.}
            stalled: {type: boolean, description: "The stock is replenished only slowly, in idle time."}
            low: {type: boolean, description: The stock for a peer is below ten minutes and half of its target.}
            exhausted: {type: boolean, description: "One of the node's shards has no three signers with stock, so signing is slow."}
        hedged_rounds: {type: integer, format: int64}
        abstentions: {type: integer, format: int64}
        peers: {type: array, items: {$ref: "#/components/schemas/PeerStatus"}, description: "The connected nodes, including this one."}
        replicas: {type: array, items: {$ref: "#/components/schemas/ReplicaStatus"}}
        banned_operators: {type: array, items: {type: integer}, description: Operators that the node has caught cheating.}
        alarms: {type: array, items: {$ref: "#/components/schemas/Alarm"}}
        duplicate_nodes: {type: array, items: {type: string}, description: Node IDs that two running processes use.}
        failing_tasks: {type: array, items: {type: string}, description: Periodic tasks whose latest run failed.}
        damaged_shards: {type: array, items: {type: integer}, description: Shards whose replica has damaged data that is not repaired yet.}
        damaged_archive_count: {type: integer, description: Archive files that failed their latest check.}
        missing_checkpoints: {$ref: "#/components/schemas/Transfer"}
        missing_history: {$ref: "#/components/schemas/Transfer"}
        lost_shards: {type: array, items: {type: integer}, description: "The latest applied recovery found no log of these shards, and no node has shown one since."}
        sibling_missing_history: {type: boolean, description: "For a shard that this node does not hold, no other node of the operator reports all history segments now."}
        identity_keys: {type: array, items: {$ref: "#/components/schemas/Key"}, description: Those of the key files that the node has loaded.}
    EpochProposal:
      type: object
      additionalProperties: false
      required: [proposal]
      properties:
        proposal: {$ref: "#/components/schemas/Bytes"}
    EpochProposalResult:
      type: object
      additionalProperties: false
      properties:
        successors: {type: array, items: {$ref: "#/components/schemas/Bytes"}}
        readiness: {$ref: "#/components/schemas/Bytes"}
        unready_reason: {type: string, description: Why the operator's voters cannot continue in every shard yet.}
    EndangeredWallets:
      type: object
      additionalProperties: false
      required: [count, unconfirmed_count]
      properties:
        count: {type: integer}
        unconfirmed_count: {type: integer, description: Those that never had five holders.}
        wallets: {type: array, items: {type: string}, description: "The first 1,000, as business/wallet."}
        seal_count: {type: integer, description: The sealed payments without a recorded signature that no three other operators could open.}
    AuditHead:
      type: object
      additionalProperties: false
      required: [count, hash]
      description: The number of a business's events, and the head of the hash chain over them.
      properties:
        count: {type: integer, format: int64}
        hash: {$ref: "#/components/schemas/Hash"}
    AuditChanges:
      type: object
      additionalProperties: false
      required: [recovery, changes]
      properties:
        recovery: {$ref: "#/components/schemas/Hash"}
        changes:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [sequence, record]
            properties:
              sequence: {type: integer, format: int64}
              record: {$ref: "#/components/schemas/Bytes"}
    AuditPage:
      type: object
      additionalProperties: false
      required: [head, records]
      properties:
        head: {$ref: "#/components/schemas/AuditHead"}
        records: {type: array, items: {$ref: "#/components/schemas/Bytes"}}
    PeerStatus:
      type: object
      additionalProperties: false
      required: [node, responsive, round_trip_ms, nonce_pool]
      properties:
        node: {type: string}
        responsive: {type: boolean}
        round_trip_ms: {type: number}
        nonce_pool: {type: integer, description: The peer's unused nonce commitments that the node holds.}
        draining: {type: boolean, description: The peer takes no replicas. Absent if false.}
    ReplicaStatus:
      type: object
      additionalProperties: false
      required: [shard, state, term, lag]
      properties:
        shard: {type: integer}
        state: {type: string, enum: [catching_up, voter, removed, halted]}
        leader: {type: string, description: The leading node. Absent while the replica knows none.}
        term: {type: integer, format: int64}
        lag: {type: integer, format: int64, description: Committed log entries that the replica has not applied.}
        unready: {type: boolean, description: "True for a voter that cannot sign now, for a reason that makes the node unready. Otherwise absent."}
        history:
          type: string
          enum: [complete, incomplete, unknown]
          description: Whether the node's own store has the replica's history segments. It is `unknown` until a listing of the store succeeds, and after one fails.
        epoch: {type: integer, description: The key epoch in force. Absent if 0.}
        oldest_epoch: {type: integer, description: The earliest key epoch that is not retired. Absent if 0.}
        needed_epoch: {type: integer, description: The earliest key epoch whose key file the replica may still need. Absent if 0.}
        unreconciled_seals: {type: integer, description: The signatures of retired key epochs that a recovery withholds until their businesses reconcile. Absent if 0.}
        pending_batches: {type: integer, format: int64, description: Key batches that lack five holders in the epoch. Absent if 0.}
        selected_manifest: {$ref: "#/components/schemas/Hash"}
        denied_payees_hash: {$ref: "#/components/schemas/Hash"}
        awaits_platform: {type: boolean, description: "True while the shard has an `unconfirmed_recovery`. Otherwise absent."}
    Alarm:
      type: object
      additionalProperties: false
      required: [kind, shard, message, count]
      description: A condition that needs an operator's attention. It stays until the node restarts.
      properties:
        kind: {type: string}
        shard: {type: integer}
        message: {type: string, description: Describes the latest occurrence.}
        count: {type: integer, format: int64}

    FreezeID:
      allOf: [{$ref: "#/components/schemas/Hash"}]
      description: >-
        No part of the policy. A read of a frozen policy has it, and each later freeze changes it. An edit with it lifts
        only that freeze, and one without lifts none. Otherwise the edit gets 409 `version_conflict`.
    BaseVersion:
      type: integer
      minimum: 0
      description: >-
        No part of the policy. A read of an edited policy has the version of its latest edit, and the next edit sends it back unchanged.
        An edit that would replace a later edit or rotation gets 409 `version_conflict`, unless its key sent that one without `base_hash`,
        which the command line and the console always send.
    BusinessFreeze:
      type: object
      additionalProperties: false
      required: [version, frozen]
      properties:
        version: {type: integer, format: int64}
        frozen: {type: boolean}
    Roles: {type: array, items: {type: string, enum: [admin, approver, reader]}}
    PayeeNames: {type: object, maxProperties: 10000, description: By address. A name allows no payment., additionalProperties: {type: string, minLength: 1, maxLength: 100}}
    Person:
      type: object
      additionalProperties: false
      description: A person counts once, whichever of their passkeys or key file signs.
      properties:
        roles: {allOf: [$ref: "#/components/schemas/Roles"], description: Those of the passkeys.}
        key: {allOf: [$ref: "#/components/schemas/Key"], description: "The person's key file, which is in `admins`, `approvers` or `readers`."}
        passkeys: {type: array, maxItems: 8, items: {$ref: "#/components/schemas/Passkey"}}
    Passkey:
      type: object
      additionalProperties: false
      required: [origin, credential_id, public_key]
      properties:
        device: {type: string, maxLength: 100}
        origin: {type: string, description: That of the only console on which it signs. Its host is the relying party ID.}
        credential_id: {type: string, format: byte}
        public_key: {type: string, format: byte, description: The DER SubjectPublicKeyInfo of a P-256 or Ed25519 key.}
    Directory:
      type: object
      additionalProperties: false
      required: [roles]
      properties:
        roles: {$ref: "#/components/schemas/Roles"}
        people: {type: object, description: The person of each key., additionalProperties: {type: string}}
        payee_names: {$ref: "#/components/schemas/PayeeNames"}
    BusinessPolicy:
      type: object
      additionalProperties: false
      required: [version, admins]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        admins: {$ref: "#/components/schemas/Keys"}
        admin_quorum: {type: integer, minimum: 1, default: 1}
        approvers: {$ref: "#/components/schemas/Keys"}
        readers: {allOf: [$ref: "#/components/schemas/Keys"], description: "Keys that may make every `GET` of an admin and a payment's dry run, and change nothing."}
        daily_cap: {$ref: "#/components/schemas/Amount"}
        monthly_cap: {$ref: "#/components/schemas/Amount"}
        groups: {type: object, maxProperties: 1000, description: Named budgets that wallet policies can refer to., additionalProperties: {$ref: "#/components/schemas/GroupLimits"}}
        people: {type: object, maxProperties: 100, description: By name., additionalProperties: {$ref: "#/components/schemas/Person"}}
        payee_names: {$ref: "#/components/schemas/PayeeNames"}
        payee_lists:
          type: object
          description: Named lists that wallet policies can refer to.
          additionalProperties: {type: array, items: {$ref: "#/components/schemas/Address"}}
        withdrawal_delay_seconds: {type: integer, minimum: 0, maximum: 2592000, default: 0, description: "How long a withdrawal waits after its quorum, and an edit that would avoid that wait."}
        withdrawal_payees: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Address"}, description: A withdrawal to one of these does not wait.}
        frozen: {type: boolean, default: false}
        freeze_id: {$ref: "#/components/schemas/FreezeID"}
        base_version: {$ref: "#/components/schemas/BaseVersion"}
    WalletPolicy:
      type: object
      additionalProperties: false
      required: [version, agents, payees, per_payment_limit, daily_cap]
      properties:
        version: {$ref: "#/components/schemas/Version"}
        agents: {$ref: "#/components/schemas/Keys"}
        payees: {type: array, items: {$ref: "#/components/schemas/Address"}, description: An empty list allows nobody.}
        per_payment_limit: {$ref: "#/components/schemas/Amount"}
        daily_cap: {$ref: "#/components/schemas/Amount"}
        approvals: {type: array, items: {$ref: "#/components/schemas/ApprovalTier"}}
        frozen: {type: boolean, default: false}
        freeze_id: {$ref: "#/components/schemas/FreezeID"}
        base_version: {$ref: "#/components/schemas/BaseVersion"}
        payee_lists: {type: array, items: {$ref: "#/components/schemas/ID"}, description: Lists of the business policy whose members are also allowed.}
        group: {allOf: [$ref: "#/components/schemas/ID"], description: The entry of the business's `groups` whose caps the wallet shares.}
        payee_daily_cap:
          allOf: [$ref: "#/components/schemas/Amount"]
          description: >-
            On the day that the rule is added, the payees beyond the first 32 share their earlier payments, and two that
            were paid before it can share a total.
        monthly_cap: {$ref: "#/components/schemas/Amount"}
        rolling_24h_cap: {allOf: [$ref: "#/components/schemas/Amount"], description: "A payment counts up to 5 minutes too long, or 1 hour if it predates the rule."}
        payments_per_minute:
          type: integer
          minimum: 0
          description: >-
            A payment counts up to 0.25 s too long, or 15 s if it predates the rule. If the wallet has room by the caller's
            clock but not by the cluster's, the answer is 429 instead of a refusal.
        agent_expiry:
          type: object
          description: For an agent's key, the time from which it is no longer an agent.
          additionalProperties: {$ref: "#/components/schemas/Time"}
        agent_limits:
          type: object
          description: For an agent's key, its caps. Such an agent reads, lists and cancels only its own payments.
          additionalProperties: {$ref: "#/components/schemas/AgentLimits"}
        unlisted_payees: {$ref: "#/components/schemas/UnlistedPayees"}
        internal_transfers:
          type: object
          additionalProperties: false
          description: Allows payments with `payee_wallet`. They count against this wallet's caps, and not against the business's or a group's.
          properties:
            wallet_prefix: {allOf: [$ref: "#/components/schemas/ID"], description: Allows only the wallets whose IDs start with it.}
        approval_timeout_seconds: {type: integer, minimum: 1, default: 86400}
        max_fee_lamports: {type: integer, minimum: 0, default: 100000}
        max_fee_wei: {type: integer, minimum: 0, default: 100000000000000}
        daily_fee_cap_lamports:
          type: integer
          minimum: 0
          description: The fees and rent of a day. The default is 5,000,000 for each dollar of the smallest cap, plus 10 times `max_fee_lamports`.
        daily_fee_cap_wei:
          type: integer
          minimum: 0
          description: The fees of a day. The default is 2.5 × 10^14 for each dollar of the smallest cap, plus 10 times `max_fee_wei`.
        max_authorization_seconds: {type: integer, minimum: 0, default: 3600}
    ApprovalTier:
      type: object
      additionalProperties: false
      required: [above, required]
      description: A payment of more than `above` needs `required` approvers. It must meet every such tier.
      properties:
        above: {$ref: "#/components/schemas/Amount"}
        required: {type: integer, minimum: 1}
        approvers: {type: array, minItems: 1, items: {type: string}, description: "The only ones who count for this tier: names in `people`, or keys."}
    PolicyVersion:
      type: object
      additionalProperties: false
      required: [business, wallet]
      properties:
        business: {$ref: "#/components/schemas/Version"}
        wallet: {$ref: "#/components/schemas/Version"}
    Change:
      type: object
      additionalProperties: false
      required: [id, kind, sent_by, required, time]
      properties:
        id: {$ref: "#/components/schemas/Hash"}
        kind: {type: string, enum: [business_policy, wallet_policy, create_wallets, withdrawal, close_wallet, rotate_agent, reconciliation, suspension, wallet_batch]}
        wallet: {$ref: "#/components/schemas/ID"}
        business_policy: {$ref: "#/components/schemas/BusinessPolicy"}
        wallet_policy: {$ref: "#/components/schemas/WalletPolicy"}
        wallets: {type: array, items: {$ref: "#/components/schemas/NewWallet"}}
        reconciliation: {$ref: "#/components/schemas/Reconciliation"}
        suspension: {$ref: "#/components/schemas/Suspension"}
        rotation: {$ref: "#/components/schemas/AgentRotation"}
        batch: {$ref: "#/components/schemas/WalletBatch"}
        not_before:
          $ref: "#/components/schemas/Time"
          description: On a pending change that has its quorum and waits for `withdrawal_delay_seconds`. It takes effect when an admin sends it again from that time on.
        request_id: {$ref: "#/components/schemas/ID"}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        cause:
          $ref: "#/components/schemas/Hash"
          description: The ID of the rotation, closure or batch that this change follows from. `sent_by` and `required` are then the cause's in the history, and empty in an event.
        lost_since:
          $ref: "#/components/schemas/Time"
          description: On a recovery's freeze. The operators' estimate of when the loss began, or in 1970 if they have none.
        obsolete: {type: boolean, description: "In the list of pending changes, a rotation or a batch that takes no vote in its wallets' current state."}
        removed_proposer: {$ref: "#/components/schemas/Key", description: "In the list of pending changes, the first sender, if that key is no admin's any more."}
        sent_by: {$ref: "#/components/schemas/Keys"}
        required: {type: integer}
        time: {$ref: "#/components/schemas/Time"}
    Event:
      type: object
      additionalProperties: false
      required: [sequence, time]
      description: >
        Has `payment` when one became final, `pending_approval` or `approved`, `change` when one took effect,
        or `pending_change`, without its content, when an admin sent one that still waits.
      properties:
        sequence: {type: integer, format: int64, minimum: 1, description: "Counts from 1. A recovery gives all events higher numbers. It stays below 2^53."}
        time: {$ref: "#/components/schemas/Time"}
        payment: {$ref: "#/components/schemas/Payment"}
        change: {$ref: "#/components/schemas/Change"}
        recovery_id: {type: integer, description: "On a recovery's freeze. It differs for each recovery, and never changes."}
        pending_change: {$ref: "#/components/schemas/Change"}
        cap_warnings: {type: array, items: {$ref: "#/components/schemas/CapWarning"}, description: For admins and readers.}
    CapWarning:
      type: object
      additionalProperties: false
      required: [name, limit, signed]
      description: The event's payment took the signed total under this cap from below 80% of its limit to at least that.
      properties:
        name: {type: string, enum: [daily_cap, business_daily_cap, business_monthly_cap, group_daily_cap, group_monthly_cap, monthly_cap, rolling_24h_cap, unlisted_daily_cap, agent_daily_cap, agent_total_cap]}
        group: {allOf: [$ref: "#/components/schemas/ID"], description: Accompanies a group's cap.}
        limit: {$ref: "#/components/schemas/Amount"}
        signed: {$ref: "#/components/schemas/Amount"}
    BusinessSummary:
      type: object
      additionalProperties: false
      required: [id, frozen]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        frozen: {type: boolean}
        suspended: {type: boolean}
    Revision:
      type: string
      pattern: "^[0-9a-f]{64}$"
      description: >
        Identifies the platform's latest change, and is absent before the first. A change gets `version_conflict`
        unless its `previous` is the current `revision`.
    Suspension:
      type: object
      additionalProperties: false
      required: [suspended]
      properties:
        suspended: {type: boolean}
        reason: {type: string}
        revision: {$ref: "#/components/schemas/Revision"}
    SuspensionRequest:
      type: object
      additionalProperties: false
      properties:
        previous: {$ref: "#/components/schemas/Revision"}
        reason: {type: string, description: "At most 256 bytes, for the business's admins and readers."}
    DeniedPayees:
      type: object
      additionalProperties: false
      required: [count, hash]
      properties:
        revision: {$ref: "#/components/schemas/Revision"}
        count: {type: integer, minimum: 0, maximum: 100000}
        hash:
          $ref: "#/components/schemas/Hash"
          description: >
            The SHA-256 of the SHA-256 hashes of 256 pages. Page n has the sorted entries whose first byte is n. An entry
            is an address, zeros up to 32 bytes, and the byte 1 for Solana or 2 for Base.
        unconfirmed_recovery:
          type: integer
          format: int64
          description: Identifies a recovery that may have lost restrictions. Until a change confirms it, new payments get `reconciliation_required`. Absent if 0.
        payees: {type: array, items: {$ref: "#/components/schemas/Address"}}
    DeniedPayeesChange:
      type: object
      additionalProperties: false
      description: An address in both lists is denied.
      properties:
        previous: {$ref: "#/components/schemas/Revision"}
        add: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/Address"}}
        remove: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/Address"}}
        hash:
          $ref: "#/components/schemas/Hash"
          description: The change gets `version_conflict` unless the resulting list has this hash.
        confirmed_recovery:
          type: integer
          format: int64
          description: States that the resulting list and the shard's suspensions are complete. The change gets `version_conflict` unless this is the current `unconfirmed_recovery`.
    Usage:
      type: object
      additionalProperties: false
      required: [business, day, signed, refused, partial]
      properties:
        business: {$ref: "#/components/schemas/ID"}
        day: {type: string, format: date}
        signed: {type: integer, minimum: 0}
        refused: {type: integer, minimum: 0}
        partial: {type: boolean, description: An earlier release did not count the business's payments on or before this day.}
    PaymentSum:
      type: object
      additionalProperties: false
      required: [count, amount]
      properties:
        count: {type: integer, minimum: 0}
        amount: {$ref: "#/components/schemas/Amount"}
    Totals:
      type: object
      description: >
        Each payment is in one sum. The first three hold signed payments, whether or not the chain has executed them,
        and `failed` holds failed ones of any kind. A withdrawal of another asset than USDC adds no amount.
        Totals verify no signature, so an invalid one that a leader recorded before entry version 3 counts as signed.
      additionalProperties: false
      required: [purchases, internal_transfers, withdrawals, failed, max_fees_lamports, max_fees_wei]
      properties:
        key: {type: string, description: "A wallet's ID, an address, a public key, or the group that the wallet had at the payment. Absent for the whole business, and for payments without a group or a known agent."}
        day: {type: string, format: date, description: Only with `daily`.}
        purchases: {$ref: "#/components/schemas/PaymentSum"}
        internal_transfers: {$ref: "#/components/schemas/PaymentSum"}
        withdrawals: {$ref: "#/components/schemas/PaymentSum"}
        failed: {$ref: "#/components/schemas/PaymentSum"}
        max_fees_lamports: {type: string, pattern: "^[0-9]+$", description: The most that the signed payments on Solana can cost their wallets in fees and rent.}
        max_fees_wei: {type: string, pattern: "^[0-9]+$", description: The same on Base.}
    Reconciliation:
      type: object
      additionalProperties: false
      required: [policy_version, payments]
      properties:
        policy_version:
          $ref: "#/components/schemas/Version"
          description: The current version of the business policy.
        payments: {type: array, maxItems: 2000, items: {$ref: "#/components/schemas/LostPayment"}}
        has_more: {type: boolean, description: The list continues in another part.}
        previous:
          $ref: "#/components/schemas/Hash"
          description: The change ID of the previous part, which must be in effect or have the caller's vote. To repeat a replaced list, that of the latest list.
        wallet_edit_count: {type: integer, minimum: 0, description: "That of the budget, if it has one."}
        unreconciled_hash:
          $ref: "#/components/schemas/Hash"
          description: In the last part, that of the budget, if it has one.
        count_only_listed: {type: boolean, description: Only in the history of earlier releases.}
    ReconciliationResult:
      type: object
      additionalProperties: false
      required: [id]
      properties:
        id: {$ref: "#/components/schemas/Hash"}
    LostPayment:
      type: object
      additionalProperties: false
      required: [wallet, request_id, payee, amount]
      description: The wallet must exist. A withdrawal has an `amount` of zero and no `fee`.
      properties:
        wallet: {$ref: "#/components/schemas/ID"}
        request_id: {$ref: "#/components/schemas/ID"}
        payee: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        fee: {type: integer, minimum: 0, description: In lamports or wei.}
        agent:
          $ref: "#/components/schemas/Key"
          description: The key that made the payment. An offset of an agent requires it.
        offsets:
          type: array
          items: {$ref: "#/components/schemas/Offset"}
          description: All that the line counts, unless the cluster has sealed its transaction. A request needs the key, and has at most 20,000 in all.
        unlisted_payee: {type: boolean, description: Only stored. `cuvane business reconcile` computes `offsets` from this and the next two.}
        groups: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/ID"}}
        successors: {type: boolean}
        transaction_id: {$ref: "#/components/schemas/TransactionID"}
        payload_hash:
          $ref: "#/components/schemas/Hash"
          description: The SHA-256 of the signed message on Solana, or of the signed 32-byte digest on Base. No other request ID can have those bytes.
        dropped: {type: boolean, description: "The payment was open at the recovery, or operators reported it. `transaction_id` is its `seal_id`, if it has one."}
    Offset:
      type: object
      additionalProperties: false
      required: [counter, amount]
      properties:
        counter:
          type: string
          enum: [wallet, unlisted_payees, agent, agent_key, business, group]
          description: "`wallet` includes the line's payee. `agent` is the line's key and those that have replaced it by rotation, and `agent_key` only that key."
        group: {$ref: "#/components/schemas/ID"}
        amount: {$ref: "#/components/schemas/Amount"}
        fee: {type: integer, minimum: 0, description: In lamports or wei.}
    TransactionID:
      type: string
      description: The chain's ID of a transaction, or the wallet's signature of it. It is base58 on Solana, and `0x` and hex on Base.
    AgentRotation:
      type: object
      additionalProperties: false
      required: [old_key, wallets]
      description: "`new_key` inherits the expiry of `old_key`, unless it is an agent already, and then needs its own. Without `new_key`, `old_key` is only removed."
      properties:
        old_key: {$ref: "#/components/schemas/Key"}
        new_key: {$ref: "#/components/schemas/Key"}
        wallets: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/ID"}}
    WalletBatch:
      type: object
      additionalProperties: false
      description: Has either `close` or `withdrawals`, and each wallet once.
      properties:
        close: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/ID"}}
        withdrawals:
          type: array
          maxItems: 1000
          items:
            type: object
            additionalProperties: false
            required: [wallet, request_id, withdrawal]
            properties:
              wallet: {$ref: "#/components/schemas/ID"}
              request_id: {$ref: "#/components/schemas/ID"}
              withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        freeze_count: {type: integer, minimum: 0, default: 0, description: "The sum of `freeze_count` over the wallets of `withdrawals`. Another sum gets 409."}
    Withdrawal:
      type: object
      additionalProperties: false
      required: [asset, payee, units]
      properties:
        asset: {type: string, description: "`USDC`, `SOL`, `ETH`, or the address of another token's mint or contract."}
        payee: {$ref: "#/components/schemas/Address"}
        units: {type: string, pattern: "^[0-9]+$", description: "The quantity in the asset's smallest unit, such as micro-dollars, lamports or wei."}
        max_fee: {type: integer, minimum: 0, description: "The most that the wallet pays in fees and rent. 0 stands for the default of 2,200,000 lamports or 10^14 wei."}
        description: {type: string, maxLength: 1024, description: "At most 1,024 bytes."}
    WithdrawalTransaction:
      type: object
      additionalProperties: false
      required: [transaction]
      properties:
        transaction: {$ref: "#/components/schemas/Bytes"}

    NewWallet:
      type: object
      additionalProperties: false
      required: [id, chain, policy]
      properties:
        id: {$ref: "#/components/schemas/ID"}
        chain: {$ref: "#/components/schemas/Chain"}
        policy: {$ref: "#/components/schemas/WalletPolicy"}
    CreateWalletsRequest:
      type: object
      additionalProperties: false
      required: [wallets]
      properties:
        wallets: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/NewWallet"}}
    CreateWalletsResponse:
      type: object
      additionalProperties: false
      required: [wallets]
      properties:
        wallets: {type: array, items: {$ref: "#/components/schemas/Wallet"}}
    Wallet:
      type: object
      additionalProperties: false
      required: [id, chain]
      description: >
        `address` and `address_proof` are absent only in a list with `include=generating`. `policy` and `budget` are
        absent only in the answer to a repeated creation, once the policies before them have more than 60,000 payees and agents.
      properties:
        id: {$ref: "#/components/schemas/ID"}
        chain: {$ref: "#/components/schemas/Chain"}
        address: {$ref: "#/components/schemas/Address"}
        policy: {$ref: "#/components/schemas/WalletPolicy"}
        budget: {$ref: "#/components/schemas/Budget"}
        address_proof: {$ref: "#/components/schemas/AddressProof"}
        closed: {type: boolean, description: The wallet takes no more payments or edits.}
        freeze_count: {type: integer, minimum: 1, description: The number of times that an admin has frozen the wallet or its business.}
        address_may_have_changed: {type: boolean, description: "A recovery found the key generation unfinished. If the creation returned another address before that, nobody has its key."}
        unconfirmed_operators:
          type: array
          items: {type: integer, minimum: 1, maximum: 5}
          description: The operators that `address_proof` does not show as holders; absent if there are none. Fund the wallet once it is absent.
    Budget:
      type: object
      additionalProperties: false
      required: [day, signed, reserved]
      description: "`signed` and `reserved` are disjoint. `day` is the UTC date."
      properties:
        day: {type: string, format: date}
        daily_cap: {$ref: "#/components/schemas/Amount"}
        signed: {$ref: "#/components/schemas/Amount"}
        reserved: {$ref: "#/components/schemas/Amount"}
        unreconciled:
          $ref: "#/components/schemas/Amount"
          description: >
            For a business, from a recovery until its reconciliation. It sums the payments that were open at the recovery
            or that a dropped log sealed.
        unreconciled_hash:
          $ref: "#/components/schemas/Hash"
          description: Identifies the lines of `GET .../unreconciled`, unless there are none.
        wallet_edit_count: {type: integer, description: "For a frozen business, the changes since the freeze that created or edited wallets. Absent if 0."}
        business_frozen: {type: boolean, description: "No payment is signed, whatever the caps leave."}
        business_suspended: {type: boolean, description: No payment is signed until the platform resumes the business.}
        remaining:
          $ref: "#/components/schemas/Amount"
          description: The least that is left under any cap on the whole total or on the caller. `limited_by` names that cap. A business without a cap has neither.
        limited_by: {type: string, enum: [daily_cap, business_daily_cap, business_monthly_cap, group_daily_cap, group_monthly_cap, monthly_cap, rolling_24h_cap, agent_daily_cap, agent_total_cap]}
        monthly_cap: {allOf: [$ref: "#/components/schemas/Amount"], description: For a business.}
        signed_in_month: {allOf: [$ref: "#/components/schemas/Amount"], description: For a business. It includes `signed`.}
        groups: {type: object, description: "For a business, by name.", additionalProperties: {$ref: "#/components/schemas/GroupBudget"}}
        fees: {$ref: "#/components/schemas/FeeBudget"}
        unlisted_payees: {$ref: "#/components/schemas/UnlistedBudget"}
        agents:
          type: object
          description: The agents with limits, by key. Such an agent gets only its own entry, and the answer to a creation has none.
          additionalProperties: {$ref: "#/components/schemas/AgentBudget"}
    GroupLimits:
      type: object
      additionalProperties: false
      description: |
        The caps on all the wallets of a group together. A group without any only counts. It keeps its totals if it is removed and
        added again. When a wallet changes its group, each open payment stays reserved in the old one until it is evaluated again.
      properties:
        daily_cap: {$ref: "#/components/schemas/Amount"}
        monthly_cap: {$ref: "#/components/schemas/Amount"}
    GroupBudget:
      type: object
      additionalProperties: false
      required: [signed, signed_in_month, reserved, wallet_count]
      description: The use of a group's caps. `signed` is the current day's part of `signed_in_month`.
      properties:
        daily_cap: {$ref: "#/components/schemas/Amount"}
        monthly_cap: {$ref: "#/components/schemas/Amount"}
        signed: {$ref: "#/components/schemas/Amount"}
        signed_in_month: {$ref: "#/components/schemas/Amount"}
        reserved: {$ref: "#/components/schemas/Amount"}
        remaining: {allOf: [$ref: "#/components/schemas/Amount"], description: The least that is left under any cap of the group or of its business.}
        limited_by: {type: string, enum: [business_daily_cap, business_monthly_cap, group_daily_cap, group_monthly_cap]}
        wallet_count: {type: integer, minimum: 0}
    UnlistedPayees:
      type: object
      additionalProperties: false
      required: [per_payment_limit, daily_cap]
      description: Allows the payees that are in neither `payees` nor `payee_lists`.
      properties:
        per_payment_limit: {$ref: "#/components/schemas/Amount"}
        daily_cap: {$ref: "#/components/schemas/Amount"}
        required_approvals:
          type: integer
          minimum: 1
          description: A payment beyond either limit needs this many approvers, and does not count in this cap. Without it, such a payment is refused.
    UnlistedBudget:
      type: object
      additionalProperties: false
      required: [daily_cap, signed, reserved, remaining, fees_remaining]
      description: The use of the daily cap of `unlisted_payees`.
      properties:
        daily_cap: {$ref: "#/components/schemas/Amount"}
        signed: {$ref: "#/components/schemas/Amount"}
        reserved: {$ref: "#/components/schemas/Amount"}
        remaining: {$ref: "#/components/schemas/Amount"}
        fees_remaining: {type: integer, minimum: 0, description: "What that cap leaves for fees and rent, in lamports or wei."}
    AgentLimits:
      type: object
      additionalProperties: false
      minProperties: 1
      description: The sum under `total_cap` never resets.
      properties:
        daily_cap: {$ref: "#/components/schemas/Amount"}
        total_cap: {$ref: "#/components/schemas/Amount"}
    AgentBudget:
      type: object
      additionalProperties: false
      required: [signed, signed_total, reserved, remaining, limited_by, fees_remaining]
      description: The use of an agent's caps. `signed` is the current day's part of `signed_total`.
      properties:
        daily_cap: {$ref: "#/components/schemas/Amount"}
        total_cap: {$ref: "#/components/schemas/Amount"}
        signed: {$ref: "#/components/schemas/Amount"}
        signed_total: {$ref: "#/components/schemas/Amount"}
        reserved: {$ref: "#/components/schemas/Amount"}
        remaining: {$ref: "#/components/schemas/Amount"}
        limited_by: {type: string, enum: [agent_daily_cap, agent_total_cap]}
        fees_remaining: {type: integer, minimum: 0, description: "The least that either cap leaves for fees and rent, in lamports or wei."}
    FeeBudget:
      type: object
      additionalProperties: false
      required: [daily_cap, signed, reserved, remaining]
      description: |
        A wallet's fees and rent of the day, in lamports or wei. A payment whose fee and rent another account pays needs none.

        A dollar cap also bounds the fees that were signed while it was set, at $200 for one SOL or $4,000 for one ETH, plus ten
        times the limit for one payment:

        | Cap | Bounds the fees of | With an explicit daily fee cap |
        | --- | --- | --- |
        | `agent_limits` | That agent, for each day and in total | Rises by the ratio of that cap to the smallest dollar cap, if that is above 1 |
        | `unlisted_payees.daily_cap` | The day's payments within that cap | The same |
        | `monthly_cap` | The wallet's month | Does not apply |
        | A cap of the business or a group | All its wallets in that day or month | Does not apply to that wallet |
      properties:
        daily_cap: {type: integer, minimum: 0}
        signed: {type: integer, minimum: 0}
        reserved: {type: integer, minimum: 0}
        remaining: {type: integer, minimum: 0, description: The least that is left under any cap on the fees of the wallet or of the caller.}
        limited_by:
          type: string
          enum: [business_daily_cap, business_monthly_cap, group_daily_cap, group_monthly_cap, monthly_cap, agent_daily_cap, agent_total_cap]
          description: The dollar cap from which `remaining` follows. It is absent if that is the wallet's daily fee cap.
    AddressProof:
      type: object
      additionalProperties: false
      required: [path, signatures]
      description: |
        Operators' signatures over the root of a Merkle tree of addresses. To check it:

        1. Start from `hash = SHA-256(0x00 ‖ "<business>\n<wallet>\n<chain>\n<address>")`. If the proof has `holders`, continue
           with `hash = SHA-256(0x02 ‖ "<hash in hex>\n<epoch>")`, with `"\n<operator>"` appended for each of them.
        2. For each element of `path`, set `hash = SHA-256(0x01 ‖ lower ‖ higher)` of `hash` and that element, ordered as bytes.
        3. Require three different operators in `signatures` whose identity keys in the manifest signed `"cuvane-wallets-v1\n" ‖
           cluster ID ‖ hash`, with the ID and the hash as 32 bytes each.

        With `epoch` or `successors`, use the newest manifest, as docs/formats.md describes.
      properties:
        epoch: {type: integer, minimum: 1, description: The key epoch of the signatures. Absent in epoch 0.}
        holders: {type: array, items: {type: integer, minimum: 1, maximum: 5}, description: "The operators that hold shares of an earlier key epoch. If it is absent, the signers are the holders."}
        path: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        signatures: {type: array, minItems: 3, items: {$ref: "#/components/schemas/OperatorSignature"}}
    Receipt:
      type: object
      additionalProperties: false
      required: [level, path, signatures]
      description: |
        To check a receipt:

        1. For a payment, check that `wallet`, `request_id` and `intent` are yours.
        2. Start from `hash = SHA-256(0x00 ‖ text)`, where `text` is these lines, joined by `\n` with no final newline.

           | Answer | Lines |
           | --- | --- |
           | Refusal | `refusal`; the business; then, as the answer spells them, `wallet`, `request_id`, `intent.asset`, `intent.payee`, `intent.amount`, the hex SHA-256 of `intent.description`, `policy_version.business`, `policy_version.wallet`, `reason.code`, `reason.limit`, `reason.remaining` and `reason.objector`. An absent `objector` is `0`, and any other absent field is empty. |
           | `failed`, or `refused` with `before_recovery` | `failure`; the business; `wallet`; `request_id`. It does not prove that no signature exists. |
           | Signed payment | `seal`; the lines of a refusal from the business to the description's hash; `withdrawal.units`, or an empty line; the hex SHA-256 of the transaction's bytes |
           | Admin change | `acknowledgement`; your request's `Cuvane-Key` and `Cuvane-Signature`, in lowercase hex |
           | Recovery | `recovery`; `recovery.time` |

        3. Apply `path` as for an `AddressProof`.
        4. Require four different operators if `level` is `applied`, or three if it is `cleared`, whose identity keys signed
           `"cuvane-receipt-v1\n" ‖ cluster ID ‖ shard ‖ hash ‖ level`, with the shard as 2 big-endian bytes.
      properties:
        epoch: {type: integer, minimum: 1, description: The key epoch of the signatures. Absent in epoch 0.}
        level: {type: string, enum: [applied, cleared], description: "`applied` needs four operators, and `cleared` three."}
        path: {type: array, items: {$ref: "#/components/schemas/Hash"}}
        signatures: {type: array, items: {$ref: "#/components/schemas/OperatorSignature"}}
    OperatorSignature:
      type: object
      additionalProperties: false
      required: [operator, signature]
      properties:
        operator: {type: integer, minimum: 1, maximum: 5}
        signature: {$ref: "#/components/schemas/Bytes"}

    Intent:
      type: object
      additionalProperties: false
      required: [asset, payee, amount]
      properties:
        asset: {type: string, example: USDC, description: "`USDC` in every request. A withdrawal can have another asset, and its `amount` is then 0."}
        payee: {$ref: "#/components/schemas/Address"}
        amount: {$ref: "#/components/schemas/Amount"}
        description: {type: string, maxLength: 1024, description: "At most 1,024 bytes."}
    PaymentRequest:
      type: object
      additionalProperties: false
      required: [intent, transaction]
      properties:
        payee_wallet: {$ref: "#/components/schemas/PayeeWallet"}
        intent: {$ref: "#/components/schemas/Intent"}
        transaction: {$ref: "#/components/schemas/Bytes"}
    PayeeWallet:
      allOf: [$ref: "#/components/schemas/ID"]
      description: Makes the payment an internal transfer. It names the business's wallet whose address is the intent's payee, which every node checks up to the seal. The first request of a request ID decides it.
    CheckRequest:
      type: object
      additionalProperties: false
      required: [intent]
      properties:
        payee_wallet: {$ref: "#/components/schemas/PayeeWallet"}
        intent: {$ref: "#/components/schemas/Intent"}
        transaction: {$ref: "#/components/schemas/Bytes"}
    DiscardedChange:
      type: object
      additionalProperties: false
      required: [id, kind, reason, time]
      properties:
        id: {$ref: "#/components/schemas/Hash"}
        kind: {type: string}
        wallet: {type: string}
        reason:
          type: string
          enum: [superseded, expired, freeze, recovery]
          description: "`freeze` means that an admin repeated the freeze that it would have lifted, or froze the withdrawal's wallet or business, and `recovery` that it is a withdrawal which lost data may hold."
        version: {type: integer, format: int64, description: That of the policy which superseded the change.}
        proposer: {$ref: "#/components/schemas/Key"}
        business_policy: {$ref: "#/components/schemas/BusinessPolicy", description: "Only in a read of one change, and only up to 8 KiB as stored."}
        wallet_policy: {$ref: "#/components/schemas/WalletPolicy", description: Like business_policy.}
        time: {type: string, format: date-time}
    CheckResult:
      type: object
      additionalProperties: false
      required: [allowed, approvals_required, policy_version]
      properties:
        allowed: {type: boolean}
        approvals_required: {type: integer}
        reason: {$ref: "#/components/schemas/Reason"}
        policy_version: {$ref: "#/components/schemas/PolicyVersion"}
        denied_by:
          type: array
          items: {type: integer}
          description: >
            The operators whose deny rules match. `allowed` is then false unless three others answer, and even so the
            payment is refused if one of these is among its signers.
    DecisionRequest:
      type: object
      additionalProperties: false
      required: [decision, intent]
      properties:
        decision: {type: string, enum: [approve, reject, retract]}
        intent: {$ref: "#/components/schemas/Intent"}
    Payment:
      type: object
      additionalProperties: false
      required: [request_id, wallet, status, intent, agent, policy_version, created_at]
      properties:
        request_id: {$ref: "#/components/schemas/ID"}
        wallet: {$ref: "#/components/schemas/ID"}
        status: {$ref: "#/components/schemas/Status"}
        intent: {$ref: "#/components/schemas/Intent"}
        transaction: {$ref: "#/components/schemas/Bytes"}
        agent: {$ref: "#/components/schemas/Key"}
        withdrawal: {$ref: "#/components/schemas/Withdrawal"}
        reason: {$ref: "#/components/schemas/Reason"}
        policy_version: {$ref: "#/components/schemas/PolicyVersion"}
        signature: {$ref: "#/components/schemas/Bytes"}
        day: {type: string, format: date, description: The UTC date that the amount was charged to.}
        signers: {type: array, minItems: 3, maxItems: 3, items: {type: integer, minimum: 1, maximum: 5}}
        approval_digest: {$ref: "#/components/schemas/Hash"}
        approvals_required: {type: integer}
        approved_by: {$ref: "#/components/schemas/Keys"}
        rejected_by: {$ref: "#/components/schemas/Key"}
        payee_wallet: {$ref: "#/components/schemas/PayeeWallet"}
        unlisted_payee: {type: boolean, description: Only the policy's `unlisted_payees` allows the payee.}
        awaited_approvers: {type: array, items: {type: string}, description: "Those whom an unmet tier names, and who have not approved."}
        expected_refusal:
          allOf: [$ref: "#/components/schemas/Reason"]
          description: Why a freeze, the payees or the limit for one payment would refuse this open payment after its approval.
        transaction_expired:
          type: boolean
          description: >
            The signed authorization has ended, or a Solana transaction was signed 3 minutes ago or more. It may have
            executed before. Lists and events omit this.
        decision_ids:
          type: object
          description: For an open payment, outside events. The ID of each current approver's latest decision, by its key.
          additionalProperties: {$ref: "#/components/schemas/Hash"}
        before_recovery: {type: boolean, description: "On a refusal. A log that a later recovery lost may have signed this request ID, so its receipt is that of a `failed` payment, which does not prove that no signature exists. Treat it like `failed`."}
        lost_transaction_ids:
          type: array
          description: Only in lists of payments. What reconciliations have listed for this request ID.
          items: {$ref: "#/components/schemas/TransactionID"}
        may_have_other_signature: {type: boolean, description: Only in lists of payments. A log that a recovery dropped may have signed this request ID too.}
        latest_timestamp: {type: integer, format: int64, description: "For an `approved` payment, outside lists and events. The timestamp of the `PUT` that completes it must exceed this."}
        created_at: {$ref: "#/components/schemas/Time"}
        expires_at: {$ref: "#/components/schemas/Time"}
        decided_at: {$ref: "#/components/schemas/Time"}
    Reason:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code:
          type: string
          enum:
            [payee_not_allowed, per_payment_limit_exceeded, daily_cap_exceeded, business_cap_exceeded, payee_cap_exceeded,
             monthly_cap_exceeded, rolling_cap_exceeded, fee_cap_exceeded, rate_limit_exceeded, transaction_mismatch, transaction_invalid,
             business_monthly_cap_exceeded, group_cap_exceeded,
             unlisted_limit_exceeded, unlisted_cap_exceeded, agent_daily_cap_exceeded, agent_total_cap_exceeded,
             fee_limit_exceeded, duplicate_transaction, wallet_frozen, business_frozen, business_suspended, payee_denied,
             agent_revoked, approval_rejected,
             canceled, expired, signer_disagreement, bad_share, outcome_unknown, seal_lost]
        message: {type: string}
        limit: {$ref: "#/components/schemas/Amount"}
        remaining: {$ref: "#/components/schemas/Amount"}
        objector: {type: integer, minimum: 1, maximum: 5, description: The operator that signed the objection of a `signer_disagreement`.}
