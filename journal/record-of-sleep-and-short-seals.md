# A record of sleeping shards, short seals and late sums

**Question.** Do P1 to P5 hold on real processes after delta payments, short seals, hints, record previews, sleeping shards, the sums of late shares and the fallback to oblivious transfer?

**Method.** A model that wrote none of that code extended the harness of the [record of direct rounds](direct-rounds-record.md), which imports no package of the product. It records every attempt of every call, and checks the record against a model of the manual.

| Promise | The checker requires |
| --- | --- |
| P1 | Each signature verifies, for bytes that an agent sent, and the named policy versions allow it. |
| P2 | No cap of a wallet, agent, payee, group or business is exceeded, and each budget fits the payments. |
| P3 | All answers for a request ID agree, also for retries with other bytes. No nonce or transaction is signed twice, and no answered payment is lost. |
| P4 | Nothing is sealed under a version that was replaced, or after a freeze, a suspension or a denial. |
| P5 | Each refusal has its cause, nothing fails, and calls end within 2 s while three operators are up and connected. |
| The manual | Events have no gap, lists miss nothing, receipts and address proofs verify, and approvals and withdrawals follow their rules. No node exits, bans a peer or raises an alarm other than for a rebuild. |

The additions are bursts of one-cent payments that race for a group's cap, and traffic that runs for 1.5 s in every 8 s. A build overlay logs sleep, late sums, previews and each Void by three. Five nodes and the clients shared the cores, with data in memory. Power losses dropped the unsynced writes of a FUSE file system.

## Runs on reserved cores

| Run, on six cores unless stated | Round trip, ms | Calls a second | Longest wait, s |
| --- | ---: | ---: | --- |
| Random kills, pauses, partitions and wipes | 30 | 1,100 | 1.12 |
| Kills, pauses, partitions and power losses of sleeping and waking shards | 30 | 500 in bursts | 1.13, **1.66** |
| Power losses of one and two nodes | 30 | 1,100 | 1.33, **1.25** |
| The same on 12 cores, with previews always on | 30 | 1,100 | 1.41 |
| Two nodes down, and a third restarts while Base's pool runs out | 30 | 600 | 1.61, **1.65** |
| Kills, pauses and a partition of one and two nodes | 2 | 3,400 | 14.4, 1.56, 1.35, **1.37** |
| The same on 12 cores | 2 | 3,400 | 1.11 |
| The same with the sixth release | 2 | 3,400 | 1.19, 1.21, 4.04 |
| 38 random faults in 65 s, with packet loss | 30 | 1,100 | 4.04 |

Bold figures are from the final code. The wait of 14.4 s had saturated cores while the machine's load average was above 100. Later runs alternated with the sixth release, without group traffic, and showed no such difference. The last row had 21 late calls, each during faults in a row, which the [known issues](../docs/known-issues.md) list.

Eight more runs shared saturated cores, and were not judged for the 2 s. Four of them waited up to 2.4, 4.1, 24 and 42 s.

The 22 runs of the new code had 215 faults, 1,348,800 calls, 850,935 Solana and 157,116 Base signatures. A group reached its cap exactly 1,054 times, and replicas computed late sums 1,343 times. No run broke P1 to P4, or failed a payment.

**Pinned payments.** The checker first reported payments whose `decided_at` followed their `valid_until`, a denial, or a rise of their cap. The promises count a pin as the seal. So the checker now uses `created_at` for a payment whose Void by three a node has logged, and for no other. That explained every report in the runs with that log. Two earlier runs lacked it, so their 19 reports about `valid_until` could not be matched to a Void.

**Corruptions.** The checker reports all 31 corruptions of a record. Two were missed once each, because they changed only one of two copies of a call or an answer.

## Review

| Change | Finding |
| --- | --- |
| A seal has 8 bytes of its digest | The ledger replaces the prefix by its own digest before any use, so masks, failures, states, recoveries and replays see whole digests. A dishonest leader could always name the current digest beside another sum. An agent that finds two transactions with one prefix, and predicts both evaluations' indexes and times, can have an honest leader's stale seal accepted after a stall. Only its own payment then fails. No signer is banned, because the leader forgets the round when the payment waits for fresh bytes. |
| Hints | Both backends test the curve's equation, reduce x and take its sign from the encoding. A wrong hint falls back to the square root. |
| Late sums | They are absent from `MayHaveVoted`, the stored votes and the fast shares. They only lead to a `SealRound`, which any leader could append without evidence, and which has no effect after a Void. So no bound of the threat model changes. |
| The model of direct rounds | It needs no new step. Its honest leader may seal the valid sum whenever the shares exist. A wrong late sum needs a dishonest signer, and those scenarios let the leader seal any sum. |
| Sleep | No read rests on a lease, and slower ticks only lengthen the waits of a fork check. A late operator is queried every 2.5 s instead of every 100 ms, which would matter if a query were lost. But a new connection and a restarted replica both wake the shard and exchange heads. |
| Delta payments and record previews | Each pending entry owns its encoder. A preview caches only a whole signature that the replica has verified for that evaluation, so no verdict depends on it. |

## Tests that changed

| Test | Finding |
| --- | --- |
| Two rebuilds of a damaged replica, which now hears the followers first | They lost the case in which all links return at once. In 1 of 6 seeds with ordinary rounds, the replica is then repaired without a quarantine. `sim.TestDamagedReplicaThatRegainsAllLinksAtOnceIsRepaired` restores that case, and also signs with the replica as one of three. |
| Five rebuilds with a slow store | As strict for segments. Indexes may follow later, and must all return. |
| Prepared commands, and the fuzzer of entries | They compare decoded payments, because a delta payment has several encodings. |
| A restarted replica's replay | It has twice the payments, because each is shorter. |

**Not covered:** dishonest operators, wrong clocks, midnight, recoveries, the digit VOLE and the SDKs. The runs were too short for segments, indexes and certificates.
