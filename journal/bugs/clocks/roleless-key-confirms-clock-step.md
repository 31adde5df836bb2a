# A key without a role confirmed a clock step

**Found by** a model that tested the fixes of elections and clocks. All connected clocks were a day ahead for 3 s, and an unknown
key sent a payment with that time. It got 403, and the shard was locked for a day.

**Cause.** The coordinator took the timestamp of any request as an independent clock, before roles were checked.

**Fix.** Only a platform key, or a key with a role in the request's business or wallet, confirms a step.

**Cost.** A role lookup for each request during a step.

**Test.** `sim.TestOnlyAKeyWithARoleConfirmsAClockStep`.
