# An original whose process had survived voted as if its image had never run

**Found by** a model that tested the operator's tools.

**How it showed.** The leader's machine was suspended, and its image signed a payment with two operators. The original resumed beside the other two, and they signed the payment again.

**Cause.** Only a start compared [incarnations](original-returns-after-its-image.md). A replica that had caught up voted at once.

**Fix.** A granted vote carries the incarnations that its voter has stored. A candidate counts a vote as marked if another one shows a later incarnation of that voter. Reports always echo the stored incarnation,
and a replica to which two operators report another disk's recovers as after a start, so its vote counts again once it has caught up.

**Rejected design.** A recovery after one operator's report. It races with the vote, and one dishonest operator could keep all replicas from voting.

**What remained.** A [paused leader](paused-leader-counts-an-original.md) still counted the original's acknowledgements. An original that only one operator reports [keeps its marked vote](one-witness-voids-a-vote.md).

**Cost.** Usually about 115 bytes in each granted vote and pre-vote.

**Tests.** `replica.TestRunningOriginalElectsNoLeaderAfterItsImageHasRun`.
