# A failover during a replica's move took over 2 s

**Found by** `sim.TestRandomFaults`, at a round trip of 70 ms.

| Seed | Wait | Cause | Fix |
| --- | --- | --- | --- |
| 401136 | 2.04 s | The outgoing voter won the election, and handed over to its own successor. That one could not sign yet, and handed over again. | The incoming voter is the last choice. |
| | | It named another successor in each tick, and two of them split the vote. | A transfer keeps its successor until it ends. |
| 730175 | 2.15 s | The new leader removed the outgoing voter before that one had answered it, and so never told it of the commit. The handover waited for an election timeout, and the seals for the successor's share. | The leader sends it the commit when it applies the removal. |

Both seeds pass with these changes alone. Seed 720042 of `TestRandomFaultsAfterUpgradeAndRecovery` no longer failed before them, and was not traced.

**Cost.** One message for each move. A transfer to a voter that does not take over lasts its 200 ms.

**Tests.** Those of `internal/core/replica/transfer_test.go`.
