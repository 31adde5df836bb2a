# Concurrent payments to new payees counted on the same rent

**Found by** a model that tested the clients and connectors.

**How it showed.** A wallet with the rent of one account had five payments signed, and four expired.

**Cause.** A hold had the amount and the fee, and no rent.

**Fix.** It has the rent too, until the payment is in a block.

**Cost.** Concurrent payments to one new payee wait for the first if the wallet has only one rent.

**Tests.** `relay.TestConcurrentPaymentsShareTheRent`.
