# CI could pass without the tests of full disks and mounts

- **Found by** a model that collected the known bugs, by reading the calls of `t.Skip`.
- **How it showed:** it did not. Without the right to mount, four tests skipped themselves, and `go test` prints no skip.
- **Cause:** each test treated a missing privilege as a reason to skip, also in CI.
- **Fix:** `prerequisite.Require` fails the test if `CI` is set. The tests of FUSE, tmpfs, loop devices and third-party vectors use it.
- **Left as it is:** three simulations of Base skip under the race detector. CI runs them in its step without that detector, and the simulation has a single thread.
- **Cost:** CI must run as root.
- **Test:** `prerequisite.TestMissingPrerequisiteFailsOnlyInCI`.
