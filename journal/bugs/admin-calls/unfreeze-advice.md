# `unfreeze` got advice that it could not follow

**Found by** a model that read the code.

**How it showed.** After a repeated freeze from a clock that is ahead, the 409 said to sign "with a later time". The command line cannot set one.

**Cause.** The message addressed only programs that sign requests themselves.

**Fix.** It says how many seconds to wait. The SDKs deliberately do not sign again with a future timestamp: a dishonest node could ask for
such a vote, and use it to lift a later freeze.

**Cost.** None. Since [a later fix](delayed-unfreeze.md), only clients without `freeze_id` wait.

**Tests.** `ledger.TestUnfreezeWithoutAFreezeIDWaitsForTheClockSkew`.
