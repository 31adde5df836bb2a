# Forged payments of one connection fill the link to the leader

**Found by** a model that tested the node's front and its flow control.

**How it showed.** At 100 Mbit/s, 1,500 padded forgeries a second made over 80% of a business's payments at that follower get 503.

**Cause.** A follower forwards small calls unverified, into one queue of 64 MiB. Connections took turns only at the leader.

**Fix.** Once a link has 256 KiB queued, each connection may have an eighth of the free part of 4 MiB unanswered on it. Further calls wait at the follower, so an expired one never enters the link, and gets 429. Verifying at the follower would not help, because any key can sign.

**Result.** All 751 payments are signed, within 0.51 s.

**Cost.** One more lock for each forwarded call. A burst on a congested link continues in steps of 20 ms.

**Test.** `server.TestOneConnectionCannotFillTheLinkToTheLeader`.
