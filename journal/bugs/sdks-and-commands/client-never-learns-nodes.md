# A client never learned the nodes that its first node omitted

**Found by** a model that tested the clients.

**How it showed.** A client connected to a node that had just started. When that node stopped, every call timed out. `audit export` failed
with four healthy operators if an isolated node gave it the list.

**Cause.** A node lists only the peers that it has heard from. The SDKs read that list once, and an attestation asked only the nodes of one
list.

**Fix.** The SDKs read it in the background until it covers all operators, and again when a call finds it a minute old. An attestation asks
every node that the client knows or learns meanwhile. Asking only those known at its start still failed 9 of 150 exports.

**Cost.** One request a minute for each client that is in use or lacks an operator, and up to two a second at first in the latter case.

**Tests.** `client.TestLearnsNodesThatTheFirstAnswerOmits`, `client.TestAttestationAsksEveryKnownNode`, and TypeScript's
`transport.test.ts`.
`client.TestCallRefreshesAnOldListOfNodes` and TypeScript's `timing.test.ts` cover an old list.
