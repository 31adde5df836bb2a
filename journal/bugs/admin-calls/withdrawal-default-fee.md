# Votes for a withdrawal did not add up

**Found by** a model that tested the ledger.

**How it showed.** One admin omitted `max_fee` and the other wrote its default. Both got 202, for two pending changes.

**Cause.** A withdrawal's change ID, and its comparison with an authorized one, used the value as it was sent.

**Fix.** From entry version 3, a vote joins a pending withdrawal in either spelling, and either repeats an authorized one. IDs stay as they
were, because stored changes and earlier command lines depend on them. `audit verify` accepts both spellings.

**Cost.** The stored withdrawal has the first voter's spelling.

**Tests.** `ledger.TestExplicitDefaultFeeIsTheSameWithdrawal` and `audit.TestVerifyAcceptsVotesWithAndWithoutTheDefaultFee`.
