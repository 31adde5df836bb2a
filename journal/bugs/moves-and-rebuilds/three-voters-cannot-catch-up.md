# A lagging operator could not catch up from two rebuilt ones

**Found by** argument, in [Stalls during moves](../../stalls-during-moves.md), and then by a model on real processes.

**How it showed.** One operator is down, two are rebuilt or moved by checkpoint, and it returns as the last two fail. Three operators were up, and nothing was signed.
If the last two had lost their disks, `recover approve` also said that no recovery was needed.

**Cause.** A rebuilt log began at its checkpoint, and two operators can sign no other. `approve` counted every log that took itself for a voter.

**Fix.** A checkpoint includes the entries that another operator may lack. The leader names their start in its command: the lowest index that the others last reported, but no
lower than any signer's log begins. The three signatures cover them. They are spooled to a file, and become visible together with the state.

A dishonest leader can make logs differ in bytes that no head covers. After signers disagree, the next attempt therefore asks for the state alone.

`approve` counts only voters of the most up-to-date log's membership that can catch up without a checkpoint. `apply --copy-from` serves every plan, and
also replaces a replica that is behind the source's log.

**Not used.** Replaying the log while an operator is down does not help once it is archived. Two signatures would let two operators forge a policy.

**What remains.** The entries are missing if they [exceed 1 MiB](rebuild-fills-disk.md), if a signer [cannot read them](rebuild-stops-signer.md), if the first copy fails, if an earlier release made the checkpoints, or if a dishonest operator has them left out.
The shard then needs a fourth operator, or a recovery, which freezes its businesses although no entry was lost.

A model that tested consensus showed that they are also missing if a single signer's low disk has archived them. With one operator down, a rebuild has exactly three signers,
and the entries need all three signatures, so the rebuilt nodes now [retain their checkpoints](rebuilt-nodes-discard-their-checkpoints.md). The log of the requester's sibling, which is no signer, no longer counts.

**Cost.** While an operator is down, a rebuild or a move also copies the log since then, and writes it twice. If the leader has restarted since, that is all the log that is not archived, which usually exceeds the bound.
One command in entry version 3, fields in protocol 9, and one kind of record in version 3 of the store.

**Tests.** `sim.TestLaggingOperatorCatchesUpFromTwoRebuiltOnes`, `e2e.TestLaggingOperatorSignsWithTwoRebuiltOnes`, `sim.TestNodeIsRebuiltFromLogsThatDifferInRaftsOwnEntries`,
`storage.TestInstalledEntriesAppearOnlyWithTheState`, `checkpoint.TestEntriesNeedThreeOperatorsSignatures`, `sim.TestRecoveryOfThreeVotersThatCannotCatchUp`,
`sim.TestMoveIncludesEntriesThatOnlyTheSiblingHasArchived`.
