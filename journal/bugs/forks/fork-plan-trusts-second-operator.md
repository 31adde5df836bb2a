# A fork recovery believed the second dishonest operator

**Found by** a model that reviewed the defenses against dishonest operators.

**How it showed.** Two operators sign on both sides of a fork. One is banned, and the other reports only the kept side. `recover approve` said that no
dropped side can have signed, froze nothing and listed no payment. The same happened without a ban.

**Cause.** The plan allowed for one dishonest operator in all, although the threat model has two.

**Fix.** It takes as many reports as possibly false as two exceeds the bans. Of the logs it keeps the one that needs the most false reports to lose a payment,
so a log that is safe against one dishonest operator still wins.

**Cost.** A fork that splits the honest operators two and two now always freezes the shard's businesses: the reports cannot tell it from one in which a kept operator also
signed on the dropped side.

**Tests.** `recovery.TestForkPlanAssumesTwoDishonestOperators`.
`e2e.TestRecoveryOfAForkThatSignedOnOneSide` now has one honest operator on the dropped side, so that it still covers a recovery without a freeze.
