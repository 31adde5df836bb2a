# The final independent check

A model that wrote none of the product repeated [the independent check](independent-check.md) with a new recorder and checker.
They share no code with `internal/history` or `internal/bench`, and are not in the repository. They use the Go SDK only to build
Solana transactions. All verdicts are model-labelled; this is not an audit.

**Result.** P1 to P4 held in all seven runs. `0f658f2` fixes the stall of Base. **On `f807f4e`, Base misses P5 by up to 1.3 s
after a 5 s outage that leaves exactly three signers and a backlog of Solana payments.**

## Promises and checks

| Promise | What the record must show |
| --- | --- |
| P1 | Each signature verifies (standard library for Solana, go-ethereum for both Base formats), names three distinct signers, and covers bytes and an intent that its agent sent. Its policy versions allow it, and enough distinct approvers approved. No forged payee is signed. |
| P2 | No daily, business, payee, monthly or rolling cap and no rate limit is exceeded. Each budget read has the right day, and lies between what was confirmed before it and what was sent before it ended. Final budgets equal the record. |
| P3 | All final answers for a request ID are equal, late hedges and a last read of every payment included. No payment or approval is lost, and nothing final is later open. No two signatures share bytes or a nonce. Other content gets 409, and only other content does. |
| P4 | Each evaluation and policy read names a version that can have been in force during the call, or since the payment last waited for approval. Its content is what was sent. A replayed edit or freeze has no effect. |
| P5 | Each call is answered in 2 s, or 12 s for wallet creation, retries of 429 and 503 included. Every refusal and 403 has a reason that applies. All five nodes end ready. |
| API | No other status code. An address never changes and has three operators' signatures. A change has its admin quorum. Events have no gap and hold each final payment once. No ban, and no alarm but `replica_rebuilt`. |

Time is excused only while fewer than three nodes are ready, and only if the schedule removed the quorum.
The checker reads the whole record before it judges a call. No rule was changed after the first run.
Eighteen corruptions of run 5's record were each detected by the expected rule, among them one bit of a signature, a micro-dollar
over a cap, a lost payment, a replaced policy version and an answer after 2.001 s.

Not checked: dishonest operators, midnight, several nodes per operator, a real reboot, full disks, outages long enough to expire a
payment, recovery after three lost voters, and rates above 4,000/s. A client cannot see a signature that nobody received, or who really signed.

## Method

Five 8-core virtual machines ran one node each, with 32 shards, built from `git archive`. Three more ran the clients.

- The recorder made about 700 calls a second to random nodes, hedged after 400 ms and retried for up to 60 s. Of those, 220 were new
  Solana payments and 105 new Base payments, on skewed wallets. The rest were retries, conflicts, reads, approvals, edits, freezes,
  and each second a new business whose payments raced for the last cent.
- `cuvane-bench` ran `peak.json` at 3,000/s and `base.json` at 250/s, plus their hot wallets, as load and as a second opinion.
  It does not retry a 429, so it sees fewer long waits.

| Schedule | Faults |
| --- | --- |
| K, 60 s | Two clocks at +1 day. After 3 s, those nodes and a third are partitioned from the others for 5 s. The clocks are corrected 15 s later. |
| A, 180 s | Power loss of one, two and all five; two killed; two paused; two-way, one-way and partial partitions; a disk at 10 IOPS; a clock at −10 min; a rollback without and with the anchor; a wipe; K. |
| B, 180 s | Two wiped, one of which then loses power; two rolled back; moving and three-way partitions; two slow disks; 15% loss beside 400 ms delay; a silent power loss beside a pause; a lost disk and anchor; two down for 14 s; K. |
| C, 180 s | 28 random faults on one or two nodes, one every 6 s. Four were wipes. |
| D, 120 s | K with clocks at −10 min; two killed while the other three are isolated for 5 s; one killed beside a partial partition; three paused for 5 s; a partial one-way partition. |
| E, 70 s | Two killed, and the other three isolated for 5 s, four times. The Solana generator is stopped after the second. |

## Runs

| Run | Commit | Schedule, seed | Recorder's payments (signed Solana; Base) | Generators' signed (Solana; Base) | Longest payment wait outside outages (Solana; Base) | Recorder's violations | Generators' |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `bb26a54` | K, 91001 | 20,461 (10,655; 5,365) | 167,846; 12,739 | 1.8; 13.2 s | P5: 1,944 on Base | P5: 5 on Base |
| 2 | `0f658f2` | K, 91001 | 20,461 (10,687; 5,332) | 167,816; 15,832 | 1.2; 1.4 s | none | none |
| 3 | `0f658f2` | A, 91102 | 61,281 (25,472; 13,704) | 507,987; 49,206 | 1.0; 1.1 s | none | none |
| 4 | `437b80a` | B, 91203 | 61,382 (25,828; 14,017) | 516,434; 49,712 | 1.1; 1.5 s | none | none |
| 5 | `f807f4e` | C, 91304 | 61,341 (26,333; 13,826) | 528,176; 51,562 | 0.9; 1.0 s | none | none |
| 6 | `f807f4e` | D, 91405 | 41,118 (18,105; 10,001) | 338,084; 30,057 | 1.8; 3.3 s | P5: 718 on Base | P5: 1 on Base |
| 7 | `f807f4e` | E, 91506 | 23,949 (11,246; 5,920) | stopped; 15,341 | 1.1; 2.5 s | P5: 214 on Base | none on Base |

## Findings

**The stall of Base is fixed (runs 1 to 4).** Before the fix, Base signed nothing for 7 s after the heal, and cleared its backlog after 13 s.
That is shorter than the 55 s of the earlier check, whose run also had a power loss and a wipe. After the fix, the same seed cleared it within 2 s,
and K also passed inside A and B.

**A Solana backlog delays Base after an outage (runs 6 and 7).** With two operators down, the recorder got 1, 3, 53 and 582 Base signatures in the four
seconds after the heal, and 92, 429, 298 and 191 on Solana. No signer abstained and no payment expired. K with slow clocks also missed, by up to 0.3 s.
My first guess was the empty ECDSA pools after a reconnection. Run 7 shows that they are not enough: Base waited up to 2.3 and 2.5 s with the Solana
generator, and 1.2 s twice without it. The machines were 60 to 94% busy in the 2 s after its second heal. Solana's priority for the CPU would explain it, but that was not tested.

**A node without a quorum can answer 429.** During K's partition nothing was signed, and nodes answered both 503 and 429 `overloaded`.
`docs/promises.md` at `f807f4e` names only 503. Clients retry both.

**`/readyz` fails on most nodes for 0.5 to 0.8 s in a partial partition** (runs 3, 5 and 6), while payments are signed. That time was not excused.

**After three nodes were paused for 5 s, three were ready 1.7 s after they resumed** (run 6). That time was excused; with it, the longest wait was 2.8 s.

The only errors in the logs followed rollbacks: three data directories were set aside, and six replicas were rebuilt.
