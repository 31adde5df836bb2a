# A rebooted original that started twice overtook its image's incarnation

**Found by** a model that tested the operator's tools.

**How it showed.** An image signed a payment with two operators. The original rebooted, and started twice without peers. After a true `vouch` it signed the payment again with the other two.

**Cause.** An unproven disk raised its [incarnation](original-returns-after-its-image.md) at every start, so the peers replaced the image's with it.

**Fix.** Every disk keeps an incarnation that it has not announced. An unproven one may share that with its original, so it raises it once three voters have echoed it ([two were too few](original-and-image-share-a-number.md)), and collects its reports again.

**Failed attempt.** The same number with a new token. A replica then took its own earlier token for another disk's, and the random fault tests ended without a leader.

**Cost.** One more poll and two more syncs, in a start that follows one without two reports.

**Tests.** `replica.TestRebootedOriginalThatRestartsAloneStaysBehindItsImage` and `TestImageOfAnUnannouncedIncarnationTakesAnother`.
