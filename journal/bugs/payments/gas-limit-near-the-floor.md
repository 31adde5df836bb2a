# A gas limit just above the floor was signed and could not settle

**Found by** a model that collected the known limits.

**How it showed.** The SDKs built a USDC transfer with a gas limit of 34,000, which the cluster signs and counts.

**Cause.** The cluster's floor holds for any token. By the costs of its storage accesses, USDC needs about 45,000, and 62,000 for a payee without a balance. Neither figure was measured on Base.

**Fix.** Both SDKs' builders and the viem account raise the limit to 65,000. Unused gas is free, so a valid estimate costs no more. From entry version 5, the cluster also refuses a caller's own bytes below about 42,000. That is the sum of the storage accesses of USDC and its proxy, so no estimate is lower.

**Rejected.** A floor of 65,000 in the cluster. It cannot see the payee's balance, so it would refuse every correct estimate, including those of the previous release's viem account, from the moment that the nodes are upgraded.

**Cost.** The raised limit counts toward `max_fee_wei` and the fee caps.

**Tests.** `client.TestBuilderRaisesAGasLimitThatUSDCExceeds`, `ledger.TestOwnBytesWithAGasLimitThatUSDCExceedsAreInvalid` and `unsettleable.test.ts`.

`client.TestOwnBytesWithTooLittleGasForANewPayeeAreInvalid` is an expected failure for what remains open.
