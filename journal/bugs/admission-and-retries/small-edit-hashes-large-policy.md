# A small edit hashed the whole stored policy

**Found by** a model that tested the core, by reading the code.

**How it showed.** A small edit with the current version made the shard encode and hash 300 KB for a policy of 9,000 payees, while admission charged it by its body. The delay to other businesses was not measured.

**Cause.** A repeated edit is recognized by comparing the hashes of both policies.

**Fix.** The lengths of their payee lists are compared first. Equal hashes imply equal lengths, so no verdict changes.

**Cost.** None.

**Test.** `ledger.TestSmallEditOfTheCurrentVersionEncodesNoLargePolicy`.
