# A leader that omits only one kind of work stays (open)

**Found by** a model that read the limits of [deposing a leader](../../deposing-a-leader.md).

**How it shows.** A dishonest leader ignores only reads or large changes, opens no seals, or drops a resharing's dealings. It stays until the others block its peer port. Nothing is lost or signed wrongly.

| Considered | Result |
| --- | --- |
| Count an open seal as owed work | Tried earlier: one dishonest signer then deposed honest leaders (`sim.TestUnopenableSealDeposesNoLeader`). |
| Count a read as owed work while no seal is open | Built in the simulation, and dropped. It replaced the leader of the test. But one read that waited for a store deposed two honest leaders in 19 s, and a leader that left one seal open still ignored all reads. |
| Count large changes or dealings | Not built. A large change rightly waits for a slow link, and a dealing for its dealer. A leader can also name itself as a dealer and never deal, which its followers cannot tell from an honest leader's choice of a faulty dealer. |
| A maximum term | Not built. Balancing returns a shard within seconds, so placement would have to rotate every shard for ever, and the dishonest operator would still lead a fifth of the time. |

No timeout closes the case of reads or changes: a leader can answer them with 429, as an honest one must in an overload.

**Test.** `sim.TestLeaderThatOmitsOneKindOfWorkIsReplaced` is an expected failure for reads and seals.
