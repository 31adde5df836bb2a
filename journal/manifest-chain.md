# The chain of manifests

## Problem

Clients pin the cluster ID, which was the hash of the only manifest. No operator's key could change without a new cluster
and new addresses. Verifiers must understand a change of keys before any node makes one, so the formats and all verifiers
come first. A released SDK fixes these formats for good. Nodes do not switch yet.

The plan was: a successor manifest with its epoch, its predecessor's hash and slot states; rotated keys signed by the old
and the new key; approvals by three operators and the platform; three attestations; and answers that name their epoch.

## Flaws in that plan, and what was built instead

| Flaw | How it shows | Decision |
| --- | --- | --- |
| Naming an epoch does not keep quorums apart. A carried key's old signature verifies in the new epoch, and two competing successors can share their rotated keys. | With the prefix disabled, `TestSignatureCountsUnderOneManifest` fails. | After epoch 0, the manifest's hash precedes every statement. The number alone would not separate competitors. |
| Nodes verify by ZIP 215, and the TypeScript SDK used OpenSSL. One dishonest attester could make a certificate that nodes accept and that SDK rejects for ever. The same held for receipts. | The vector "signatures that only ZIP 215 accepts" | The SDK applies ZIP 215 to what OpenSSL rejects. The `zip215` option of @noble/curves 1.9 is not enough: its source hashes the re-encoded `R`. |
| Stolen old keys can do more than truncate a chain. Three with that epoch's platform key, or four, certify a competing successor of any length. | The vector "longer competing chain" | Length never decides. Connecting fails on a conflict unless a pinned hash decides it. |
| The proposal was to list abandoned wallets. Certificates are public, and one manifest could have had two lists. | Reading | The manifest holds the list's hash. So its own hash identifies all terms, and certificates of one manifest are equivalent. |
| A vacancy was to be a replacement by hash-derived keys. In the next epoch it would be "carried", and count as a continuing operator. | Reading | A fourth state, `vacant`, whose keys every verifier derives. |
| Nothing kept a removed key from returning, or a rotation from keeping its encryption key, which makes a refresh useless. | Two vectors | New keys must be in no earlier manifest. This catches mistakes only: X25519 has equivalent encodings. |
| "Four operators if the platform keys are lost" did not say which. | Reading | Three rotating ones, and any fourth of the predecessor. |
| An export's attested head does not cover addresses, so old keys could forge a wallet line in a new export. | `TestVerifyRejectsSignaturesOfEarlierEpoch` | Address proofs must be of the attesting epoch. |

## Other choices

**The cluster ID is in each successor.** Otherwise every package that has a manifest needs the chain too. Verification by
epoch is `chain.GetManifest(epoch)` and then the manifest's `VerifyStatement`, which adds the prefix itself. A signer that
forgets `SignStatement` makes invalid signatures after epoch 0, so that mistake is safe.

**Certificates are binary,** around the manifest's canonical JSON. JSON throughout would need two parsers to agree on
duplicate keys, numbers and letter case. With five rotations one has 2,769 bytes and verifies in 1.5 ms on a loaded EPYC
core. So clients verify the whole chain at each read, and cache nothing.

**The prefix is computed for each signature:** 15 µs after epoch 0, and nothing in it. A cached hash in the manifest would go
stale in a drafted successor. Cache it in the receipt service if that shows in a profile.

**A later epoch is fetched in the background,** from the node that named it, while the call goes to other nodes. Fetching
within the call would let one node stall it with an invented epoch (`TestInventedEpochMovesCallToAnotherNode`).

**Connecting waits for three chains,** or about one hedge delay. Waiting for all would cost that delay whenever one node
hangs. Medians of 30 alternating runs of `cuvane wallet list` on a loaded loopback cluster, release 6de847a against this
one, were 56.1 and 59.0 ms, 48.3 and 51.7, and 36.8 and 37.4. On a real network it adds a handshake and a request.
With fewer than three configured URLs, a hostile first node can list only its own aliases.

**An auditor's pin accepts successors,** with a notice. Rejecting them protects nothing, since whoever can forge a
successor can forge an export under the pinned manifest.

