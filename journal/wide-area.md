# Three round trips between distant operators

## Problem

`wide-area.json` puts 70 ms between all operators. Four round trips are 280 ms, and p99 was 365 to 382 ms against a goal of 350 and an aim of 250.

The slowest 1% of a baseline run (637 payments, classified from the history's timestamps):

| Class | Count | Median of the class |
| --- | --- | --- |
| Stamped by the leader over 30 ms after being sent, with no edit in flight | 256 | 375 ms |
| Sent while an edit of its wallet or business waited at the gate | 161 | 357 ms |
| Sent in the first two seconds, when the delay has just begun | 134 | 302 ms |
| Other | 86 | 300 ms |

The first class is 0.4% of all payments and one round trip slower than the rest. That fits the workload's concurrent duplicates (0.5%), which go to two random nodes and are usually forwarded. The history does not record routes, so stale leader hints and transfers could not be told apart from them. The second class is another 0.5%. Both add a fixed time to the common path, so that path is what to shorten.

## Changes

Both apply only where the minimum round trip to a quorum is 15 ms or more (`peers.View.SavesRoundTrip`), or on a busy node (`scheduling.md`). An idle LAN sends no more messages, and one more byte in each signing request.

1. **Broadcast acknowledgements** (`replica/peerack.go`). Followers apply the seal when the leader does, so mask shares leave half a trip sooner: 8 one-way delays become 7. It takes 16 more small messages for each append. The roofline promised three round trips from this alone, which was wrong: a signer that knows the commit still waits for the leader's request.
2. **Early rounds** (`coordinator/early.go`). The request leaves with the log entry: 7 become 6. A payment's ID is a serial number that is unknown before apply, so the request names the agent's signature and the entry's index. A refused payment wastes three nonces. ECDSA has no early rounds, since its sessions are costly.

One tree, built three ways and run alternately for 20 s on one shared 32-core machine with load averages of 20 to 55. No run had a violation.

| Build | p50, ms | p99, ms | Lowest 1%, ms |
| --- | --- | --- | --- |
| Neither | 301, 304, 301 | 365, 382, 380 | 288 to 292 |
| Change 1 | 258, 286, 269 | 327, 410, 343 | 253 to 265 |
| Changes 1 and 2 | 248, 253, 229 | 351, 349, 329 | 219 to 226 |

Each change gains one delay of 35 ms at the fast end, where the machine's load matters least. The full 60 s workload with both, once, starting at a load average of 13: **p50 222, p99 296 ms**. Three earlier runs are not in the table: the baseline had p50 331 and p99 491, change 1 had 273 and 357, and both had 281 and 807 with 375 shed, while the load average passed 70 and the generator itself lagged by 194 ms. CPU per payment varied more with the machine's load (1.8 to 3.1 ms) than with the build, so the cost of the messages is not measured.

The aim of 250 ms is missed. In the 60 s run, 61% of the slowest 1% came from the first two seconds, in which the round trip estimate is still rising. Later payments that were stamped at once had p99 248 ms. A forwarded call cannot take less than 280.

## Why inference is safe

A follower commits only what its leader could have committed from the same acknowledgements: an entry of the current term, on the disks of three voters that acknowledged it in that term. The recovery rules already allow for an acknowledgement that arrives after its sender was rolled back. A follower infers nothing before it has caught up, in a joint configuration, with fewer than five voters, or from an unapplied membership entry on. Mask shares still follow the apply (I3).

One property changed: a follower can apply an entry before its leader does. A read index therefore covers what any leader has applied, and no longer what any replica has. Only the leader answers clients' linearizable reads. The replica simulation checks the old bound on seeds without broadcast, and the new one on the others.

## Simulation

- Replica: 4,000 seeds of random faults and 500 with invalid messages pass, three in five with broadcast. The first attempt failed seed 3993 with an older livelock: two operators that moved their replicas at once passed leadership to each other forever. It reproduces without broadcast (`TestLeaderAndItsFirstSuccessorMoveTogether`), and the successor is now drawn at random.
- Cluster: seeds 1 to 1,500 checked 76,305 shares of early rounds and broke none of P1 to P4. Seeds 222 and 1278 miss P5's 2 s by under 0.2 s, both with a leader whose links turn slow; with both changes off, none of these seeds does. To tell a regression from chance, 500 seeds ran only that fault at 70 ms. P5 was missed in 39 with neither change, 51 with change 1, and 22 with both. So the two together do not make that fault worse, but it is common once it happens, and is still open. Base payments get change 1 only.
- Leaving out the leader's own broadcast, to spare its slow links, gave 29 of 500, and was dropped.
