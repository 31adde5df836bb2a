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
