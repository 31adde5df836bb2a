# A cluster outage livelocked the relay

**Found by** a model that tested the fixes of the clients and connectors.

**How it showed.** At 200 `Send` calls a second, three nodes paused for 30 s. From then on the relay used its whole core and sent about 2 payments a second, and 7,423 signed payments expired.

**Cause.** The outage left 6,000 renewed holds. Each preflight iterated over all of them three times under the queue's mutex, for which the sender also waited. Clients retried, the listener filled, and each accept then iterated over all connections.

**Fix.** `holdTable` keeps running sums, and expires holds from a heap. The listener searches a list of idle connections, which an active one leaves at its first visit. The retries of rejected preflights are unchanged.

**Cost.** A heap entry for each hold, and a list element for each idle connection.

**Test.** `relay.TestPreflightCostIsIndependentOfTheHoldCount`, `relay.TestRunningSumsEqualASumOverAllHolds` and `connlimit.TestSearchVisitsAnActiveConnectionOnlyOnce`.
