# A recorder and checker that stay in the repository

The tools of the [independent](independent-check.md) and the [final check](final-check.md) were not kept, so nobody could repeat
those runs. A model that wrote none of the product wrote `internal/testing/blackbox` from the documentation. Its verdicts are model-labelled.

## Decisions

- **The record holds raw exchanges, and the checker runs afterwards.** Both earlier false alarms of a checker came from judging a call before
  reading later ones. The cost is 4.5 KB and 0.13 ms of checking for each payment, its final read and its event included.
- **Each recorder has its own businesses.** No promise spans businesses, so eight machines check their own records and nothing is merged.
  Only the comparison of nonces across recorders is lost.
- **The recorder makes one change to a policy at a time,** so a version has one content. Competing proposals are therefore not tested.
- **Schedules A to E and K are reconstructions.** They have the faults, durations and rates that the final check's table lists, but the
  times of the steps and most choices of nodes were lost. C is a new draw of 28 faults.
- **Excused time ends when three operators are first ready.** The final check's text also allows the reading that every unready moment
  of the next 10 s is excused. This one is stricter.

## First runs

All ran on one shared 32-core machine at a load average of 22 to 70, with 8 shards and two threads a node (four in the last row), on `87ca243` or a
commit shortly after it. They test the tool; their waits are not measurements of the product. P1 to P4 held in each.

| Faults | Calls | Longest wait (Solana; Base) | Violations |
| --- | ---: | --- | --- |
| Two killed, two paused, three paused, all five killed | 11,621 | 1.0; 1.3 s | `API.event_gap` |
| Midnight during a pause of two, with all clocks shifted in a temporary build | 7,935 | 1.6; 1.6 s | none |
| Rollbacks and wipes, with and without the anchor | 14,310 | 0.6; 0.7 s | none |
| Ten nodes with kills and pauses, first client | 7,890 | 1.6; 2.8 s | `P5.slow`: 12 on Base |
| The same, corrected client | 7,905 | 0.9; 0.8 s | none |
| Three killed for 33 s, first client | 18,707 | 33.5; 33.6 s | `P5.slow`: 9,976; 346 unanswered; one business unread |
| The same, corrected client | 18,942 | 1.5; 3.4 s | `P5.slow`: 1,357 on Base |
| None, 7,500 Solana payments a second for 8 s | 126,499 | 0.2 s; none sent | none |

**The default event feed skips sequence numbers.** A vote that does not complete its quorum is now an event, which the feed omits
unless it is asked for. `3908c69` has no gap for the same calls. The recorder reads with `include=pending_changes`, and the rule is unchanged.

**The first client collapsed under its own retries.** Attempts waited in the queue of Go's HTTP transport, used up their timeouts there,
and were still sent after their call had an answer. Every call also dialed the dead nodes: 632,000 attempts failed without a response.
Calls now wait for a slot of a node before an attempt starts, and skip a node for 50 ms after it refuses a connection. That left 9,000 such attempts.
The two changes were not measured apart, and the machine was less busy in the second run. The remaining miss is a backlog of Base calls that got 429.

**The first ten-node miss was not traced.** It ran beside that collapse, at a load average of about 70, and its recorder lagged by 1.5 s.

## The check on separate machines

A model that wrote none of the product ran all 13 schedules on `75d6351`, with new seeds and unchanged steps, rates and rules. The verdicts are model-labelled; this is not an audit.

**P1 to P4 and the API rules held in every run. P5 held in A, B, C, E, K, `midnight`, `ten-nodes` and `base-rate`, and in the second of two runs of D.**
Calls waited up to 15 to 34 s where the offered load and its retries exceeded what the nodes can sign: `solana-rate` at both rates, `retries` and `empty-stock`.
P5 also failed in both runs of `expiry` and the first of D, in which the recorder's own CPU was saturated.

### Promises checked

