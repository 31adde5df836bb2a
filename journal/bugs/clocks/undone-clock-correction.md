# The loss of two operators returned the cluster's time to a slow clock

A model that checked recorded fault runs saw it once. Its record was not kept. The same sequence on five real nodes gave three payments, 2 s apart, one `created_at`.

**How it showed.** The first three operators of a new peer protocol include a clock that is 100 s slow. All five then run, and two fail 35 s later. Log time stood still.

**Cause.** The three follow their slowest clock. The rise of the median when the others joined counted as a step of three clocks, so for 5 minutes the steady time stayed slow, while log time followed the clients.
With three clocks again, the median preferred the steady time, which was then 100 s behind log time.

**Fix.** A node remembers the highest median that its first clocks left possible, and a rise up to that is no step. A node that learned the steady time from its peers has no such bound.
It keeps a step of at most 5 minutes for as long as the connected clocks allow it.

**Cost.** If three clocks step ahead by under 5 minutes and two of them then disconnect, the time stays ahead until the third is corrected or a third correct clock connects.

**Test.** `peers.TestLossOfOperatorsDoesNotUndoACorrection`.
