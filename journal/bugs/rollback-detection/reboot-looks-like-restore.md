# A reboot looks like a restored machine

**Found by** the model that designed [a replica's recovery](../../recovery.md). **Open: no fix is possible in software.**

**How it shows.** With two operators down, a third reboots. Three run and are connected, and sign nothing until a fourth returns or its operator runs `vouch`.

**Why no fix exists.** Take a second run in which that machine signed a payment with the two absent operators, and was then restored from an earlier image with its anchor. Its disk and
all messages are the same in both runs. Signing would keep P5 in the first and break P2 and P3 in the second, so the node waits. A marker of a clean shutdown does not
help, because an image contains it too. It takes a counter that cannot be restored, such as a physical TPM's.

**The same cause loses data** where the node does not wait:

- Two restored machines and two lagging ones look like two reboots with one operator down. They elect a leader that lacks an entry. Waiting there too would
  take all five operators after every power loss, and still miss three restored machines.
- A false `vouch` is the second run above.

**Tests.** `sim.TestThreeOperatorsSignAfterAReboot` and `sim.TestUndetectedRollbacksLoseOnlyPaymentsAfterTheImage` are expected to fail. The second shows the loss that trusting a rebooted disk would allow.

`sim.TestUndetectedRollbacksLoseOnlyPaymentsAfterTheImage` is an expected failure for what remains open.
