# Settlement failed for a transaction without a recipient

**Found by** the project's own script test, which hung. `pay --submit` waited without end for a Base authorization that another sender
had executed, and `settlement` exited with a decoding error.

**Cause.** The checker had begun to read a transaction's `to`, as an address that cannot be null. It is null for a contract's creation, and in the
development chain for a direct submission.

**Fix.** The field is optional, and such a transaction's input is read as one call.

**Cost.** None.

**Test.** `relay.txtar`.
