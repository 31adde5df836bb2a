# A read that was retrying during a suspend ended with 401

**Found by** a model that tested the clients.

**How it showed.** By reading, and then with fake clocks. The 401 would end an event stream or a wait for approvers.

**Cause.** Both SDKs measured a signature's age with the monotonic clock, which stops during a suspend.

**Fix.** A read that gets `unauthenticated` for a timestamp older than a minute by the wall clock is signed again. A payment is not, because its bytes may have expired.

**Cost.** One rejected attempt.

**Tests.** `client.TestReadIsSignedAgainAfterASuspend`, and "after a suspend" in `execution.test.ts`.
