# A translated button took an early click

**Found by** a model that tested the business tools' fixes.

**How it showed.** By reading: a click on an element inside a guarded button passed the activation delay. A browser's translation adds such elements.

**Cause.** The check read `aria-disabled` of the click's target only.

**Fix.** It also reads that of the target's ancestors.

**Cost.** None.

**Tests.** The case of a wrapped label in `web/test/touch.test.js`.