| Promise | What clients must have seen |
| --- | --- |
| P1 | Each signature verifies, names three operators, and covers what its agent sent and its policy allows. No forged payee is signed, and no signer has a matching deny rule. |
| P2 | No cap or rate limit is exceeded, also across edits and midnight. Each budget agrees with the record. |
| P3 | A request ID has one final answer, from any node and after all faults. Nothing is lost, and no bytes or nonce are signed twice. |
| P4 | No payment or read uses a version whose successor was acknowledged before the call. |
| P5 | Each call is answered in 2 s, outside the time without a quorum. Each refusal has a reason, and all nodes end ready. |
| API | Documented status codes, valid receipts, stable addresses, and events without a gap. No ban, and no alarm but `replica_rebuilt`. |

[The rules](blackbox-check.md#the-rules-and-the-traffic) give the details.

### Method

- Each node had an 8-core virtual machine, and each run a new cluster of 32 shards. Processor speeds differ between machines, and the host took up to 20% of some machines' CPU time.
- Each recorder had its own machine of 6 or 8 cores, unless the table says 3. On `af7b858` the background generators shared it; on `75d6351` they had another.
- A script on each machine applied the process, disk-image and clock steps, and saved the node's metrics each second. Partitions, packet loss, delay, disk limits and power loss
  were applied from outside the machines. Two clusters ran at once where the schedules needed only five nodes each.
- On `75d6351`, each step began within 1 s of its time. A partition or heal usually reached all machines in 0.4 s, and at worst in 1.6 s. A's snapshot paused its two nodes for 2.4 s.
  In `ten-nodes` on `af7b858`, the steps were up to 1.6 s late. The outage times given to the checker are the schedule's.
- The faults show in the metrics: unresponsive operators, a clock offset of −600 s, syncs of 0.4 to 1 s, and data directories set aside. Three such directories were the only errors in the logs of `75d6351`.
  `expiry` expired 35 and 26 payments. `midnight` signed 6,903 and 6,573 on its two days, and its deny rules refused 1,082.
- The nodes' limit on open files allowed 8,984 API connections, so the runs with eight recorders used HTTP/2 unless the table says otherwise.
- A power loss dropped unsynced writes but kept the boot ID, so **no run tested a real reboot.**

### Runs

Calls include the set-up and the final reads. The counts are the recorders' only; A, B and C also had about 578,000 background signatures each. With several recorders, the seeds count up from the one given.
The wait is the longest of any call but wallet creation, without excused time. Violations are `P5.slow` unless named.

| Commit | Schedule | Seed | Calls | Solana | Base | Longest wait, s | Violations |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- |
| `af7b858` | `ten-nodes` | 110100 | 71,211 | 12,944 | 6,061 | 1.0 | none; 41 in the background |
| `af7b858` | A | 110200 | 181,389 | 30,439 | 15,151 | 1.9 | none; 11,607 in the background |
| `af7b858` | D | 110300 | 119,850 | 20,689 | 10,065 | 1.4 | none |
| `af7b858` | E | 110400 | 70,692 | 12,672 | 5,919 | 0.7 | none |
| `af7b858` | `solana-rate`, HTTP/1.1 | 110500 | 6,683,662 | 3,097,210 | | 65.9 | 3,216,409; 116,855 unanswered; 6 `record.policy_unread` |
| `af7b858` | `solana-rate` at 36,000/s | 110600 | 4,050,101 | 1,952,531 | | 27.8 | 452,129 |
| `af7b858` | `retries` | 110700 | 2,726,052 | 1,180,008 | 117,837 | 40.3 | 926,246 |
| `75d6351` | A | 120100 | 179,844 | 29,899 | 15,042 | 0.9 | none |
| `75d6351` | B | 120400 | 181,968 | 29,809 | 15,202 | 1.3 | none |
| `75d6351` | C | 120700 | 181,582 | 30,521 | 15,189 | 0.9 | none |
| `75d6351` | D, 3-core recorder | 120200 | 120,462 | 21,215 | 10,231 | **3.0** | 161 |
| `75d6351` | D, 6-core recorder | 120200 | 120,511 | 21,173 | 10,217 | 1.5 | none |
| `75d6351` | E, 3-core recorder | 120300 | 71,750 | 12,585 | 5,852 | 1.4 | none |
| `75d6351` | K, 3-core recorder | 120500 | 61,385 | 11,108 | 5,250 | 1.6 | none |
| `75d6351` | `expiry`, 3-core recorder | 120600 | 60,854 | 10,036 | 4,658 | **5.8** | 17,273 |
| `75d6351` | `expiry`, 6-core recorder | 120600 | 61,072 | 10,428 | 4,812 | **2.3** | 18 |
| `75d6351` | `midnight`, 3-core recorder | 120800 | 54,348 | 8,955 | 4,521 | 1.7 | none |
| `75d6351` | `ten-nodes` | 120900 | 70,879 | 12,799 | 5,929 | 0.8 | none |
| `75d6351` | `base-rate` | 121000 | 358,330 | | 163,862 | 0.9 | none |
| `75d6351` | `empty-stock` | 121100 | 293,850 | | 134,125 | **15.5** | 40,654 |
| `75d6351` | `solana-rate` at 36,000/s | 121200 | 4,049,229 | 1,951,221 | | **17.1** | 357,386 |
| `75d6351` | `retries` | 121300 | 2,724,433 | 1,177,843 | 118,912 | **28.4** | 606,345 |
| `75d6351` | `solana-rate` | 121400 | 6,693,061 | 3,253,791 | | **34.0** | 1,773,717 |

The background generators found no violation on `75d6351`. They do not retry a 429, and E stops one of them before it reports.

Two earlier passes were partial, and their records are lost. On `c8ac4ba`, K, `midnight`, B, `expiry` and `solana-rate` at 30,000/s had no violation. `empty-stock` waited 15.6 s at about 410 signatures a second,
and `retries` 59 s with a full listener, or 14.6 s with 1,024 connections to a node. On `8ecc6cc`, A, B, C and `base-rate` had none, although the network steps of A and B were late, and `empty-stock` waited 16.2 s.

### Causes of the misses on `75d6351`

These come from the metrics of each second. No node was profiled.

**`empty-stock` offers more than three nodes without stock can sign.** The restart of all five caused no slow call. After one of only three restarted, they signed 500 to 820 a second of the 3,000 offered,
at 60 to 76% CPU, with 0.3 to 0.6 s in the `sign` stage. The restarted node's stock stayed at zero while it sent 80 to 135 MB/s, and the nodes answered up to 93,000 retries a second with 429.
The backlog cleared 5 s after the other two returned.

**36,000 Solana payments a second are too many for three nodes.** The kill, the pause and the partition of one node caused no slow call. After two lost power, the other three signed 20,000 to 26,000 a second at up to 91% CPU.
For 6 s after the two restarted, it was still 23,000 to 24,000, beside 44,000 to 62,000 429s a second. The backlog cleared 5 s after the traffic ended.

**60,000 a second leave no room for a backlog.** The nodes signed that rate for 20 s, through the kill and restart of one, with no slow call. The pause of the next one started a backlog, and they never regained the rate:
21,000 to 51,000 a second at about 90% CPU, beside up to 78,000 429s a second.

**In `retries`, the backlog sustains itself.** Before the outage, the nodes signed 33,000 a second at 76% CPU. After it they signed 29,000 to 35,000 at about 91%, which is no more than arrives,
and answered 103,000 to 132,000 calls a second with 429. The backlog of the 5 s outage therefore remained until the traffic ended, 25 s later. Clients obeyed `Retry-After`, which is 1 s.
So **a load that the cluster signs with room to spare does not recover from an outage** while all of it continues and retries.

On `af7b858` the same overloads were worse. `retries` signed 22,000 to 24,000 a second, and single nodes stalled for 1 to 3 s with up to 80,000 goroutines, so that peers saw them as unresponsive and took their shards.
No such stall appeared on `75d6351`, which has the changes of [the cost of overload](overload-cost.md). Each commit ran once, on other machines, so this is not a measurement of their gain.

**D and `expiry` were limited by the recorder.** In D's miss, after three nodes resumed, the 3-core recorder's machine was at 90 to 97% CPU until 4 s after the resume. The nodes were below 80%, and had cleared
the background's backlog in about 1 s. In `expiry` it was at 90 to 98% while the nodes, at about 50%, took 4 to 6 ms for each stage. Both runs were repeated once on 6 cores with the same seeds.

D then passed. In `expiry`, 18 of the calls that arrived in the outage's first half second took 2.0 to 2.3 s. Up to 0.5 s of that passed before `/readyz` failed, which is not excused. The rest was a backlog of 35 s,
which the recorder sent at 92% CPU while the nodes were at about 50%. The recorder is the likely cause, but no run with a larger one shows it, so the miss stands.

The background misses on `af7b858` began with the power loss of all nodes, when the shared client machine was at 92 to 96% CPU. They did not recur with separate machines, on the later commit.

### Defects of the tool

No rule and no code was changed.

- **A backlog is expensive for the recorder.** 700 calls a second need little CPU, but their retries in an outage saturate three cores, and six after 35 s. Its delay counts as the product's.
- **A saturated recorder can also excuse too much.** Its `/readyz` probes time out with its other calls. D's third outage was excused for 1.3 s after the resume on 3 cores, and for 0.4 s on 6.
- **A call that gets no answer can leave a business unread.** That is the probable cause of the six `record.policy_unread`: the examples are businesses that were created during the overload.
- **The script that applies the faults is not in the repository,** because it depends on the machines' provider. Whoever repeats the check must write one from the [table of actions](../docs/contributing/blackbox.md#schedules).

## The rules and the traffic

| Group | What the record must show |
| --- | --- |
| P1 | Each signature verifies for the wallet's address, names three distinct operators, and covers an intent and bytes that an agent sent, before their `valid_until`. Its policy versions allow it, and enough distinct approvers had approved and not retracted. No forged payee is signed, no signer has a deny rule that matches, and a key without a role gets 403. |
| P2 | No dollar cap and no rate limit is exceeded, also while a cap is edited. A payment is charged to a day on which it can have been sealed. Each budget has the right day, and lies between what was confirmed before the read and what was sent before it ended, so final budgets equal the record. |
| P3 | All final answers for a request ID are equal, late hedges and a last read included. No payment or approval is lost, and nothing final is later open. No two signatures share bytes or a nonce. Other content gets 409, and only other content does. |
| P4 | Each payment and read names versions that can have been in force during the call, or since the payment last waited for approval. A version has the content that was sent, and its admin quorum. No vote is lost, a replayed change has no effect, nothing is signed after its suspension or denial, and a budget's `business_frozen` is current. |
| P5 | Each call is answered in 2 s, or 12 s for wallet creation. Each refusal has a reason that applies; `expired` needs 28 s of outage, 15 s outside it, and a payment that never waited for approval. A 400 needs outdated bytes. No payment fails or stays `signing`, and all nodes end ready. |
| API | Only documented status codes, and `Retry-After` with 429 and 503. No plan gives cause for a 408, a 431 or `quota_exceeded`, nor for the field `may_have_other_signature`. The 409 of a replayed change has `executed`. Each refusal, read of a signed payment and admin acknowledgement has a valid receipt. An `approved` payment has `latest_timestamp`. An address never changes and has three operators' signatures. The events, pending changes included, have no gap, end at `last_sequence` and hold each final payment once. No ban, and no alarm but `replica_rebuilt`. |
| record | Every policy and payment was read after the traffic, each chain signed something, and a run that was to cross midnight did. |

A file in `plans/` is the traffic of one recorder: open-loop Poisson streams of the operations in `operations.go`, on wallets with a
Zipf distribution. A call starts at a random node, or with `route_to_leader` at its shard's leader. It moves to the next node when one
fails or is silent for 400 ms, and ends after 60 s. After a 429, or as many failures as there are nodes, it waits for `retry_delay_ms`,
or for `Retry-After` if that is 0.

| Plan | Traffic each second |
| --- | --- |
| `mixed` | About 700 calls: 220 new Solana and 105 new Base payments, retries, conflicts, reads, approvals, edits, freezes, suspensions, denials, and one new business whose payments race for the last cent |
| `deny` | The same with lower caps, and 30 payments to the payees that the plan's `deny.operators` must deny |
| `solana`, `base` | 7,500 Solana or 750 Base payments, and about 70 other calls |
| `retry` | 3,750 Solana and 375 Base payments, from clients that obey `Retry-After` |
