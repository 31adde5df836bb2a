# The relay's hold ended while the checked bytes could still be signed

**Found by** a model that tested the clients and connectors.

**How it showed.** During an outage of 23 s, three payments of the wallet's whole balance passed the preflight. All were signed and counted, and two expired.

**Cause.** The hold lasts 10 s, and the SDKs let bytes be signed for 35 s.

**Fix.** The relay's builder limits that to 8 s, after which the SDK makes a new preflight. A hold of 35 s was rejected, because a refused payment would delay others beyond their timeout. A payment that is sealed in time and signed after an outage can still outlast its hold, and a restart of the relay forgets holds.

**Cost.** A preflight every 8 s during an outage.

**Tests.** `client.TestRelayedPaymentIsSignedOnlyWhileItsFundsAreHeld` and `send.test.ts`.
