# `deny-payees remove` reported an address that stayed denied

**Found by** a model that tested roles and the platform. The list had a Solana owner and its USDC account. Removing one printed "no longer
denied", and payments to it were still refused.

**Cause.** Either entry denies both addresses, and the command printed a fixed text.

**Fix.** Both SDKs, and so the command, read each shard's list first, and send it nothing if the counterpart would remain. Removing both unasked was rejected, because an extra
removal is the dangerous mistake.

**Cost.** Removing a Solana address downloads the list and derives an account for each entry. TypeScript derives them only if a removed address is off the curve, as every such account is.

**Test.** `cli.TestDenialCommandsStateTheirEffect`, `client.TestRemovalFailsIfItsCounterpartStaysDenied` and `denial-removal.test.ts`.
