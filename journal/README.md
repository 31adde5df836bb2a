# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.

## The signing protocol

- [The seal](seal.md)
- [One log for budget and policy](one-log.md)
- [Sharding by business](sharding.md)
- [Idle shards](idle-shards.md)
- [Signature scheme](signature-scheme.md)
- [FROST with one binding factor](frost-variants.md)
- [Signing in blocks](signing-in-blocks.md)
- [Three round trips between distant operators](wide-area.md)
- [Early shares](early-shares.md)
- [Review of early shares](early-shares-review.md)
- [Direct rounds](direct-rounds.md)
- [Leading direct rounds](leading-direct-rounds.md)
- [Pins in the ledger](pins.md)
- [Votes on the replicas](votes.md)
- [Simulating direct rounds](simulating-direct-rounds.md)
- [Base's first exchange ahead of time](first-exchange-ahead.md)
- [A review of the cryptography of direct rounds and of the pool on disk](cryptographic-review.md)
- [A review of direct rounds under crashes and recoveries](crash-review.md)
- [A record of direct rounds under faults](direct-rounds-record.md)
- [A record of sleeping shards, short seals and late sums](record-of-sleep-and-short-seals.md)
- [Making a fork open nothing](fork-protection.md)
- [Receipts and signed objections](receipts.md)
- [False reports of a payment's outcome](false-reports.md)
- [Solana messages in the log](solana.md)
- [Replaceable bytes and outages no longer use up a request ID](replaceable-bytes.md)
- [Block times and offers that changed outside the project](changing-chains-and-sellers.md)
- [MCP hosts, proxies and saved files](hosts-proxies-and-files.md)
- [Signatures that cannot settle, and request IDs lost to bad bytes](unusable-signatures.md)

## Base

- [Threshold ECDSA](threshold-ecdsa.md)
- [ECDSA in the node](ecdsa-integration.md)
- [A cheap supply of ECDSA correlations](ecdsa-supply.md)
- [Are 512 OTs enough?](number-of-ots.md)
- [Sharing a node's cores between ECDSA and Solana](ecdsa-scheduling.md)
- [Base after an outage](ecdsa-stall.md)
- [Keeping Base signing while an operator is down and others restart](stock-through-restarts.md)
- [Four hours of the correlation pool on disk, and the fallback without it](pool-on-disk.md)
- [The digit VOLE and its security argument](digit-vole.md)
- [Review of the digit VOLE: the bounds, derived again](digit-vole-review-bounds.md)
- [Review of the digit VOLE: the composition](digit-vole-review-composition.md)
- [What limited OT without a pool](ot-fallback.md)

## Keys

- [Cluster creation](cluster-creation.md)
- [Key generation](key-generation.md)
- [The chain of manifests](manifest-chain.md)
- [Switching to the next key epoch](epoch-switch.md)
- [Resharing, seeds and retirement](resharing.md)
- [Key epochs under load](epochs-under-load.md)
- [Epochs that stall, and proofs that overstate](stalled-epochs.md)
- [Erasing old keys](erasure.md)

## The ledger and policies

- [Ledger layout](ledger-layout.md)
- [Prepare and Apply](prepare-and-apply.md)
- [Named rules, tagged fields and the ledger's packages](entry-version-4.md)
- [Bounded log entries](bounded-entries.md)
- [Pinning entry version 3](stored-logs.md)
- [The daily fee cap](fee-cap.md)
- [Unlisted payees and agent limits](scoped-caps.md)
- [Caps that wallets share](shared-caps.md)
- [Internal transfers](internal-transfers.md)
- [Top-ups and statements](treasury-and-statements.md)
- [Proof that admins hold their keys](admin-lockout.md)
- [Ordering people's decisions without clocks](compare-and-swap.md)
- [Who knows whether another copy took effect](copies-of-a-request.md)
- [Two equal calls in one millisecond](equal-calls.md)
- [Statements that the API could not support](false-statements.md)
- [Rejected requests and revoked agents](rejected-requests.md)
- [Retracting an approval, and reporting decisions](retraction.md)
- [Readers](readers.md)
- [Passkeys in the ledger](passkeys.md)
- [Withdrawals, closure and bulk rotation](withdrawals.md)
- [The withdrawal delay, and batches](withdrawal-delay.md)
- [Suspension and denied payees](platform-restrictions.md)
- [Usage counts](platform-usage.md)

## Storage

- [Storage](storage.md)
- [One submission and one flush for both copies of the log](log-writes.md)
- [Flushes of the shards' databases](state-flush-phase.md)
- [Hashed keys and event pages](hashed-keys.md)
- [The request index at ten billion keys](request-index.md)
- [Filters for ten billion payments](dense-filters.md)
- [History segments](history-segments.md)
- [Indexes and totals of payments](payment-index.md)
- [The S3 client](object-store.md)
- [Log archives in a bucket](archives-in-buckets.md)
- [Checkpoints, archives and offline recovery](checkpoints.md)
- [Checkpoint transfers](checkpoint-transfers.md)
- [Rebuilds of a large index](parallel-rebuilds.md)
- [A rebuild that outlasts the log](catching-up-from-archives.md)
- [The log's growth](log-growth.md)
- [Damage costs only what it touches](damage.md)
- [Damage in the log's tail, and four smaller gaps](damaged-tail.md)
- [Online backups](backups.md)

## Replication and recovery

- [Recovery and membership of a Raft replica](recovery.md)
- [Recovery beside payments](recovery-load.md)
- [A recovery names its source](recovery-source.md)
- [Which unrecorded seals a recovery opens](recovery-unrecorded-seals.md)
- [Verifying the payments of a copied state](verifying-a-copied-state.md)
- [Verification starts from a certified state](state-certificates.md)
- [A recovery names what it lost, instead of guessing a time range](reconciliation-list.md)
- [Closing the gaps of the reconciliation list](reconciliation-gaps.md)
- [Reconciliation sets offsets, which the command line computes](reconciliation-offsets.md)
- [An independent drill and review of recoveries](recovery-drill.md)
- [A removed replica copies the entries that it missed](backfill-of-a-removed-replica.md)
- [Upgrading a cluster of 3908c69 under load](upgrade.md)

## Placement, failover and overload

- [One planner for leaders and replicas](placement-planner.md)
- [Placing replicas on an operator's nodes](placement.md)
- [Keeping p99 when scaling out](scale-out.md)
- [Stalls during moves](stalls-during-moves.md)
- [Deposing a leader that does not serve](deposing-a-leader.md)
- [Routing around slow nodes](slow-nodes.md)
- [The longest waits beside slow operators](two-slow-operators.md)
- [One health for leading, signing, readiness and status](node-health.md)
- [Failures of a node that need no key](node-failures.md)
- [Readiness](readiness.md)
- [Four simulated runs that narrowly missed the 2 s limit](liveness-margins.md)
- [Overload control](overload.md)
- [What shed calls and full listeners cost](overload-cost.md)
- [Flow control in place of admission](flow-control.md)
- [Fair queuing in place of the overload controller](fair-queuing.md)
- [A window without an estimated base latency](window-without-an-estimator.md)
- [One admission queue for each chain](chain-isolation.md)

## Speed

- [Scheduling: how a node spends its cores](scheduling.md)
- [One queue of tasks instead of paced passes](task-queue.md)
- [The block interval follows utilization](block-interval.md)
- [The heap](heap.md)
- [Cache misses on the payment path](cache-misses.md)
- [What limits one business](serial-step.md)
- [Wallets that do not fit the cache](cold-wallets.md)
- [A million wallets, and long lists of payees](many-wallets.md)
- [Cryptography on a loaded node](cold-cryptography.md)
- [Curve arithmetic](curve-arithmetic.md)
- [Curve arithmetic without IFMA](avx2-arithmetic.md)
- [secp256k1 arithmetic](secp256k1-arithmetic.md)
- [The CPU time that only Base payments take](base-cpu.md)
- [The HTTP library and the cost of a request](http.md)
- [Many calls on one connection](multiplexing.md)
- [Peer transport](peer-transport.md)
- [Calls other than payments](other-calls.md)
- [Tuning after blocks](tuning-after-blocks.md)
- [Optimizations without a proven gain](prove-or-delete.md)

## Measurements

- [Baseline](baseline.md)
- [Where the time goes](where-the-time-goes.md)
- [The headline figures against 3908c69](final-measurements.md)
- [Blocks against the release](blocks-against-the-release.md)
- [Blocks on many machines](blocks-on-many-machines.md)
- [What the correctness fixes cost together](cost-of-the-fixes.md)
- [The limits of c8d825a9 on many machines](limits-on-many-machines.md)
- [Where the time goes after early shares](time-after-early-shares.md)
- [Direct rounds, the planner and admission on many machines](waits-on-many-machines.md)
- [Less CPU and fewer bytes, in small steps](cpu-in-small-steps.md)

## SDKs and tools

- [One retry state machine for all clients](client-flow-control.md)
- [The clients' CPU](client-cpu.md)
- [One connection for each agent](spare-connections.md)
- [The Python SDK](python-sdk.md)
- [TypeScript adapters: one purchase, one payment](typescript-adapters.md)
- [x402: complete what the stock client completes, and sign nothing that cannot be sent](x402-parity.md)
- [An x402 client in Go, and the tool `fetch_paid`](x402-in-go-and-fetch-paid.md)
- [An MPP retry repeats the challenge that was signed](mpp-charge-retry.md)
- [A payment goes only to the origin that asked for it](payments-and-redirects.md)
- [The relay: from a signature to a settled payment](relay.md)
- [Settlement, MCP and test networks](settlement.md)
- [Getting three operators to sign one history](audit.md)
- [Webhooks](webhooks.md)
- [Access to the console](console-access.md)
- [The hosted console](hosted-console.md)
- [Repeated freezes, withdrawals and charts in the console](console-finance.md)
- [Policy files and the CLI's edit cycle](policy-files.md)
- [A policy file declares its base](policy-base.md)
- [Payee and ID files](payee-files.md)
- [Payee files as accounting tools and wallets export them](payee-exports.md)
- [Headers of ID files, and remarks in payee files](ambiguous-files.md)
- [Renewals are verified against roots, not compared with the previous chain](certificate-verification.md)

## Testing

- [The whole-cluster simulation](simulation.md)
- [The promise checker](promise-checker.md)
- [The load generator](load-generator.md)
- [Admission that follows the queueing delay](admission.md)
- [Seven failures at peak, reproduced on one machine](failures-at-peak.md)
- [Showing that each guard has a test](guard-mutation.md)
- [A recorder and checker that stay in the repository](blackbox-check.md)
- [The black-box schedules on one machine](blackbox-on-one-machine.md)
- [The independent check](independent-check.md)
- [An independent check of chunked changes, resumed transfers and key epochs](check-of-chunks-and-epochs.md)
- [An independent check with power loss, upgrades and recoveries](check-with-power-loss.md)
- [The final independent check](final-check.md)
- [An independent check of early shares, log writes and the packed cache](check-of-early-shares.md)
- [Seeds from 4,000,000, and two unexplained failures](sweep-of-new-seeds.md)
- [Tests that failed only sometimes](flaky-tests.md)
- [Independent check of three changed fault tests](test-changes.md)
- [Promises that were weakened, and what became of each](restored-promises.md)
- [Restoring weakened tests](restored-strictness.md)

## Reviews

- [Review of the node's core](core-review.md)
- [Review of the cryptography](cryptography-review.md)
- [Review of the defenses against a dishonest operator](dishonest-operator-review.md)
- [Review of the ECDSA supply, the secp256k1 kernels and three earlier changes](supply-review.md)
- [Review of blocks and of the new arithmetic](blocks-review.md)
- [Review of the speed work](speed-review.md)
- [Review of defaults and of the code's design](design-review.md)
- [Second review of defaults, and of the manual](final-defaults-review.md)
- [Final design review](final-design-review.md)
- [Finding a payment in the source tree](source-tree.md)

## Bugs

Each bug has a file with its cause and its fix, in the directory of its mechanism. [Known issues](../docs/known-issues.md) lists the open ones.

- [admin-calls](bugs/admin-calls)
- [admission-and-retries](bugs/admission-and-retries)
- [audits](bugs/audits)
- [base-supply](bugs/base-supply)
- [certificates](bugs/certificates)
- [clocks](bugs/clocks)
- [console](bugs/console)
- [elections](bugs/elections)
- [forks](bugs/forks)
- [input-files](bugs/input-files)
- [key-epochs](bugs/key-epochs)
- [moves-and-rebuilds](bugs/moves-and-rebuilds)
- [node](bugs/node)
- [payments](bugs/payments)
- [purchases](bugs/purchases)
- [quarantined-copies](bugs/quarantined-copies)
- [reconciliation](bugs/reconciliation)
- [recovery](bugs/recovery)
- [relay](bugs/relay)
- [rollback-detection](bugs/rollback-detection)
- [sdks-and-commands](bugs/sdks-and-commands)
- [settlement-checks](bugs/settlement-checks)
- [storage](bugs/storage)
- [tests](bugs/tests)
- [webhooks-and-events](bugs/webhooks-and-events)
