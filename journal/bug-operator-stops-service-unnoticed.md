# One operator could stop service without an alert

**Found by** a model that reviewed the threat model. **Partly fixed.**

| Attack | State |
| --- | --- |
| It aborts payments or objects to them. | Only the agent saw the objector. Now every replica counts them in `cuvane_objections_total`, with the alert `CuvaneOperatorObjects`. Refusing is an operator's right, so nothing overrides it. |
| It stops the Base supply. | `cuvane_base_stock_stalled` and two alerts already show that. The supply needs all five ([rule S1](../docs/base-supply.md#rules)), and OT goes on. |
| As leader, it ignores requests. | The nodes that forward them answer 503, which fires `CuvaneUnavailableResponses`. It is not replaced. **Open.** |

Deposing a leader for unanswered calls was not built. Followers cannot tell it from an overloaded honest one, so the rule would start elections in every overload,
and a dishonest leader would evade it by answering 429.

**Cost.** None.

**Tests.** `sim.TestEveryReplicaCountsALeadersAborts`. `sim.TestLeaderThatIgnoresRequestsIsReplaced` is expected to fail.
