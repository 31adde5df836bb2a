# One congested node holds every large edit (open)

**Found by** a model that tested the clients' fixes.

**How it shows.** With the leader receiving at 128 kbit/s and four fast nodes, an edit with 5,000 payees takes 14 s.

**Cause.** [The fix for slow links](hedges-starve-slow-link.md) suppresses an upload's hedges while the node answers small probes.

**Failed attempt.** Every upload was hedged once. A model that tested the tools found three worse bugs, so it was reverted:

- On a slow uplink, the two copies shared the node's 20 s. A valid edit that needed over 10 s alone never completed.
- With a congested node, the hedge was rejected while the first copy still ran, so every rejection was an unknown outcome.
- The second copy's "was rejected before" replaced the message that named the cause.

A sender cannot see an upload's progress behind the buffers, so it cannot tell its own slow link from a node's. A fix needs the node to
report the bytes that it has received.

**Prototype, in neither SDK.** An HTTP/2 ping follows the data of its connection, so it measures that progress. A script sent copies of a 230 KB
edit without their last byte to real nodes, the second after 1 s, and completed only the copy whose ping returned first. Slow links had 16 KiB/s.

| Second copy | One congested node | Slow uplink |
| --- | --- | --- |
| None | 14.2 s | |
| Whole | 1.1 s | Never completed |
| From 16 KiB, doubled while each ping takes under 0.4 s | 1.2 s | 15.2 s |

The last variant works, and its loser can have no effect. It needs a ping on an attempt's own connection in both SDKs' transports, and a new
state in their schedulers. It cannot help over HTTP/1.1, or behind a proxy that answers pings itself. The 0.4 s were not tried at a distance.

**Tests.** `retry.TestUploadLeavesACongestedNode` is expected to fail. `client.TestTransferIsHedgedOnlyWithoutProgress` and TypeScript's
`execution.test.ts` fail with the attempt.
