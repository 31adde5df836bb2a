# A signer's objection was discarded

**Found by** a model that tested signing. An operator with a deny rule was a signer of 108 rounds and objected in each. Another signer
abstained first each time, and three other operators later signed all ten payments.

**Cause.** An objection existed only as the reply to one round. The leader ignored replies to a round that it had dropped after an
abstention, a disconnect or a hedge, and an abort that was not committed was lost with its leader.

**Fix.** An objection now belongs to its payment. The objector sends it to all voters. Each keeps it until the payment is sealed or
final, forwards it once, and repeats it to the leader every 100 ms. A coordinator looks for one before each round. It also binds a
later evaluation of the payment. An objection that arrives after the seal is proposed is still too late.

**Cost.** A new message in peer protocol 9, and 20 such messages for each denied payment. A dishonest operator can now object to a
payment for which it was not chosen as a signer, unless the leader has banned it. The refusal names it.

**Tests.** `sim.TestObjectionAfterAnAbstentionRefusesPayment`, `sim.TestObjectionOutlivesItsLeaderAndItsObjector`, `sim.TestLostObjectionIsRepeated`.
