# A pipelined edit replaced another admin's edit

**Found by** a model that reviewed the protocol.

**How it showed.** An admin sent versions 2 and 3 without waiting. Another admin's edit took version 2, and version 3 undid it without an error.

**Cause.** A version is predictable, so it does not show that the sender has seen the policy before it. Only the command line and the console sent `base_hash`.

**Fix.** From entry version 5 a policy stores the version of its latest edit and the keys that sent it. A read returns that version as `base_version`, and so every client that edits what it has read sends it back. An edit needs that value, `base_hash`, or a key that sent the latest edit. An edit with `base_hash` has no such key, and a rotation keeps only the keys that sent it. The TypeScript SDK also takes `baseHash`.

**Rejected.** Requiring `base_hash` would stop every existing program, and each client would need the policy's binary encoding.

**What remains.** Two programs with one key, neither of which sends `base_hash`, look like one program that pipelines.

**Cost.** A program that builds policies from its own copy, or uses an earlier Go SDK, gets 409 after another key's edit or rotation. About 12 stored bytes for each edited policy.

**Test.** `ledger.TestPipelinedEditUndoesNoOtherEdit`, `ledger.TestPipelinedEditUndoesNoRotationOrHashedEdit`, and TypeScript's `seenstate.test.ts`.

`ledger.TestPipelinedEditsOfTwoProgramsWithOneKeyConflict` is an expected failure for what remains open.

**Why no rule is both safe and compatible.** Let program B's edit take version 2, and let version 3 follow without a base. It is correct if its sender has read version 2 or was B. It is wrong if its sender's own version 2 is delayed or lost. The ledger gets the same entries in all three cases, timestamps included.

| Rule for an edit without a base | Result |
| --- | --- |
| Reject it always | Safe. Every program that builds its own policies, or uses the fifth release's Go SDK, fails from its second edit. |
| Accept it after its own key's edit (in force) | Safe if each key has one program. Those programs fail only after another key's edit. |
| Accept it if its timestamp follows that edit, by any margin | Unsafe. A program with an old copy can send versions 2 and 3 an hour after B. |
| Accept it unless its key has lost version 2 | Unsafe if version 3 overtakes version 2. It also blocks the retry of a correct program that lost. |

So the rule in force accepts every edit that is safe with one program for each key, and it stays.
