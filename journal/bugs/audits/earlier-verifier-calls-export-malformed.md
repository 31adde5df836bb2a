# An earlier `audit verify` called an intact export malformed

**Found by** a model that tested roles and the platform, with a history that had a suspension.

**Cause.** New kinds of record keep the export's format name, and the verifier reported every failure as "not valid".

**Fix.** A record that cannot be decoded now gives "cannot be verified", and names a later release as a cause. It still fails. Released
verifiers cannot change, so the manual tells auditors to use the cluster's release. A new format name was rejected, because those verifiers
would then reject the exports that they can check.
Naming only the exports with a suspension anew fails in the same way: the verifier of c04f5ebe accepts them today, and only that of 6de847a does not.
A model that tested the clients later saw the verifier of c04f5ebe reject an edit with `base_version`. The changelog names that case too.

**Cost.** None.

**Test.** `audit.TestRecordOfALaterReleaseIsNotCalledInvalid`.
