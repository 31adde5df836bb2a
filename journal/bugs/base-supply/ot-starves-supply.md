# After a restart, OT starved the supply on slow links

**Found by** a model that tested the core.

**How it showed.** With uplinks of 100 Mbit/s and 300 Base payments a second, a restart of three nodes made calls wait up to 58 s, although all five were up. At 20 Mbit/s and 10 a second, a restart of all five gave 44 s. Valid payments were refused as `expired`.

**Cause.** Without stock, each channel queued up to 6 MB of OT on its bulk connection. A run of the supply crosses those queues four times, and was discarded after a fixed 2 s. So no stock arrived, and OT went on.

**Fix.** While all five operators are connected, a channel starts with one batch, and keeps as many outstanding as it delivers in 400 ms. A node's timeout for runs and orders is twice the longest recent delay of a run's message, between 2 and 16 s. Silence does not extend it, and a run that exceeds 2 s still makes Bob draw new contributors.

**Result.** The longest waits were 2.5 to 3.6 s in the first case (three runs), 2.8 to 5.2 s in the second (three runs), and 8.5 s at 10 Mbit/s, with nothing expired. Two more runs of the first case had waits of 46 and 61 s, and expired payments, while other work took the cores and the uplinks were far from full. With less than one core for each node, builds with and without the fix lose their leaders, also on unlimited links.

**Failed attempt.** The window first applied with operators down too. It left links idle: three operators at 100 Mbit/s no longer sustained 60 payments a second.

**Cost.** An operator that stays connected but withholds contributions keeps OT within that window. A dishonest one can hold the supply's timeout at 16 s.

**Elsewhere.** Checkpoint downloads [already adapt](../moves-and-rebuilds/restore-on-slow-link.md). Key messages are small, and their resends back off. The timeout of sessions [has the same mistake](overloaded-ot-wastes-correlations.md).

**Tests.** `dkls.TestOTDoesNotStarveTheSupply` and `supply.TestEveryRoleAdaptsItsTimeoutToSlowLinks` fail without the fix. `dkls.TestOTReachesItsLargestWindowWithoutTheSupply`, `supply.TestRunWithASilentContributorExpires` and `supply.TestSlowContributorIsReplacedByItsSibling` check what it must preserve.
