# A paced edit's rejection was always an unknown outcome

**Found by** a model that tested the tools. An invalid edit with 50,000 addresses, within 15 s of another, exited with 5 at every repeat.

**Cause.** A 429 promises nothing, so the SDKs distrusted the rejection that followed it. The rejected body started the next 15 s.

**Fix.** The 429 of a change that was shed before its submission says `unsubmitted`, and the SDKs do not count that attempt. A forwarding
node treats it [like a rejection](rejection-after-effect.md), and passes it on only if no copy took effect. A paced change waits long
enough to be relayed, so for a large body the node collects every copy's reply.

A rejection that the ledger remembers would be no evidence: it stops later copies, but an earlier one may have taken effect.

**Follow-up.** A model that tested the fix let nginx resend an edit that had taken effect. The copy was paced, and got `unsubmitted`. A leader now omits that for signatures
that it has admitted (`server.TestResentEditIsNotReportedAsUnsubmitted`). A new leader [finds them in the ledger](resent-request-looks-rejected.md).

**Cost.** One more field in problems. After a lost copy, a large change gets its 429 or 503 only after up to 2 s. Other 429s still make a
rejection an unknown outcome.

**Tests.** `server.TestPacedEditIsReportedAsUnsubmitted`, `server.TestEditThatTookEffectIsNotReportedAsUnsubmitted`,
`client.TestRejectionAfterPacingIsDefinite`, and TypeScript's `execution.test.ts`.
