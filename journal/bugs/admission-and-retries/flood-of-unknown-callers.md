# A flood of unknown callers shed first payments and freezes

**Found by** nobody on record: it was already among the known issues.

**How it showed.** A flood under ever new keys or IDs shared a proxy's connections with other clients. In the model of the intake, 8 of their 20 first payments got 429, as did 7 of 20 first freezes.
So did 14 of 20 freezes by admins whose latest call had been rejected.

**Cause.** A leader learned a key's role only from the answer to a call. Until then the call counted against its connection, and [the proxy hides the sender](roleless-calls-use-named-backlog.md).

**Fix.** If such a call would be shed, or 32 of its shard's already wait, a worker first looks up its role in the leader's replica. A key with a role then counts against its own business.

**Not used.** A lookup for every unknown caller beside any backlog took away the own share of first payments in an ordinary overload, and more of them were shed after a wait.
A lookup on arrival would read the disk on a connection's goroutine.

**Cost.** One lookup for each call of such a flood. At most 4,096 wait, and further calls count against their connection as before.

**Tests.** `intake.TestFloodOfUnknownCallersSparesFirstPayments`, `intake.TestFloodOfFreezesSparesTheFirstFreezeOfAnAdmin`, `intake.TestRoleLookupsAreBounded` and `ledger.TestPreparerFindsTheRoleOfACaller`.
