# Three operators without stock cannot sign the peak rate on Base

**Found by** a model that ran the [black-box check](../../blackbox-check.md). **Open: no fix within this supply; others were not tried.**

**How it shows.** With two operators down, the stock ends after about 20 minutes of peak load, or at once when one of the three restarts. They then sign 480 to 940 payments a second.
At 3,000 a second, calls waited 15.5 s, until the others returned.

| Alternative | Why not |
| --- | --- |
| Refill with fewer than five | Three operators leave a pair only one contributor, which would get all seeds. It and one end would learn the other end's values, and from a signature its key share. |
| Store the stock on disk | A [restored machine](../rollback-detection/reboot-looks-like-restore.md) would use a correlation twice, and only its possibly dishonest peer would know. |
| A larger stock | It postpones the end, and a restart still erases it. |

**What the argument leaves.** It is no proof of impossibility. Two parties can make correlations alone, and the limit is the CPU time and the 308 KB of oblivious transfer for each signature.
A cheaper two-party protocol, such as a pseudorandom correlation generator, could remove it. That is new cryptography.

**Retries.** Three restarted nodes on five shared cores got 3,000 payments a second for 8 s, over HTTP/2 and an unlimited loopback interface. They signed 1,810 to 1,850 a second
if a 429 was final (three runs), and 1,480, 1,860, 1,870 and 2,000 if it was retried. In the second case, calls waited for the whole 8 s.

**Later.** [OT now refills the stock in idle time](../../stock-through-restarts.md), and the admission limit follows its rate. The 308 KB remain.
