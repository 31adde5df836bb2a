# A leader with stalled bulk connections is deposed late

**Found by** a model that ran a scripted simulation with other seeds.

**How it shows.** The leader's bulk connections drop everything during a large edit. In 6 of 30 seeds, the followers depose it only after 3.4 s, and payments wait that long.

**Cause.** A follower's `CallTracker` followed one call at a time. If that payment was reserved already, no append was owed, and only the 3 s of `answerTimeout` applied.

**Fix.** While the tracked call is appended and unanswered, the tracker also follows one call that is not appended. That call is the next one to be tracked for an answer.

**Cost.** A follower checks and relays up to two slow calls at a time.

**Tests.** `sim.TestLeaderWithStalledBulkConnectionsDelaysNoPaymentBeyondTheLimit` and `watchdog.TestReservedPaymentHidesNoCallThatAwaitsItsAppend`.
