# The console's review accepted an impossible tier

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** A tier of 9 approvals, or with an unknown name, failed only after Sign, with `approvals[0].required is 9`.

**Cause.** The review did not check the wallet against the business's policy.

**Fix.** It runs the cluster's check, and the page names the tier and the input.

**Cost.** A wallet's review and signature also read the business's policy.

**Test.** `web/test/editing.test.js`: "Review refuses a tier that the business's approvers cannot meet".
