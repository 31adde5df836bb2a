# A list that restored an earlier amount had no effect

**Found by** a model that tested backups, recoveries and upgrades.

**How it showed.** Lists of $90, $9 and $90 were all acknowledged, and $9 counted. The wallet then signed $180 under a cap of $100.

**Cause.** A list was in effect if its change ID had ever been applied, and that ID covers only the content.

**Fix.** The ledger stores a hash of each request ID's latest lines. An applied list whose lines were replaced gets 409, and takes effect again once its `previous` names a later list. The command line does that itself.

**Rejected.** Applying such a list again at once: another admin's delayed copy would undo a correction. Always setting `previous` in the command line: the API would still acknowledge a list without effect.

**Cost.** A rule of entry version 5, and one more key for each listed request ID.

**Tests.** `ledger.TestReplacedListIsRejectedUntilItNamesTheLatest`. `ledger.TestRandomListsCountTheLatestLineOfEachRequestID` compares all totals with a map of the latest lines.
