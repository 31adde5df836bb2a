# Overloaded OT on a slow link finishes few sessions

**Found by** the model that fixed [the starved supply](bug-ot-starves-supply.md). **Open.**

**How it shows.** Three operators without stock, with uplinks of 100 Mbit/s and round trips of 70 ms, sustain 60 Base payments a second. Offered 100, they sign about 10 with busy links, and payments expire until the others return.

**Cause.** The admission limit of 128 assumes 1,000 signatures a second. At a tenth of that, sessions wait about as long as they live: 5 s, or until four hedges have replaced them. Each of the six channels serves its oldest sessions, which end before the other five have served them.

| Attempt, all reverted | Payments a second, in one run on busy cores |
| --- | --- |
| Charge hedges for slow signers when no other can sign | No gain |
| The same, with a session timeout of 20 s | No gain |
| No hedges and a timeout of 20 s | About 50, but a lost message would stall its payment for 20 s. |
| Fail the newest sessions beyond what the channel delivers in 1.5 s | About 45, and the test passes. With 200 offered, still about 10. |

**Not tried.** An admission limit that follows the measured rate of OT, or the last two attempts together.

**Test.** `dkls.TestOverloadedOTStillFinishesSessions` is expected to fail.
