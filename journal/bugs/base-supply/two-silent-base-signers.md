# Two silent signers delayed Base payments

**Found by** a model that tested [the avoidance of suspects](suspects-delay-payments.md), in the simulation. **Partly fixed.**

**How it showed.** With two followers that applied the log but got no signing requests, a payment took up to 13 s on a local network. With two
stuck logs at round trips of 150 ms, it took 2.1 s.

**Cause.** One silent signer holds up all three, so a timeout blamed all, and the sets were tried almost at random. A hedge could also choose a
voter whose log was known to be stuck.

**Fix.** The leader blames the signers whose message its own session lacks. [The earlier rule](base-blames-all-signers.md) remains for when it does
not sign, or its engine is busy. A hedge ranks a voter whose report of the entry is overdue like one that has failed once. The longest of 12 seeds took
0.3 s on a local network, and 1.95 s at 150 ms.

**Still open.** After a bad seal, a silent signer gets three rounds before a suspect replaces it. That takes up to 2.1 s at round trips of 70 ms, and
2.8 s at 150 ms. Fewer rounds [let the faulty signer fail payments](suspects-delay-payments.md) whenever honest ones slow down.

**Cost.** None in formats or messages.

**Tests.** `sim.TestBaseRoundsAvoidTwoSilentSigners`, `sim.TestBaseRoundsAvoidTwoDistantSignersWhoseLogIsStuck`.
`sim.TestECDSASuspectsReplaceTwoDistantSilentSignersInTime` is expected to fail.
