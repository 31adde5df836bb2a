# A defective certificate chain replaced a good one

**Found by** a model that tested the operator's tools.

**Symptom.** After a renewal with a truncated or expired intermediate, new clients failed verification while `cuvane status` exited with 0.

**Cause.** Only the leaf was checked, and `tls.X509KeyPair` skips a partial PEM block.

**Fix.** The node keeps the previous chain, and reports the task as failing, if a block is malformed, if an intermediate is outside its validity period, or if the leaf's issuer is missing.

**Cost.** None. A lone leaf of a new issuer is still adopted, because the node does not know its clients' roots.

**Test.** `node.TestDefectiveChainDoesNotReplaceAGoodOne`.
