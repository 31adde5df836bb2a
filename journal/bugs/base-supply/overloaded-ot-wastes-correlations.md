# Overloaded OT on a slow link finishes few sessions

**Found by** the model that fixed [the starved supply](ot-starves-supply.md). **Fixed later:** see [stock-through-restarts.md](../../stock-through-restarts.md).

**How it shows.** Three operators without stock, with uplinks of 100 Mbit/s and round trips of 70 ms, sustain 60 Base payments a second. Offered 100, they sign about 10 with busy links, and payments expire until the others return.

**Cause.** The admission limit of 128 assumes 1,000 signatures a second. At a tenth of that, sessions wait about as long as they live: 5 s, or until four hedges have replaced them. Each of the six channels serves its oldest sessions, which end before the other five have served them. A call that times out also frees its share of the limit while its payment stays, so the backlog grows.

| Attempt, all reverted | Payments a second, in one run on busy cores |
| --- | --- |
| Charge hedges for slow signers when no other can sign | No gain |
| The same, with a session timeout of 20 s | No gain |
| No hedges and a timeout of 20 s | About 50, but a lost message would stall its payment for 20 s. |
| Fail the newest sessions beyond what the channel delivers in 1.5 s | About 45, and the test passes. With 200 offered, still about 10. |

**A fifth attempt, fb20559, was undone.** Without stock, `roundWindow` bounds a node's rounds by those that it recently finished, and no early round starts. While payments wait for that window, the admission limit falls toward 4. A round is hedged with the same signers only after the measured time of rounds, or once it counts as lost.

| Uplink and offered rate, in one or two runs on busy cores | Before | After |
| --- | --- | --- |
| 100 Mbit/s, 100/s | About 10/s, with expiries | About 60/s, none expired |
| 100 Mbit/s, 200/s, without the change to hedges | Not run | About 30/s, none expired |
| 20 Mbit/s, 25/s, without the change to hedges | 596 of 1,078 expired | 53 of 1,099 expired |

Its window starts small, which broke the 2 s within capacity. A model that tested it offered 100 payments a second after idling, on unlimited links:
the longest wait rose from 0.5 to 4.0 s at round trips of 70 ms, and from 1.7 to 5.7 s at 200 ms. Starting an idle window at 32 had shown no gain.
Its clients hedged every call after 400 ms. With the Go SDK, the wait at 70 ms rose only from 0.6 to 1.0 s, and that model judged users narrowly better off with the window.
It stays undone because the collapse needs a load beyond the capacity. Not tried: lowering the admission limit only when the rounds themselves slow down.

**Test.** `dkls.TestOverloadedOTStillFinishesSessions` fails without that fix.
