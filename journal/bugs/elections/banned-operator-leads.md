# A banned operator led shards, which then signed nothing

**Found by** a model that tested the operator's tools.

**How it showed.** Four operators had banned the fifth, which still got its even share of the leaders. Each payment in those shards got 503 for 30 s
and was then refused as `expired`. The new test, and a model that tested the history, showed a second case: with three bans, a leader that had not banned the operator chose it for every round.

**Cause.** Signers abstain from a round that a banned operator coordinates or signs in. Placement and elections ignored bans, and a coordinator
knew only its own. An abstention lowers the rank of the signer that abstains, so the banned one stayed first.

**Fix.** `peers.SignerSet` computes from the peers' statuses who can sign under each leader. A node under which nobody can, while another
leader would do, resigns at once, campaigns last and gets no shard. A coordinator chooses only three signers whose reported bans allow the round.

Refusing votes to a banned operator was not tried: its log can be the only one that can be elected, and it must then replicate it before it
resigns. Acting on a single reported ban would let one dishonest operator depose any leader. So an operator that only one or two others have banned
may lead, and it signs with the rest.

**Cost.** None in format or protocol.

**Tests.** `sim.TestShardSignsAfterItsLeaderIsBanned`, `placement.TestBannedOperatorLeadsNoShard`, `peers.TestTwoOperatorsCannotExcludeAnotherLeader`.
