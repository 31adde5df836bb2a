# A line with the chain's ID failed a withheld signature, and counted it twice (partly open)

**Found by** a model that tested the operator's tools.

**How it showed.** After a recovery from a backup under load, committed seals were withheld. The admin listed them with their bytes and the chain's ID, which for a relayed Solana payment is the fee payer's signature. All 32 became `failed`, and counted twice. Without any ID they failed too.

**Cause.** The ledger took each ID above 32 bytes as another signature of the wallet. It also ended a held seal for every line that did not name its signature.

**Fix.** From entry version 5, a Solana ID beside the sealed bytes is another signature only if it verifies under the wallet's key. A list is rejected if a line has a held seal's bytes and no signature of the wallet, on both chains. The chain and the agent both have that signature.

**Rejected, by reading.** Opening the seal for such a line. A lost log may have signed the same bytes in another round, and the request ID would then get a second signature.

**Cost.** One verification for each line that has sealed bytes and another ID. Such a list must be corrected and sent again.

**Still open.** The fee payer's signature counts beside a dropped log's seal of the same payment. The log has only the hash of those bytes, so it cannot verify the ID. Equal hashes do not decide it, because both sides of a fork can sign the same bytes, and each signature counts. No fix was tried: the line would need its bytes, or a mark for the kind of its ID.

**Tests.** `ledger.TestLineWithTheBytesOfAHeldSealNeedsASignature` replaces the case of an earlier test that expected the failed payment. `ledger.TestLineWithTheBytesOfASealDoesNotCountAgain` has that case's total. `ledger.TestFeePayersSignatureOfADroppedSealCountsOnce` is an expected failure.
