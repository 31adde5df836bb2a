# Refusals held the admission window while they waited for a receipt

**Found by** a model that tested the core. With two operators' nodes lost and their siblings running, each receipt waited for the 400 ms of the fork rule.
An agent that sent 300 Base payments a second beyond its cap waited up to 23 s.

**Cause.** A refused payment kept its admission until it had its receipt, so its wallet's share allowed 200 a second on two cores.

**Fix.** A payment leaves the window before that wait. The node's [limit on payments](backlog-starves-consensus.md) still bounds it. The longest of that agent's calls now takes 0.45 s.

**Cost.** The work of a payment's receipt is outside the fair queue.

**Test.** `server.TestPaymentLeavesTheWindowBeforeItWaitsForAReceipt`.
