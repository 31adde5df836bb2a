# The console reported an outage when large policies followed small ones

**Found by** a model that tested the clients, after an [earlier fix](wallet-reads-starve-slow-link.md).

**How it showed.** At 2 Mbit/s, with 15 small wallets before 16 of 10,000 payees, the Wallets view had five pages of one wallet, and then only 503.

**Cause.** After one small wallet the console asked for 49. The abandoned responses filled the link.

**Failed attempt.** Doubling the limit from one still gave five 503s in nine pages: only the node knows the size of the next policy.

**Fix.** A node ends a page of several wallets before it exceeds 100 payees for each item of `limit`, or 5,000 if that is more. The console continues after a short page while it has time.

**Cost.** Lists of large policies take more requests. A node of an earlier release has no such bound.

**Tests.** `ledger.TestWalletPageEndsBeforeALargePolicy`.
