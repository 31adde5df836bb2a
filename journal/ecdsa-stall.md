# Base after an outage

## Problem

In run 9 of [the independent check](independent-check.md), Base signed nothing for 55 s after a 5 s partition had healed.

**Cause.** When one signer abstained, the coordinator started another round, and the other two signers kept their sessions for 5 s.
Six immediate retries of a backlog filled their tables of 4,096 sessions. A full table causes an abstention, so the state sustained
itself. `sim.TestBaseBacklogIsSignedAfterAbstentions` reproduces it with correct clocks: the wrong ones were only the trigger.

## Options

`workloads/base-partition.json` on one busy 32-core machine, four threads a node, three alternating runs each. The outage alone explains
about 3,400 shed calls.

| Version | Signed a second | Shed | Waits over 2 s |
| --- | --- | --- | --- |
| `bb26a54` | 197, 75, 295 | 14,970; 18,294; 11,712 | 257, 689, 122 |
| A window: a node runs rounds for 128 payments at a time | 260, 266, 261 | 12,832; 12,689; 12,861 | 129, 158, 183 |
| The coordinator cancels each round that it drops | 531, 520, 518 | 3,356; 4,057; 3,908 | 0, 0, 0 |
| **Both** | 526, 522, 522 | 3,601; 3,914; 3,710 | 0, 0, 0 |

**I expected the window to be half of the cure, and it is none of it:** it bounds live rounds, and the orphans belong to dropped ones.
It showed no gain or cost in a burst on three cores, in an overload or at a 70 ms round trip either, where runs varied widely. It stays for two reasons.
Admission bounds calls, but a payment outlives its call by 28 s, so nothing else keeps a signer's queue shorter than its timeout. And on separate
machines the longest waits after four outages were 2.0, 2.5, 2.3 and 1.8 s with 128, against 2.2, 5.0, 1.9 and 2.2 s with 384.

The last three rows also evict the oldest early commit instead of refusing the newest. An abstaining signer collects commits for sessions that
never start, and a full store blocked valid ones. A unit test shows that; its gain under load was not measured.

Cancellation needs a message, so the peer protocol is 7 and this upgrade pauses signing. An upgrade from `bb26a54` in the documented order, under
1,300 payments a second on both chains, paused it for 1.4 s and failed no payment. Without one, a window of *unanswered* requests would bound
the orphans too, but it would stay full for 5 s after each burst of abstentions. That was not built.

## The backlog still misses 2 s

[The final check](final-check.md) then found waits of up to 3.3 s with two operators down and the other three isolated for 5 s, at about 400 Base
and 3,500 Solana payments a second. Without the Solana load they were 1.2 s.

**My guess was Solana's priority for the CPU. It was wrong.** A log of the ECDSA messages and the sockets' counters showed:

- 192 of a signer's 576 sessions were hedges, with the same three signers as the rounds that they hedged.
- The machines were 85 to 95% busy for the first 1.2 s, and each sent at most 110 to 130 MB/s. With three signers a node sends 108 KB a
  signature, so the limit is about 1,000 a second, and the slowest link allowed 850. Half of that arrived while the Solana backlog cleared.

One run of 30 outages changed the variant at each, in rotation. The figures are the mean of five, and the range of the longest waits:

| Variant | Signatures in the first 1.6 s | Longest Base wait, s |
| --- | ---: | --- |
| None of the changes below | 450 | 2.1 (1.4 to 3.0) |
| All, and no hedge with the same signers | 606 | 2.0 (1.7 to 2.3) |
| That, without averaging ECDSA's quarter of the CPU over 8 s | 652 | 1.9 (1.5 to 2.2) |
| That, without filling pools at a reconnection and for a backlog | 684 | 1.8 (1.1 to 2.6) |
| That, without fewer relayed copies while many calls wait | 633 | 2.1 (1.8 to 2.5) |
| That, without lowering the admission limit from 384 to 256 | 609 | 2.2 (1.7 to 3.1) |

Only the hedge rule stands out from the noise, so only it was kept. The commit "Try averaging ECDSA's CPU share and filling its pools early" has two of
the others. Early filling moved a quarter more bytes than the backlog used, over the network that binds. Sixteen batches in flight instead of eight gained
nothing in four outages.

The limit of 256 is a real trade-off. On one machine at 3,000/s it lowered p99 from 970–1,230 to 720–800 ms. At a 70 ms round trip and 1,600/s it shed 2,581
and 1,869 calls instead of 1,757 and 1,083. It would also help this check only by shedding the generator, which does not retry. It stays 384.

I concluded that the backlog, 2,000 payments, exceeds what three machines can sign in 2 s. **That holds only if all clients retry.** The repeated check counted
about 600, and Base signing at a third to a half of its steady rate, so it does not show that there is no defect.

Fifteen more outages on `64ac9b5` counted one node's bytes in the first 1.6 s: 6 to 15 MB of consensus, 56 to 130 MB on the bulk connections, and **24 to 40 MB of
forwarded calls and replies,** with the most in the slowest recoveries. They also tested whether one BBR connection is the limit:

| Congestion control | Signatures in the first 1.6 s | Longest Base wait, s |
| --- | ---: | --- |
| BBR, the machines' default | 574 | 2.0 (1.5 to 2.3) |
| CUBIC on the bulk connections | 709 | 2.2 (1.6 to 2.9) |
| CUBIC on all | 691 | 2.2 (1.8 to 2.5) |

The waits did not fall. Not tried, in the order in which I would try them:

- Bounding the forwarded copies of a backlog. With three nodes, a hedging client has often reached the leader itself.
- Several bulk connections for each pair of nodes.
- Admitting a call that was shed before new ones. The longest waits that I read were calls that drew many 429s in a row.
- Keeping correlations across a reconnection would supply up to 512 at once, but I6 ties them to the connection.
- A VOLE with two-bit digits would halve the bytes, but it is outside the paper's proof.
