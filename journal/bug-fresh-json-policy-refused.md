# A fresh JSON policy was taken for stale

**Found by** a model that tested the business tools' fixes.

**How it showed.** A fresh file that corrected the latest edit's approval tier, or replaced its key or payee, exited with 6.

**Cause.** For a file without `# base_hash`, `apply` guessed the base from the content.

**Fix.** The guess is gone, because [no rule on content is right](bug-incremented-policy-version.md). A first fix exempted only tiers.

**Cost.** As in earlier releases, such a file's `version` is believed.

**Test.** `cli.TestScripts/stale-policy`.