**Receipt verification moved to package `cluster`.** The Go SDK no longer links `core/receipt`, `core/peers` or `core/work`.

## Review

A second reader found no way for two operators, or a departed one, to make an SDK or `audit verify` accept a forgery. Each
flaw below has a test that failed before its fix.

| Flaw | Decision |
| --- | --- |
| `ParseManifest` accepted a successor, whose cluster ID is only a field. So parsing and then comparing the ID, as the load generator does, authenticated nothing. | It accepts only a first manifest. Certificates and an auditor's pin use `ParseUncertifiedManifest`. |
| Given a successor as `--manifest`, `audit verify` printed only the cluster ID, which competing successors share. | It prints the manifest's hash after epoch 0. |
| TypeScript did not validate a successor's fields. With valid signatures it accepted, for example, one key in two slots, which Go rejects. It also selected other signatures from a receipt's list. | The same rules, and 19 vectors. Of 6,000 certificates with one mutated token of the manifest, signed again, both accept the same 106. |
| `AttestHistory` verified each answer under the manifest of that moment, and could return a quorum of two epochs. | One manifest for the call |
| The wait for a hung node could use up the caller's deadline, and fail a connection that had a valid chain. | Go waits for at most half of the remaining time. TypeScript cannot read a signal's deadline, and returns when that times out. |
| The comparison used a node's raw list. A `null` in it failed `connect`, and Go requested any path that it named. | The router supplies validated URLs. |
| Every client reads every compared node, and accepted 256 MiB from each. | 4 MiB |

With exactly three configured URLs, one hung node delays every connection by about one hedge delay. Before, it did so only if it
was asked first. No fix keeps the guarantee: a client cannot tell two honest nodes and a hung one from two dishonest nodes
and a slow one. A fourth URL avoids the delay.

Around the signed bytes, Go still accepts more than TypeScript: `null` for an absent field, and a reformatted first manifest.

## Open for the switch

This is the list from before [the switch](epoch-switch.md), which has settled its first five items.

- An event takes its epoch from the ledger's configured manifest. It must come from the log, or a replay changes the
  events' hashes.
- No command writes a successor's manifest to a file, which an auditor needs as its pin.
- A client rejects earlier epochs as soon as it knows a certificate. So a node must serve one only when it can collect
  receipts and address proofs in the new epoch, for every shard, switched or not. Otherwise `OpenWallet` fails
  meanwhile. One dishonest node can publish the certificate early, so the others must activate within a call's timeout.
- The fork check verifies a head under its one manifest, and ignores a head of another epoch. Counting both epochs' heads as
  dissent needs the chain there. `VerifyState` and `audit replay` also know only epoch 0.
- Only receipts, heads and audit attestations are signed with the prefix. Key messages, aborts, mask shares, promotions,
  announcements, checkpoint offers and recovery statements must follow.
- A rotation names no manifest, because the two key files must suffice to sign it. An abandoned one stays usable until its
  previous key is replaced. Only the approvers' comparison of fingerprints stops that.
- Three attestations make a certificate unique only if honest attesters see one log. After a conflict, clients that pinned
  the losing manifest need a new pin by hand.
- Encryption keys have no proof of possession. An operator that takes the derived encryption key of another slot prevents
  that slot's vacancy until it rotates again or is replaced.
- A new encoding or manifest version makes released SDKs reject the whole chain.
- The load generator and the black-box checker verify only under the first manifest.

## A client's rules

| Situation | Reaction |
| --- | --- |
| Connecting, and at most once a minute in use | Reads `GET /v1/cluster` from the configured nodes or, with fewer than three, also from a node of each operator. It keeps the longest chain, and waits for three answers, for about one hedge delay and within the caller's timeout. An answer has at most 4 MiB. |
| An answer names a later epoch | Reads that node's chain, and retries the call. |
| An answer names an earlier epoch | Counts it as that node's failure, because those keys may have leaked. |
| A chain lacks the pinned manifest | Ignores that node. If no node has it, connecting fails (Go: `ErrManifestMissing`). |
| Two chains differ after the pinned manifest | Connecting fails with `ErrManifestConflict` or `ManifestConflictError`: pin the hash that the operators confirm. A connected client keeps its chain. |
