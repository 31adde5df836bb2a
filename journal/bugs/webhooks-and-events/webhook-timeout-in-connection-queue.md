# Webhooks spent their timeout waiting for a connection

**Found by** a model that tested the fixes of the clients and connectors.

**How it showed.** With one connection for an endpoint and a receiver that took 2 s, the notifier canceled 132 of 182 requests just after it sent them.

**Cause.** The 15 s started before the transport had a free connection.

**Fix.** An attempt acquires one of the endpoint's connections before its timeout starts.

**Cost.** None. An endpoint still borrows no connection from idle ones, so its rate is its connections divided by its response time.

**Test.** `notify.TestWaitForAConnectionUsesNoneOfTheTimeout`.
