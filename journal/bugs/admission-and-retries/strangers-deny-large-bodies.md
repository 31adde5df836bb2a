# Callers without a key could deny large bodies

**Found in** the project's own records. Incomplete bodies from three addresses filled the memory for unauthenticated connections. An
admin's large policy then got 429 on a new connection.

**Cause.** The signature covers the body, so a node could not tell the two apart before it had read it.

**Fix.** The SDKs send the body's hash in a header. If the memory is full, the node checks the signature and the role with that hash, and
moves the connection to the budget of authenticated ones.

**Cost.** One optional header. It needs a node with a replica of the shard, such as the leader. Strangers can still displace idle
connections and delay new handshakes, because a client has shown no key by then.

**Tests.** `server.TestUnsignedBodiesAreBoundedAndSpareAuthenticatedConnections`, `client.TestLargeCallAnnouncesTheSignedHashOfItsBody`.
