# The manual omitted that an admin call cannot outlast 5 minutes

**Found by** a model that tested the clients.

**How it showed.** With a timeout of an hour and an outage of 400 s, a freeze was not applied, while payments from the same outage were signed.

**Cause.** Changes and decisions are [deliberately signed once](../sdks-and-commands/sdk-signs-old-call-again.md). Only the journal said so.

**Fix.** The manuals of the command line and of both SDKs say so.

**Cost.** None. The behavior is unchanged.

**Tests.** `client.TestOnlyReadsAndPaymentsAreSignedAgain`.
