# `export` printed a withheld address

**Found by** a model that tested the business tools' fixes.

**How it showed.** `wallet_address` had an address that only three operators had confirmed.

**Cause.** The export did not count the confirmations.

**Fix.** That cell is empty until a fourth operator confirms.

**Cost.** None.

**Tests.** `cli.TestAddressIsWithheldUntilFourOperatorsConfirmIt`.
