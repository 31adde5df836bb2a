# An incarnation that one operator had stored voided a vote for good

**Found by** a model that checked a record of clients' requests.

**How it showed.** Node 1 restarted while it reached only operator 2, and was then restored from an image while that was down. All five were ready. When operators 4 and 5 went down later, the others elected no leader.
An image that was tried, reached one or two operators and was abandoned did the same to its original.

**Cause.** One voter's word [marks a vote](bug-running-original-forgets-its-image.md), but the replica took a new incarnation only on the word of two, and only while it had no leader.

**Fix.** Every 5 s, a caught-up voter asks its peers for the incarnation that they have stored. If one supersedes its own, it raises its number by one, and again only after two voters have echoed that.
Those echoes exclude an image that has voted. Until they arrive, fences apply to the previous number. The report to a replica without a leader starts the same renewal.

| Rejected design | Why |
| --- | --- |
| A recovery on one operator's word, if the shard has a leader. | A dishonest leader could put all replicas into recovery at once, and keep them there. |
| Announce a number above the witness's at once. | It would overwrite the incarnation of an image that has voted. |
| Ignore an equal number in a vote. | An abandoned image has a higher one. |

**Cost.** Eight small messages for each replica in 5 s. A dishonest operator can make each replica renew once a second, which costs a few metadata writes. An abandoned image still marks its original's vote until two other operators
have answered a check. Without them, it cannot be told from one that has voted.

**Tests.** `replica.TestImageVotesBesideTheOnlyWitnessOfItsOriginalsRestart` and `TestOriginalVotesBesideTheWitnessesOfAnAbandonedImage` failed before the fix. `TestOriginalRenewsItsIncarnationOnlyOnceBesideItsImagesReporter`,
`TestEchoOfALearnerFinishesNoRenewal`, `TestRenewingOriginalStaysFenced` and `TestFalseEchoesOfOneVoterStartNoRecovery` check its safety.
