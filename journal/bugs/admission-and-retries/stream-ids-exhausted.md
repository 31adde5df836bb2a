# The TypeScript SDK kept a connection without stream IDs

**Found by** a model that tested the clients.

**How it showed.** After a script advanced each session's stream IDs to their end, every call failed. It otherwise takes 2^30 calls on one connection.

**Cause.** Node fails the stream and keeps the session open. Go's `ClientConn.Reserve` fails in that state, so the Go pool already dials again.

**Fix.** A connection takes no calls after stream ID 2^30, and closes once it is idle.

**Cost.** None.

**Tests.** "a connection is replaced before its stream IDs are exhausted" in `transport.test.ts`.
