# A passkey added an agent

**Found by** a model that tested access rules.

**How it showed.** An edit by a passkey listed a new key with the expiry 1970-01-01T00:00:00Z.

**Cause.** The check compared expiries, and that of an absent key is zero too.

**Fix.** From entry version 5 each key must be listed already. `audit verify` keeps the earlier check, because an event has no entry version.

**Cost.** None.

**Test.** `ledger.TestPasskeyAddsNoExpiredAgent`.
