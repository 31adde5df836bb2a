# Callers without a key displaced new clients' connections

**Found in** the project's own records. **It is partly fixed.**

**Cause.** A full port closed its oldest unauthenticated connection. Connections that send nothing cost their caller little and have no rate limit, so they pushed out a client before its first call.

**Fix.** Unless the oldest has had 3 s, the port closes the oldest of the largest group. A group is one host's connections with, or without, a handshake.
On a real node with room for 240, beside a flood of silent connections, 5 of 5 clients could call 0.5 s after their handshake. Before, none could.

**What remains.** A client has shown no key before its first call. Handshakes from its own address, as behind a proxy, or connections from as many addresses as the port has room for,
can still displace it. Any host's handshakes delay it in the kernel's queue, which is first in, first out.

**Cost.** The listener keeps a heap of its groups.

**Tests.** Those of `node/connlimit/newclient_test.go`. Two of them show what remains, and are expected to fail.
