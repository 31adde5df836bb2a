# One congested node held every call with a large response

**Found by** a model that tested the clients' fixes.

**How it showed.** With the leader sending at 512 kbit/s and four fast nodes, `cuvane pay` took 7 s and `cuvane events` 24 s.

**Cause.** [The fix for slow links](hedges-starve-slow-link.md) suppressed all hedges while a response arrived. One rate cannot show
whose link is slow.

**Fix.** A download is hedged until three nodes have begun the response. Every 800 ms the one with the largest projected size continues. The
others end, and their connections close unless other calls use them, because a reset stream still delivers its buffered data.

**Cost.** On a slow link, a large call takes about 1 s more than one copy would: 1,100 payments list in 35 s instead of 21 s at 400 kbit/s.
An upload to a congested node is still not hedged while
that node answers probes.

**Tests.** `client.TestOnlyFastestDownloadContinues`, `client.TestTransferIsHedgedOnlyWithoutProgress`, and TypeScript's
`execution.test.ts`.
