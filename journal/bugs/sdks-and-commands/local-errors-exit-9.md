# A wrong profile exited with the code for "retry"

**Found by** a model that tested the admin's commands. A missing CA file or a wrong cluster ID gave exit code 9 on a healthy cluster.

**Cause.** Every error of `Connect` counted as an outage.

**Fix.** An invalid profile, an unreadable CA file, an untrusted certificate and `client.ErrClusterMismatch` exit with 1. If the profile's
nodes fail in different ways, the last error decides.

**Cost.** None.

**Test.** `cli.TestScripts/local-errors`.
