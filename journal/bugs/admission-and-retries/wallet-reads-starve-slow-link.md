# Exports and the console's Wallets view failed on a slow link

**Found by** a model that tested the clients.

**How it showed.** With 40 wallets of 1,000 payees over 2 Mbit/s, `cuvane export` exited with 9, and the console reported an outage. `settlement` shares the export's code.

**Cause.** Each wallet's response includes its policy. An export made 32 reads at once, even of one wallet, and each was hedged. The console asked for 50 wallets within 4 s.

**Fix.** An export reads each wallet once. Its concurrency starts at one, is limited by the sizes of the last policies, and returns to one after a timeout. The case now takes 8 s. The console reads one wallet first, sizes further reads of large policies by time, and shows what has arrived.

**Cost.** Up to five more round trips for an export of small policies, and one for each two wallets of 1,000 payees. An outage during concurrent reads ends it after two timeouts. The Wallets view needs one more round trip. Large policies that follow small ones still cause a timeout: with 31 small wallets first, the export took 60 s, and the console's page had one wallet. The view of admin changes has a fixed page size.

**Tests.** `cli.TestExportLimitsConcurrentReadsOfLargeWallets`, `console.TestWalletPageShrinksOnASlowLink`.
