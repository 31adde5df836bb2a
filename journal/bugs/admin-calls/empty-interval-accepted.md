# `export` and `list` accepted an empty interval

**Found by** one of the models that tested the manual, the clients, and roles and the platform.

**How it showed.** They succeeded with `--until` before `--since`, and `--until 0001-01-01` selected everything.

**Cause.** Nothing compared the bounds, and the zero time means no bound.

**Fix.** Both are errors.

**Cost.** None.

**Test.** `intervals.txtar`.
