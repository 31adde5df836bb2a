# An incarnation that one operator had stored voids a vote (open)

**Found by** a model that checked a record of clients' requests.

**How it showed.** Node 1 restarted while it reached only operator 2, and was then restored from an image while that was down. All five were ready. When operators 4 and 5 went down later, the others elected no leader.
An image that was tried, reached one or two operators and was abandoned did the same to its original.

**Cause.** One voter's word [marks a vote](running-original-forgets-its-image.md), but the replica took a new incarnation only on the word of two, and only while it had no leader.

**Attempt, undone** (e01fdccd). Every 5 s, a caught-up voter asks its peers for the incarnation that they have stored. If one supersedes its own, it raises its number by one, and again only after two voters have echoed that.
Those echoes exclude an image that has voted. Until they arrive, fences apply to the previous number. The report to a replica without a leader starts the same renewal.

| Rejected design | Why |
| --- | --- |
| A recovery on one operator's word, if the shard has a leader. | A dishonest leader could put all replicas into recovery at once, and keep them there. |
| Announce a number above the witness's at once. | It would overwrite the incarnation of an image that has voted. |
| Ignore an equal number in a vote. | An abandoned image has a higher one. |

**Why it was undone.** A model that tested this attempt on real processes lost 89 to 119 answered payments in each of five runs, in two ways. A stop is the smaller harm.

| Case | Cause | Lead |
| --- | --- | --- |
| A move's old node restarts beside the suspended original. | It still took itself for a voter, so its echo was one of the two. The original renewed again, above its image's number. | Count no echo of a voter that any report shows as replaced. |
| A voter is rebuilt after the original has renewed once. | It kept the first of two incarnations with one number, the original's, so the image had only two reporters left. | For two tokens of one number, store one that equals neither. |

**Tests.** `replica.TestImageVotesBesideTheOnlyWitnessOfItsOriginalsRestart` and `TestOriginalVotesBesideTheWitnessesOfAnAbandonedImage` expect the failure.
