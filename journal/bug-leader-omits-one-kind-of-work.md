# A leader that omits only one kind of work stays (open)

**Found by** a model that read the limits of [deposing a leader](deposing-a-leader.md).

**How it shows.** A dishonest leader ignores only reads or large changes, opens no seals, or drops a resharing's dealings. It stays until the others block its peer port. Nothing is lost or signed wrongly.

| Considered | Result |
| --- | --- |
| Count an open seal as owed work | Tried earlier: one dishonest signer then deposed honest leaders (`sim.TestUnopenableSealDeposesNoLeader`). |
| Count reads, large changes or dealings | Not built. A read rightly waits for such a seal or for a store, a large change for a slow link, and a dealing for its dealer. Followers cannot tell those from omissions, and a leader can also answer 429. |
| A maximum term | Not built. Balancing returns a shard within seconds, so placement would have to rotate every shard for ever, and the dishonest operator would still lead a fifth of the time. |

**Test.** `sim.TestLeaderThatOmitsOneKindOfWorkIsReplaced` is an expected failure for reads and seals.
