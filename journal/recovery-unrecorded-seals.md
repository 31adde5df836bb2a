# Which unrecorded seals a recovery opens

## Problem

`e2e.TestRecoveryOfAForkThatSignedOnBothSides` failed in 3 of 7 runs, and looked flaky. A signature is returned up to 250 ms before its record is proposed. If the kept side
stopped then, the recovery discarded the seal because it followed the fork's start. The retry got `outcome_unknown`, although the other side had never seen that request ID.
Killing the nodes right after the answer showed it on real processes.

Opening every seal is wrong too: that [gave 5 to 23 second signatures a run](bugs/recovery/recovery-opens-uncommitted-seal.md).

## Design

A seal's ID is the first 32 bytes of its signature, which the seal already holds. It names one signing round in any log. Each report lists the open seals at its commit index.

| Seal | Result |
| --- | --- |
| In no report's list | Discarded. The lost log may have refused the payment, or signed another round. |
| A dropped log has another seal for its request ID | Discarded |
| Otherwise, if every seal that another log opened is known | Opens at once |
| Otherwise | Held. It opens at the reconciliation, unless the list has its request ID and not its own signature. |

Every such seal is known in two cases. Without a sign of another log, the lost one extends the committed entries, so it has the same seal. After a fork, three operators applied each
opened seal and stored that commit index. If the missing reports and the possibly false ones are at most two, an honest report has it.
A backup as the source, a ban without a fork, a truncated list, and a missed recovery that did not open the same seals all hold.

## Options

| Option | Why not |
| --- | --- |
| Bound the discarded seals by the first uncommitted entry's time | A committed seal can have the same millisecond. |
| Believe only the source's commit index | Fast shares need four replicas to apply a seal, so one of two survivors knows, but it need not have the longest log. A false report gains nothing from the union: it could claim to be the source. |
| Always hold until the list | After an ordinary loss under load, the last 250 ms of payments would read `signing`. Admins would list them as lost, which discards them and counts them twice. On Base, a transaction's hash cannot be matched with an unopened seal. |
| Hold after every missed recovery | Built first. `e2e.TestRestartedRecoveryRejectsTheReportOfALostDisk` then got 409 for all four payments, although the abandoned plan had the same seals. |
| Record before answering | One more round trip for every payment |

## Limit

If a recovered log is lost with all its approvals, and a voter from before it is the next source, nothing shows another log. Its committed seal opens at once, also if that log signed the request ID.

## Tests

`sim.TestForkRecoveryKeepsAnUnrecordedSignature` on both chains, `recovery.TestSealsAreHeldUnlessEveryOtherSealIsKnown`, `ledger.TestHeldSealOpensUnlessTheListNamesIt`,
`ledger.TestSealOfARequestIDThatADroppedLogSealedIsNeverOpened`, `ledger.TestUncommittedSealIsNeverOpened`.
