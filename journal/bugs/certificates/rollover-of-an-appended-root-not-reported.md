# A missing rollover certificate was not reported after a chain with its root

**Found by** a model that tested the certificate fixes.

**Symptom.** A chain without its rollover certificate replaced a leaf with its root. New clients failed while the task passed.

**Cause.** The search for another key of the issuer's name skipped self-signed certificates.

**Fix.** It includes them.

**Cost.** A new root with the previous root's name is reported until it is appended.

**Failed attempt.** Comparing the issuers' names also covers a previous file that omits its root. That found 21 more incomplete
chains among all pairs of the test's shapes, but reported 30 valid repairs of an incomplete chain, so it was reverted.

**Test.** `TestRenewalVerdictsMatchAClient`. Its subtest for an omitted root is expected to fail.
