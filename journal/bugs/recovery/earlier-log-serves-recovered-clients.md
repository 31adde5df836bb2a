# Three machines from before a recovery signed the recovered log's request IDs

**Found by** a model that reviewed the known limits.

**How it showed.** Three machines that a recovery had taken as lost started with their earlier key directories, and heard no other node. An agent retried a request ID that the recovered log had signed, and got a second signature.

**Cause.** The machines see an outage of two operators, in which they must sign. Only the clients had seen the later log, and no call said so.

**Fix.** Each call of the SDKs names the latest recovery of its shard that the client knows, and the leader runs it only if its log has exactly that one. A later log answers with a receipt of its recovery time, which the
client verifies before it repeats the call. So a client learns a recovery before it gets any answer from that log, and one node cannot invent a time. The command line stores the times in its profile. A call without the header runs as before.

**Rejected design.** A signed query parameter would make each payment of a recovered shard non-canonical in the log, and would change the IDs of admins' changes. It would add only protection from a dishonest operator among the
three machines, who can fork the log with the other two in any case.

**What remains.** A client that has never had an answer from the recovered log, or has forgotten it, and reaches only the three machines. The client and the machines then exchange the same bytes as in an outage of two operators without a recovery,
in which the brief requires a signature. So no rule can refuse the first case and serve the second.

| Also considered | Why it fails |
| --- | --- |
| A lease that ends before a recovery may begin | Only the other two operators could renew it, so three would stop signing in any longer outage of those two. |
| A fourth operator or a `vouch` after a long stop | Machines that were only cut off never stop, and three that restart would wait although nothing was recovered. |
| New key shares in each recovery | The three machines still hold a threshold of the old shares, and a wallet's address fixes its key. |
| A witness outside the operators | Signing would depend on it. `history_url` already is one where it can be read. |

**Cost.** One more round trip for each client and recovered shard. Two fields in a forwarded call, and a flag and 8 bytes in a stream item of a recovered shard. A profile with `recovery_times` needs this release.

**Tests.** `e2e.TestMachinesFromBeforeARecoverySignNothingForItsClients`, `client.TestClientGetsNoAnswerFromALogBeforeAKnownRecovery`, `client.TestNodeCannotInventARecoveryTime` and `sdk/typescript/test/recovery.test.ts`.
`sim.TestMachinesFromBeforeARecoverySignNothing` shows what remains.
