# Calls without a role use the backlog share of the wallet that they name (partly open)

**Found by** a model that tested admission. It came with the limit on a node's backlog.

**Symptom.** Another business's agent paid once on each of its connections. Then 8,000 loops sent a follower Base payments that named the victim's wallet, and got only 403 or 429.
20 to 25 of the victim's 150 payments at that node got 429. With 8,000 unknown businesses named instead, each of three real wallets got 11 to 34. The SDK's payments were signed within 2 s.

**Cause.** `chooseLimiter` charged a payment only to the wallet that it names if its connection had completed a call of any business. No node has checked the payment's signature or role by then.

**Failed attempt.** A prototype trusted a connection only for the businesses for which it had completed a call, and the test below no longer showed the bug.
But a connection's first payment for each further business then belongs to the share of unauthenticated connections. In a test in which callers without any key filled that share,
such a payment got 429, whereas it had been accepted. That is easier to trigger, and a shed payment does not complete, so its retries stay in that share.

**Fix.** A payment is also charged to its *sender*: the business and the wallet of its connection's latest completed call. The limiter adds the sender's cost to the named
business's and wallet's. So a flood stops earlier than another sender's payments to the same wallet, and no payment changes its share. A forwarded call names its sender.

With five real nodes of two cores each, 74 of the victim's 150 payments got 429 before, and none after. With 8,000 businesses named, 68 did before, and at most one after.

**Rejected.** Separate shares for each sender: behind a proxy, one wallet's burst arrives on connections of many senders, and would get a share for each.

**Cost.** One wallet's burst can fill 84% of the limit instead of 89%. A [regression](shared-connection-sheds-light-businesses.md) narrowed the rule. A forwarded call has up to nine more bytes,
in the unreleased peer protocol 9, and a completed call computes two short hashes.

**Still open.** A proxy that shares its connections among clients hides the flood's sender. And while the node holds a flood's calls, other calls can take the room that it left, as when the flood
turns to other businesses. The named wallet then gets 429 until those calls end.

**Tests.** `TestRolelessCallsUseNoBacklogOfTheNamedWallet`. `TestFloodOnASharedConnectionShedsNoPaymentOfTheNamedWallet` and `TestFloodThatChangesItsTargetsShedsNoPaymentOfTheNamedWallet` are expected to fail.

**Later.** d6d1f4d0 removed `TestFloodOnASharedConnectionShedsNoPaymentOfTheNamedWallet` and `TestFloodThatChangesItsTargetsShedsNoPaymentOfTheNamedWallet`. `intake.TestFloodSparesOtherWalletsAndFreezes` has both floods.
