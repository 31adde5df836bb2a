# A restore over a slow link never finished

**Found by** a model that tested storage.

**How it showed.** At 20 Mbit/s a node received 144 MB for a state of 35 MB, and installed nothing.

**Cause.** A fetcher asked for its chunk again each second, so copies filled the link. After four attempts it discarded everything.

**Fix.** The timeout follows the duration of recent chunks and doubles with each repetition. A fetcher keeps the checkpoint alive at two signers, and continues at its offset from the other if one is slow, down or restarted. It uses two and not all, so that some attempts avoid a signer that sends false chunks. A transfer survives a minute without a link, but not a restart of the fetching node or of both sources.

**Cost.** At 10 Mbit/s, 34 MB in eight shards took 58 s and 69 MB, because each fetch draws a few copies while its timeout grows. A source keeps its snapshot a minute longer. Two flags in peer protocol 9.

**Test.** `checkpoint.TestSlowLinkCarriesFewDuplicates`, `checkpoint.TestDownloadResumesAtItsOffsetOrFailsSoon`, `checkpoint.TestSlowSourceIsReplaced`.
