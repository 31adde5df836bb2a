# An overload renewed itself with its own 429s

**Found by** a model that tested the node's front. After one overload, a leader shed 29% to 57% of each batch of 1,000 payments, sent once
a second, that it had served in full before.

**Cause.** The short limit on waiting held until 1.5 s had passed without a 429, and that limit itself caused 429s.

**Fix.** A queue counts the cost that it has shed, up to one window, and subtracts the capacity that it leaves unused. The overload ends
when nothing remains. A shorter timer would have kept the bug for shorter periods.

**Cost.** An overload with gaps is detected anew after each gap, so its calls can wait up to 1.5 s for their 429.

**Test.** `admission.TestBurstsThatWereServedBeforeAnOverloadAreServedAfterIt`, with random periods and sizes.
