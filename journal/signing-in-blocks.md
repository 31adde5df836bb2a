# Signing in blocks

## Problem

At 6de847a a Solana payment took 16 peer messages, 8 of them for signing, and a Base payment 33. Each had its own round, timer, table entries, seal, opening and record.
A profile at saturation gave the coordinator's and signers' bookkeeping 22 µs of 384 on Solana, and 56 of 796 on Base. [Prefetching](serial-step.md) had saved under 1 µs of that.
A lean prototype cost 350 µs with blocks of 4, and 175 µs with one block every 8 ms. So the unit of work had to change.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What is a block? | The payments of one chain that one entry evaluated, at most 64. One worker computes it, and a large entry uses several cores through several blocks. | One round for a whole entry needs a fork and a join at each signer. The arithmetic is no cheaper beyond 64, and a hedge would repeat more. |
| How does a seal list its members? | Differences of payment IDs, usually one byte of a member's 99 | A bitmap, as first designed. An entry's IDs are not consecutive: an approved or re-evaluated payment keeps its old one. A bitmap over the entry's positions would have to be stored in the state. |
| How does the ledger apply a block? | The decoder yields its members as today's seals and records. Old and new seals share one code path, and open alike. | A second transition, which would have to give the same verdicts for ever |
| How does an early round name its members? | Eight bytes of each agent's signature. All nodes search the same sequence in the same way, so a collision needs no special case. | Positions among the reserved payments. The leader must name each member's key batch before it knows the refusals. |
| What does a member do after an abstention? | It stays, and the block's next round holds only the unsealed members. A round thus has one log index. | Merging leftovers of several entries saves messages only during faults. |
| How are mask shares matched? | By payment ID, through a field of the ledger's payment | By the seal's index, which a restarted replica does not know |
| Where are the three shares added? | On the event loop, on plain limbs. All of `proposeSeals` takes about 1 µs, and checking the policy version is the largest part. | A worker would add two queue waits, about 4 ms each near saturation. |
| DKLs | One session for a block. A message has one body for each member, with its position. A member that a signer omits fails at once, and alone. Nonces and commitments are computed outside the engine's mutex. | Sessions for members under one reply: an abstention would hold the block until the sessions' timeout of 5 s. |

Masks stay independent: each is derived from its member's digest, nonce point and keys. For the first epoch's keys the input is unchanged, so stored seals open.
A failed check in one DKLs member withholds the whole session's shares, because it bans the signer.

## Measurements

Five nodes and the generator shared 16 cores of a Zen 5 virtual machine with IFMA, at a load average of 20 to 45. Runs took 9 to 11 s. CPU is µs for a payment, over five nodes.

**By itself, the change gains nothing at 32 shards.** Without a block interval, an entry holds only a few payments. These runs alternated, over HTTP/1.1:

| Workload | CPU before | CPU after | p99 before, ms | p99 after, ms |
| --- | --- | --- | --- | --- |
| `sustained`, 22,000/s | 477, 502 | 507, 512 | 114, 88 | 92, 73 |
| `base-sustained`, 9,000/s | 1,180, 1,272 | 1,264, 1,252 | 73, 55 | 50, 51 |

With the intake's interval, the stream and parallel preparation, single runs at saturation gave 252 µs at 45,400/s on Solana, and 520 µs at 23,200/s on Base. Their p99 was 400 to 630 ms.
6de847a took 896 µs at 11,900/s on Base, with a p99 of 72 ms. The interval was not measured without blocks, so the share of this change in that gain is unknown.

| Part, Solana | µs, from profiles | Floor with warm caches |
| --- | ---: | ---: |
| Shares and nonces | 40 | 33 |
| Agents' signatures at two signers, with their text | 10 | 8 |
| Masks | 9 | 7 |
| Verifying the opening | 4 | 3 |
| Rounds, replies and mask shares on the event loops | 7 | |

On Base, the DKLs sessions take about 135 µs. So this part of a payment is within about a third of its floor, and the rest needs faster kernels or another protocol.

For the tails, 6de847a and a build with blocks and the interval ran at the same time, once each. No run had a violation.

| Workload | p50, p99 and maximum at 6de847a, ms | With blocks |
| --- | --- | --- |
| `failover` | 21, 673, 1,294 | 27, 428, 722 |
| `hot-edits`, 20 s | 232, 333, 509 | 238, 333, 504 |
| `wide-area`, 20 s | 225, 317, 542 | 232, 342, 556 |

Alone and over the stream, `wide-area` had a p99 of 294 ms in 30 s: 567 and 441 ms in its first two seconds, and 232 to 284 ms in the others. The hot wallet, whose payments wait behind its edits, had 306 ms.

## What went wrong

- **A failover got slower.** At round trips of 200 ms, 3 of 200 simulated failovers exceeded 2 s, against none before. Followers send plain shares to a new leader unasked. Those that arrived just before its
  coordinator started were dropped and requested again. They are now kept. One of 600 seeds still takes 2.014 s, after a slow election and with no wasted round trip.
- **A signer looked up the seeds that a request named before the ledger had allowed the name.** A wallet's key batch as the seed batch then caused a panic. `sim.TestSignerUsesOnlyTheNamedKeysAndScheme` found it.
- **A probe of failing Base signers would have used a block's stock.** It now has one member. The hedge budget counts members too. At saturation, 4 to 7% of the payments are still hedged.

## Not built

| Option | Why |
| --- | --- |
| Sign first, then log request and seal as one command | In the prototype it saved no CPU (140 µs against 133), only a sync and half a round trip. A review found nine flaws, whose fixes rebuild the reservation in the leader's memory. In the worst, a leader could commit an old round later. |
| One mask, or one released seed, for a block | It would open the members that the seal left out. |
| Fewer Raft groups, with movable partitions | 3 to 10% on Solana and about 20% on Base, for a new handover protocol |
| Pippenger; per-core shards; profile-guided builds | At most 10 µs; no gain; no gain |
| Dropping the third sync | At most 3%, and it reopens a safety bug |
| The coordinator supplies R, and signers verify it in a batch | An estimated 5 µs, but the leader would compute R before it can send the request. |
| An AES kernel for the six seeds | An estimated 2.6 µs, for new assembly |
