# Calls without a role use the backlog share of the wallet that they name (open)

**Found by** a model that tested admission. It came with the limit on a node's backlog.

**Symptom.** Another business's agent paid once on each of its connections. Then 8,000 loops sent a follower Base payments that named the victim's wallet, and got only 403 or 429.
20 to 25 of the victim's 150 payments at that node got 429. With 8,000 unknown businesses named instead, each of three real wallets got 11 to 34. The SDK's payments were signed within 2 s.

**Cause.** `chooseLimiter` charges a payment to the wallet that it names if its connection has completed a call of any business. No node has checked the payment's signature or role by then.

**Failed attempt.** A prototype trusted a connection only for the businesses for which it had completed a call, and the test below no longer showed the bug.
But a connection's first payment for each further business then belongs to the share of unauthenticated connections. In a test in which callers without any key filled that share,
such a payment got 429, whereas today it is accepted. That is easier to trigger, and a shed payment does not complete, so its retries stay in that share.

**What a fix needs.** A separate share for those payments, such as that of the business that authenticated the connection. A forwarded call would have to name it, which changes the peer protocol.
A key with a role in only a sibling wallet needs the same treatment for each wallet.

**Test.** `TestRolelessCallsUseNoBacklogOfTheNamedWallet` is expected to fail.
