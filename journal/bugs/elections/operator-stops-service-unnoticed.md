# One operator could stop service without an alert

**Found by** a model that reviewed the threat model. **Partly fixed.**

| Attack | State |
| --- | --- |
| It aborts payments or objects to them. | Only the agent saw the objector. Now every replica counts them in `cuvane_objections_total`, with the alert `CuvaneOperatorObjects`. Refusing is an operator's right, so nothing overrides it. |
| It stops the Base supply. | `cuvane_base_stock_stalled` and two alerts already show that. The supply needs all five ([rule S1](../../../internal/crypto/supply/README.md#rules)), and OT goes on. |
| As leader, it ignores requests. | The nodes that forward them answer 503, which fires `CuvaneUnavailableResponses`. It is not replaced. **Open.** |

**Failed attempts.** In a prototype, a follower whose forwarded call got no answer for 1 s ignored its leader for 700 ms and campaigned. The pre-vote still needed three
operators. Two rules for restarting that timer ran in the simulation, with a client that sent each call to every node:

| Leader | Any answer restarts it | Any answer or commit restarts it |
| --- | --- | --- |
| Dishonest, sends only heartbeats | Replaced, and the payment is signed in 2 s | The same |
| Dishonest, appends an empty entry a few times a second | Replaced | Still leads after 10 s |
| Dishonest, answers another call twice a second (injected at the followers) | Still leads after 10 s | The same |
| Honest, round trips of 300 ms | 5 elections for 5 Base payments | No election |
| Honest, in `sim.TestSlowClusterKeepsItsLeaderAndSigns` | Three cases fail | Passes |

Neither was kept. The first deposes honest leaders. The second would pass the test below, but stops no leader that knows the rule. A timer for each call would fire at least
as often as the first rule, and a leader could still answer 429, which followers cannot tell from an overload. A sound fix needs admission that followers can verify, or
leaders that rotate on a schedule that followers enforce.

**Cost.** None.

**Tests.** `sim.TestEveryReplicaCountsALeadersAborts`. `sim.TestLeaderThatIgnoresRequestsIsReplaced` is expected to fail.

`sim.TestLeaderCannotAbortAnAllowedPayment` is expected to fail too.

**Later.** `TestLeaderThatIgnoresRequestsIsReplaced` is now an ordinary test. ed670892 removed `TestLeaderCannotAbortAnAllowedPayment`. Its successor is `sim.TestLeaderThatAbortsAnAllowedPaymentHoldsNoSignature`, and the [known issues](../../../docs/known-issues.md) have a leader that omits one kind of work.
