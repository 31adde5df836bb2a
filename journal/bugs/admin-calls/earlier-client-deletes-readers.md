# An earlier client deleted `readers`

**Found by** a model that read the manual's limits and the journal.

**How it showed.** A client that does not know `readers` drops the key when it reads the policy, and its next edit removed them all.

**Cause.** The schema check omitted that key on purpose, because losing it lifts no limit.

**Fix.** From entry version 5 such an edit needs `policy_schema=3`, like one that removes `people`.

**Cost.** A program without an SDK needs that query to remove the last reader.

**Test.** `ledger.TestEarlierClientCannotRemoveReaders`.
