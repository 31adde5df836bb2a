# A mistyped address made another column the allowlist

**Found by** a model that tested the clients. With one digit missing under `Address`, the `Previous address` was paid.

**Cause.** The only column with a valid address was taken, whatever the headers said.

**Fix.** It is an error if another column of addresses has an unqualified header and the chosen one does not, or if it holds damaged
addresses and the chosen one is not the only `payee` or `address`.

**Cost.** Beside `Payee`, an address column with an unknown header must be renamed.

**Test.** `policyfile.TestParsePayeesSkipsNoRowSilently`.
