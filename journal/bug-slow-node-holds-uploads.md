# One congested node holds every large edit (open)

**Found by** a model that tested the clients' fixes.

**How it shows.** With the leader receiving at 128 kbit/s and four fast nodes, an edit with 5,000 payees takes 14 s.

**Cause.** [The fix for slow links](bug-hedges-starve-slow-link.md) suppresses an upload's hedges while the node answers small probes.

**Failed attempt.** Every upload was hedged once. A model that tested the tools found three worse bugs, so it was reverted:

- On a slow uplink, the two copies shared the node's 20 s. A valid edit that needed over 10 s alone never completed.
- With a congested node, the hedge was rejected while the first copy still ran, so every rejection was an unknown outcome.
- The second copy's "was rejected before" replaced the message that named the cause.

A sender cannot see an upload's progress behind the buffers, so it cannot tell its own slow link from a node's. A fix needs the node to
report the bytes that it has received.

**Not tried.** An HTTP/2 ping follows the data of its connection, so it could measure that progress. Two copies without their last byte could then
race briefly, and only the faster one be completed, so that the other can have no effect. Both SDKs' transports would need that.

**Tests.** `retry.TestUploadLeavesACongestedNode` is expected to fail. `client.TestTransferIsHedgedOnlyWithoutProgress` and TypeScript's
`execution.test.ts` fail with the attempt.
