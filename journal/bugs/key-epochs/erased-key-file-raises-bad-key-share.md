# An erased key file raised `bad_key_share`

**How it showed.** After a recovery from a backup that precedes an epoch, an operator that had erased its old key raised an alarm that accuses a dealer.

**Cause.** The restored ledger lists that operator as a holder, so the leader asks it to deal. It cannot: that is the purpose of the erasure.
`recover approve` refuses if three operators lack the file. Otherwise the others reshare, and the operator holds shares again.

**Fix.** Dealers and signers raise `missing_key_file`, with the epoch and the remedy. A log entry that removes the holder would only save a timeout.

**Test.** `sim.TestRecoveryToAnEpochThatTwoOperatorsHaveErased`. `signer.TestSharesThatDoNotLoadRaiseAnAlarm` has no key file, and so expects the new kind.
