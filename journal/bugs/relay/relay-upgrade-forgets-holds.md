# The upgrade of a relay forgets the holds of its preflights

**Found by** a model that tested the clients.

**How it showed.** $80 of a wallet's $100 passed the preflight of c04f5ebe's relay. The relay was upgraded before the delivery, and a second $80 passed at once and was signed.

**Cause.** c04f5ebe keeps its holds only in memory, so each of its restarts has this effect. The new relay finds none in the store.

**Not fixed in code.** It takes one restart, within the 10 s of a hold. The [upgrade step](../../../docs/upgrading.md#the-relay) lets the checked payments arrive first. The new relay could instead answer `overloaded` for 10 s after its first start on such a store, which was not tried.

**Tests.** None in the repository, because it needs the earlier release's relay.
