# A leader with stalled bulk connections is deposed late (open)

**Found by** a model that ran a scripted simulation with other seeds.

**How it shows.** The leader's bulk connections drop everything during a large edit. In 6 of 30 seeds, the followers depose it only after 3.4 s, and payments wait that long.

**Cause.** By reading: a follower's `CallTracker` follows one call at a time. If that payment is reserved already, no append is owed, and only the 3 s of `answerTimeout` apply. No fix was tried.

**Test.** `sim.TestLeaderWithStalledBulkConnectionsDelaysNoPaymentBeyondTheLimit` expects the failure.
