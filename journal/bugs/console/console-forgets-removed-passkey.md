# The console lost the name of a removed passkey

**Found by** a model that tested the console's screens in Chromium.

**How it showed.** After the removal, the history had a key's digits, and the export an empty `approver_names`.

**Cause.** Names came only from the policy in force.

**Fix.** The console also reads them from earlier policies. An approver may not read those, so the new call `GET people-history` returns only their people.

**Cost.** A page reads the business's earlier policies once, for up to 4 s. An export reads them for each day that has an unnamed approver.

**Test.** `web/test/people.test.js`: "the history, the payments and the export name the person of a removed passkey", and "an approver's export names the person of a removed passkey".
