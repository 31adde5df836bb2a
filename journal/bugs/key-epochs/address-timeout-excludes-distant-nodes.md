# The TypeScript SDK gave a node's address 250 ms to connect

**Found by** a model that tested the clients.

**How it showed.** By reading. Node's documentation of `autoSelectFamily` confirms it. It was not reproduced, because the test machine's kernel lacks netem.

**Cause.** Node abandons each address of a name but the last after 250 ms. A distant node is then unreachable if its last address is.

**Fix.** Each address has 750 ms, or the process's default if that is longer.

**Cost.** An address that drops packets delays a connection by 750 ms, and three of them exceed its 2 s limit. Round trips above 750 ms need `--network-family-autoselection-attempt-timeout`.

**Tests.** `connections.test.ts` checks the option of both kinds of socket.
