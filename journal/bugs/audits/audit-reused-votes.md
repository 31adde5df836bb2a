# The verifier accepted votes and approvals that paid twice

**Found by** a model that tested the admin's command line.

**How it showed.** Three operators attested a history in which one set of votes for a withdrawal, or one approval, led to two signatures. It was valid.

**Cause.** The verifier had none of the ledger's replay checks. It also skipped `daily_cap` for a payment dated before the latest day.

**Fix.** A vote counts once and only within a change's lifetime, and event times never fall. A request ID that a person decided becomes final
once. Each day has its own total. The order of approvals and retractions is not checked: operators can omit a retraction, and earlier releases counted a replayed approval.

**Cost.** Memory for each vote, decided payment and wallet's day with payments.

**Test.** `audit.TestVerifyRejectsReusedVotesAndApprovals`.
