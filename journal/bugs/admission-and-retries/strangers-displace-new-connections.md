# Callers without a key displaced new clients' connections

**Found in** the project's own records. **It is partly fixed.**

**Cause.** A full port closed its oldest unauthenticated connection. Connections that send nothing cost their caller little and have no rate limit, so they pushed out a client before its first call.

**Fix.** Unless the oldest has had 3 s, the port closes the oldest of the largest group. A group is one host's connections with, or without, a handshake.
On a real node with room for 240, beside a flood of silent connections, 5 of 5 clients could call 0.5 s after their handshake. Before, none could.

A model that tested admission found a regression: in a flood from 250 addresses, the largest group was the clients behind one address, and all 200 lost their connections.
The oldest connection without a handshake now goes first while those are a quarter of the unauthenticated ones. All 200 paid, also with 1, 60 and 1,000 flooding addresses.

**What remains.** A client has shown no key before its first call. Handshakes from its own address, as behind a proxy, or from as many addresses as the port has room for,
can still displace it. Until its hello is read, so can silent connections from its own or from many addresses. Any host's handshakes delay it in the kernel's queue, which is first in, first out.

**Cost.** The listener keeps a heap of its groups.

**Tests.** Those of `node/connlimit/newclient_test.go`. Four of them show what remains, and are expected to fail.
