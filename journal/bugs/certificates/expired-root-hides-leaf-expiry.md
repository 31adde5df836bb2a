# An expired cross-signed root hid the leaf's expiry

**Found by** a model that tested the tools. The expiry metric stayed in the past although clients connected, so its alert never ended.

**Cause.** The metric was the minimum of the whole path. The node cannot tell such a root from an intermediate that clients need.

**Fix.** The metric covers the leaf and the unexpired intermediates. An expired one has its own metric and alert.

**Cost.** One more metric and alert.

**Test.** `node.TestChainIsCheckedAlongItsSignatures`.
