# A line with the chain's ID failed a withheld signature, and counted it twice

**Found by** a model that tested the operator's tools.

**How it showed.** After a recovery from a backup under load, committed seals were withheld. The admin listed them with their bytes and the chain's ID, which for a relayed Solana payment is the fee payer's signature. All 32 became `failed`, and counted twice. Without any ID they failed too.

**Cause.** The ledger took each ID above 32 bytes as another signature of the wallet. It also ended a held seal for every line that did not name its signature.

**Fix.** From entry version 5, a Solana ID beside the sealed bytes is another signature only if it verifies under the wallet's key. A list is rejected if a line has a held seal's bytes and no signature of the wallet, on both chains. The chain and the agent both have that signature.

**Rejected, by reading.** Opening the seal for such a line. A lost log may have signed the same bytes in another round, and the request ID would then get a second signature.

**Cost.** One verification for each line that has sealed bytes and another ID. Such a list must be corrected and sent again.

**Beside a dropped seal,** the fee payer's signature still counted again. The log has only the hash of those bytes, so it cannot verify the ID. It now stores the payload hash of each dropped seal and line. A Solana ID beside a dropped seal's hash counts like a Base transaction's hash, which cannot be compared with a seal either. So one further signature of the same message is not counted, but that message executes only once.

**Rejected, by reading.** A mark for the kind of a line's ID, which callers of the API would have to know.

**Tests.** `ledger.TestLineWithTheBytesOfAHeldSealNeedsASignature` replaces the case of an earlier test that expected the failed payment. `ledger.TestLineWithTheBytesOfASealDoesNotCountAgain` has that case's total. The dropped seal has `ledger.TestFeePayersSignatureOfADroppedSealCountsOnce` and `ledger.TestFeePayersSignatureFromBeforeTheForkCountsOnce`.
