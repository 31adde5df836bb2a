# Concurrent MPP purchases on Base shared a nonce

**Found by** a model that tested the clients.

**How it showed.** The reference seller gives equal challenges within one millisecond. Two purchases were signed and counted, and only one could settle.

**Cause.** MPP's nonce is the hash of the challenge, and the SDK did not record which purchase had answered one.

**Fix.** A purchase claims the wallet's nonce before it is signed, in the process and through the store's `claim`. If another purchase has it, an unsigned one asks the seller again after a random delay.

**Cost.** One more file for each challenge in a directory store. A claim also remains if its purchase is refused, so a seller that repeats a challenge serves no other purchase until that changes.

**Still open.** Processes that share no store with `claim` can collide. `get` and `set` alone cannot exclude that.

**Tests.** `mpp-base.test.ts`.
