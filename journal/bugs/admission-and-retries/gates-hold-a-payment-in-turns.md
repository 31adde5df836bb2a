# Two edit gates hold a payment in turns

**Found by** seed 900010 of `sim.TestRandomFaultsOnBase`, in which a payment waited 2.04 s without an outage.

**Cause.** A gate holds an edit until the running rounds in its scope are sealed, for up to 500 ms, and holds new payments behind it. When it opened, its payments went through admission again, and met the other gate: that of the business, or that of their wallet. With slow rounds and frequent edits of both, one gate was always closed. That payment waited at four in a row, for 1.6 s.

**Fix.** A payment that has waited at one gate passes all others. It counts among their running rounds, so an edit overtakes it only at that gate's deadline, and it is then evaluated again.

**Test.** `sim.TestPaymentWaitsAtOnlyOneEditGate`.
