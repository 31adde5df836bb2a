# Answers above 16 MiB got 413 at four of five nodes

**Found by** a model that tested the ledger, and by one that stressed the API.

**How it showed.** A repeated creation of wallets whose policies had grown got 413 everywhere but at the leader, even if it had just created
a further wallet. So did one audit record of a large policy that five admins had sent in five spellings.

**Cause.** A reply had to fit in one message between peers, and the answer to a creation had no bound: it could reach 470 MB.

**Fix.** A larger reply travels in fragments of 1 MiB, which wait for room on the link. The answer to a creation omits `policy` and `budget`
once the policies before them have more than 60,000 items, and the leader does not load those policies. `wallet create` reads them one by
one.

**Cost.** A program that repeats such a creation must read the omitted policies itself. A node holds up to 128 MiB of fragments for each
peer.

**Tests.** `server.TestAnswerAboveTheMessageSizeIsForwarded` and `ledger.TestRepeatedCreationHasABoundedAnswer`.
