# One operator can prevent the erasure of old keys (open)

**Found by** a model that reviewed [the switch](../../epoch-switch.md).

**How it shows.** An operator sends no acceptance of its new shares. The shard retires nothing, so nobody may erase. Payments continue.

**Why four acceptances cannot suffice.** Operators 1 and 2 see the same log in two cases. In one, operator 5 is dishonest and silent. In the other, operators 3 and 4
are dishonest, have dealt operator 5 a false share and have accepted, and operator 5 is honest and down. An erasure then leaves two honest holders, and the wallets are lost.
Only the recipient can check an encrypted share, so telling the cases apart needs publicly verifiable encryption of the shares. That is new cryptography, and was not built.

**Remedy.** Replace the operator, which three others and the platform can do without it.

**Test.** `sim.TestEpochRetiresAlthoughOneOperatorWithholdsItsAcceptances` is an expected failure, and also shows the remedy.
