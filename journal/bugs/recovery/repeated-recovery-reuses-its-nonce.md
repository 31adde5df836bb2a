# A repeated recovery's freeze had no effect if the source's clock had not advanced

**Found by** the check that [requires a recovery's freeze](recovery-source-omits-the-freeze.md), in five seeds of the simulation.

**How it showed.** The ledger ignored the second freeze of a source whose log had its first one after the commit index. In the simulation both had one time. On real machines it takes a clock that is set back.

**Cause.** The nonce was the time, raised only above the nonces of committed entries.

**Fix.** An approved freeze [takes effect with any nonce](../key-epochs/nonce-of-an-earlier-epoch.md).

**Cost.** None.

**Test.** Seeds 2, 8, 13, 16 and 38 of `sim.TestRandomRecoveries`.
