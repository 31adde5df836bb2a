# `change sign` reported a canceled withdrawal as authorized

**Found by** a model that tested the admin's commands. After a freeze, both admins got exit code 0, and no vote was sent.

**Cause.** Any ID in the history counted as in effect. The IDs of withdrawals and rotations hold no version, so they recur.

**Fix.** For those kinds the command asks and sends the change, and the ledger answers whether it is in effect or counts the vote.
A policy that a later version has replaced, such as an unfreeze before another freeze, exits with 6.

**Cost.** A script that repeats `change sign --yes` after a freeze casts a new vote, as a repeated `withdraw` does.

**Test.** `cli.TestScripts/recurring-change`.
