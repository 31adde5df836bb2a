# A crash forgot entries whose shares had been released

**Found in** the project's own records, as a condition of the threat model. A replica stored its commit index up to 100 ms after it had
applied an entry and sent its mask share or receipt. After a crash in that time, a dishonest leader could replace the entry and
obtain the same for a fork, and so spend another cap while the honest operators could not reach each other.

**Fix.** The releaser writes the commit index at once, and holds each share and receipt until that is durable. Clearing runs meanwhile.

**Not changed.** Signed heads do not wait, because a slow disk would then count against the 400 ms in which operators must answer each
other. A lost or restored disk still forgets.

**Cost.** A third sync in the latency of each payment, and a second one in that of each refusal and admin change.
At 3,000 payments a second on one busy machine, the difference was below the noise; the highest rate was not measured again.
Two of 2,000 random simulations missed the 2 s afterwards, by up to 0.3 s, and none of 1,400 before. Both had a leader that lost 30% of
its packets at a round trip of 70 ms.

**Test.** `sim.TestCrashForgetsNoEntryOfAReleasedShareOrReceipt`.
