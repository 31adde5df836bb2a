# A JSON policy that corrected the latest tier was refused

**Found by** a model that tested the business tools' fixes.

**How it showed.** After an edit that added an approval tier, a fresh file that changed its amount exited with 6.

**Cause.** The check for stale files counted an edited list item as one removed and one added.

**Fix.** Replacing an object that the latest edit added no longer counts as undoing it.

**Cost.** A stale file with an incremented version and its own new tier passes. Replacing the latest edit's payee or key still needs `--base-version` or YAML:
that file equals a stale one that adds another.

**Failed attempt.** Removing the check of the content accepted every fresh file, but let a stale one restore a removed agent again. That was undone.

**Tests.** `policyfile.TestReplacementOfTheLatestKeyIsAmbiguous`, `policyfile.TestCorrectionOfTheLatestTierIsNotStale`.
