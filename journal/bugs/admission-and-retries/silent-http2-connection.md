# The relay and the notifier kept a dead HTTP/2 connection

**Found by** a model that tested the clients and connectors.

**How it showed.** After the packets of one connection were dropped, the relay sent nothing for 944 s, and a freeze's webhook took 320 s.

**Cause.** A call's timeout resets only its stream, so every retry used the same connection until the kernel ended it.

**Fix.** The clients of RPC servers, webhooks, relays and sellers share `httppool.NewTransport`, which pings a connection after 5 s of silence and closes it 5 s later.

**Cost.** A ping every 5 s on an idle connection.

**Tests.** `httppool.TestTransportReplacesASilentConnection`.
