# Busy neighbors starved the setup of ECDSA channels

**Found by** a model that traced the occasional failure of `cli.TestScripts/pay` ([flaky-tests.md](../../flaky-tests.md)).

**How it showed.** On two cores beside eight busy loops, the script's Base step took 22.4, 8.4 and 16.1 s, with 26, 5 and 14 channel restarts. The command gives up after 30 s.

**Cause.** The base OTs of a new connection take about 50 ms of CPU. They ran on the background workers, whose threads had niceness 10,
so beside other processes they took up to 11 s, queueing included. A channel restarts after 5 s without progress, which discards that work.
Doubling the timeout had only made the loop finite.

**Fix.** The background workers keep the process's priority. Wallet creations and rebuilds wait for the same workers, so they gain too.
The step then took 3.6, 5.7 and 3.4 s, without a restart. The machine's load average was 50 to 90 in all six runs.

**Cost.** Key generation and checkpoints now compete equally with other processes, such as the other nodes of a development cluster. That was not measured.

**Test.** `node.TestBackgroundTasksRunAtTheProcessPriority`.
