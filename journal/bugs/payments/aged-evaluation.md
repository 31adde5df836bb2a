# A fast clock delayed the payments that were open in a short outage

A model that checked recorded fault runs found it.

**How it showed.** Three operators are up, one of them 292 s fast, and a follower pauses for 10 s. About half of the open payments were signed only after their timeout of 30 s.

**Cause.** A signer compared the evaluation's time with its own clock, so the evaluation's age added to the clock's error.

**Fix.** Its clock must be within 5 minutes of any moment of the payment's 30 s of signing.

**Cost.** The oldest evaluation that a dishonest leader can have signed is 5.5 minutes old by a signer's clock, not 5. The bound for a future one, and the check of an agent's expiry, are unchanged.

**Test.** `sim.TestSignerWithAFastClockSignsAnAgedEvaluation`.
