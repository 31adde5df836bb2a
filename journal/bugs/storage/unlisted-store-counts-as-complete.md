# A rebuilt node without any segment was healthy

**Found by** a model that tested history segments, and by one that collected the known limits.

**Symptom.** A node was rebuilt with a mistyped bucket, or one that listed slowly. `cuvane status` exited with 0, which tells the next operator to rebuild. Five
operators in turn could so delete the last copy of old signatures.

**Cause.** The status summed only the segments that a listing had found missing, so no listing meant none missing. A listing's `NoSuchBucket` also counted as one
absent object, not as a failure of the store.

**Fix.** Each replica reports `complete`, `incomplete` or `unknown`, and a failed listing makes it `unknown` again. `status` reports each voter that is not
`complete`, and each shard with fewer than three complete copies. `epoch approve` refuses to replace one of those.
`/readyz` ignores this, because a rebuilt node signs for days before it has its segments.

**Cost.** A cluster is `degraded` after each start until the stores are listed. The API has a new field, and there is a new metric and alert.

**Tests.** `history.TestHistoryIsUnknownUnlessTheLatestListingSucceeded`, `health.TestVoterThatMayLackSegmentsIsAProblem`,
`epoch.TestReplacementWaitsForThreeContinuingCopiesOfTheHistory`, `e2e.TestOldSignaturesSurviveFiveRebuildsInTurnWithASlowStore`.
