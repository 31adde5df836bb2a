# Several pending rotations were printed as one line

**Found by** one of the models that tested the manual, the clients, and roles and the platform.

**How it showed.** The line had a literal `\n` between them.

**Cause.** An exit error is escaped as one line.

**Fix.** Each is printed separately.

**Cost.** None.

**Test.** `cli.TestEachPendingRotationHasItsOwnLine`.
