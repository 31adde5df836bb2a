# `status` exited with 0 while an expired intermediate was served

**Found by** a model that tested the certificate fixes. New clients failed, and only a metric showed it.

**Cause.** The node checked intermediates only when the file changed, and `status --config` trusted the node's own leaf.
The metric could also be wrong, because the path took the first of two copies of an intermediate, even if only that one had expired.

**Fix.** The `certificate` task fails while the served path has an expired intermediate below a root. The node still starts with such a file. The path prefers a valid copy, as clients do.

**Cost.** A private root's expired cross-signed copy fails the task, although clients connect, until the file has the root itself.

**Test.** `node.TestExpiredIntermediateIsReported`.
