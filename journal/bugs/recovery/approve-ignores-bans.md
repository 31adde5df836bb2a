# `epoch approve` counted a banned operator among three continuing ones

A model that tested the operator's tools found it by reading.

**How it showed.** With one operator banned and one down, the command approved the departure of a third, which leaves two signers.

**Cause.** It counted voters, and a banned operator still votes.

**Fix.** It refuses if a shard can sign now, but its continuing voters cannot. A shard that cannot sign may need the epoch, so that is still approved.

**Cost.** Beside an absent operator, a false report of bans can delay an approval.

**Test.** `epoch.TestApprovalNeedsThreeContinuingSigners`.
