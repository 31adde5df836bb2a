# A renewal without a private root's cross-signed copy was refused

**Found by** a model that tested the certificate fixes.

**Cause.** The node refused [truncated chains](certificate-chain-gaps.md). It does not know its clients' roots, so the two look alike.

**Fix.** The node adopts both, and keeps sending the previous intermediates that continue the new chain. Clients accept either result.

**Cost.** `status` [reports both](incomplete-renewal-is-silent.md) until the file has the intermediate or the root.

**Test.** `node.TestChainIsCheckedAlongItsSignatures`.
