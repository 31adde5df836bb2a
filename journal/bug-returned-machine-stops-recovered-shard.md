# After two recoveries from one backup, a returning machine stops the shard (open)

**Found by** a model that tested the recovery's fixes. 6bd499d has it too.

**Symptom.** A machine holds the first recovery's log with a certificate, misses the second recovery, and starts. The four recovered nodes then answer 503, also after it has stopped.
They stay ready without an alarm if the certificate is ahead of their log, and halt otherwise.

**Cause.** The epoch is the recovery's index, so both logs have the same one. `acceptHead` takes the old certificate for current heads of three operators, which looks exactly like a fork.

**Rejected, by reading.**

- Binding heads to the freeze's nonce. The source alone chooses it, so a dishonest source could give two sides different nonces under one plan, and each would ignore the other's heads.
- Ignoring a certificate that only one operator relays. The safety argument of package `fork` needs exactly that message.

**Design, not built.** Identify a recovery by something that three operators sign.

1. Each report states its time. `PlanRecovery` takes the larger of today's term and the reports' median Unix second times `recoveryTermStep`, and `approve` refuses a time far ahead of its own clock.
   The approvals already cover the term. This also keeps the two logs from sharing Raft terms.
2. The membership stores that term next to `recoveryIndex`, in its next format version. An earlier recovery has term zero.
3. Signed heads and the stored state of package `fork` carry the term, and epochs are ordered by term, then index. A head with term zero keeps its statement, so stored certificates stay valid.
   The returning certificate is then of an earlier epoch, and blocks nothing. The returning replica must count a head of a later term as a conflict at the same index too.
4. A replica is not ready while two operators' heads have been ahead of its log for longer than a catch-up explains.

**Cost of that design.** Three formats and the peer protocol change, and a recovery depends on the operators' clocks.

**Until then.** Empty the data directory of a machine that took no part in the latest recovery before it starts.

**Test.** `sim.TestReplicaOfAnotherRecoveryFromTheSameBackupStopsNoPayment`, expected to fail.
