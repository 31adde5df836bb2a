# A relay's restart forgot the rent of a payment in no block

**Found by** a model that tested the last fixes of the clients.

**How it showed.** A wallet had the rent of one token account. After a restart, $20 was signed and counted, and $10 was paid.

**Cause.** A delivery copied the rent from its preflight's hold, whose record it replaced. Its own record has no rent.

**Fix.** The relay reads the rent from the signed message, when it accepts a delivery and when it loads one. So the store's format is unchanged, and earlier records and deliveries without a preflight hold their rent too.

**Cost.** One more check of each Solana message.

**Tests.** `relay.TestConcurrentPaymentsShareTheRent` and `relay.TestPreflightsNeverPassForMoreThanTheWalletCanPay`.
