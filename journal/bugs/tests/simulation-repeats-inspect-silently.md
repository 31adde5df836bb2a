# The simulation ran `inspect` again whenever `approve` asked for it

**Found by** a model that collected the known bugs, in the history of the tests.

**How it showed.** It did not. A needless demand for a second inspection would have passed.

**Cause.** A seed had failed, and `repeatRecoveryTool` was made to follow the error's advice without a condition.

**Fix.** It derives from the reports whether a log may have left the recovered one, and fails unless `approve` asks in exactly those cases.

**Cost.** None.

**Test.** `sim.TestRandomRecoveries`.
