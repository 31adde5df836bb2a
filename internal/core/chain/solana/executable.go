package solana

import "github.com/cuvane/cuvane/api"

// These are lower bounds and not estimates, so that no transaction that can succeed is refused.
const (
	unitsPerBudgetSetting = 150
	// minTransferUnits is the cost of Transfer in the cheapest Token program, that of SIMD-0266.
	minTransferUnits = 76
	// minLoadedDataSize is the size of the wallet's token account.
	minLoadedDataSize = 165
	// nativeTransferUnits is the cost of any instruction of the System program.
	nativeTransferUnits = 150
	// minNativeLoadedDataSize is the base size of SIMD-0186 for the wallet and for the System program.
	minNativeLoadedDataSize = 2 * 64
)

// checkExecutable refuses a message that fails in every state of the chain. Its signature would count
// against the wallet's caps without ever moving money.
func (c *checker) checkExecutable() *api.Reason {
	isNative := c.transfer.Asset.IsNative()
	transferUnits, minDataSize := minTransferUnits, uint64(minLoadedDataSize)
	if isNative {
		transferUnits, minDataSize = nativeTransferUnits, minNativeLoadedDataSize
	}
	units, dataSize := c.budget.values[tagComputeLimit], c.budget.values[tagLoadedDataLimit]
	var hint string
	if c.isV1 {
		units, dataSize, hint = c.computeLimitV1, c.loadedDataLimitV1, "; a v1 message must set it, because its default is 0"
	}
	minUnits := uint64(transferUnits + c.budget.settingCount*unitsPerBudgetSetting)
	if (c.isV1 || c.budget.isSet[tagComputeLimit]) && units < minUnits {
		return newInvalidReason("compute limit is %d, but no transfer executes in fewer than %d units%s", units, minUnits, hint)
	}
	if (c.isV1 || c.budget.isSet[tagLoadedDataLimit]) && dataSize < minDataSize {
		return newInvalidReason("loaded data limit is %d, but the transfer loads at least %d bytes%s", dataSize, minDataSize, hint)
	}
	if isNative {
		return nil
	}
	for index := range uint8(c.signerCount) {
		if signer := c.getKey(index); signer == key(c.transfer.Source) || signer == key(c.transfer.Destination) {
			return newInvalidReason("token account %s is a signer, but it has no private key", signer)
		}
	}
	return nil
}
