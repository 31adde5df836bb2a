package server

import (
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	// pageBytesPerSecond is the rate at which one business may receive large responses.
	pageBytesPerSecond = 16 << 20
	// After a body of oneSecondEditSize, a business's next large body waits for a second.
	oneSecondEditSize = 512 << 10
	// maxEditPenalty is below the time for which the SDKs retry a call.
	maxEditPenalty = 15 * time.Second
)

func computePagePenalty(size int) time.Duration {
	return time.Duration(size) * time.Second / pageBytesPerSecond
}

// computeEditPenalty grows with the square of size, as the harm does: the shard stalls while it replicates and
// applies the body, and a stall that is twice as long delays twice as many payments by twice as much.
func computeEditPenalty(size int) time.Duration {
	ratio := float64(size) / oneSecondEditSize
	return min(time.Duration(ratio*ratio*float64(time.Second)), maxEditPenalty)
}

// isLargeResult reports whether a result takes as long to encode as a page.
func isLargeResult(result any) bool {
	const encodedAddressSize = 47
	var addressCount int
	switch result := result.(type) {
	case *api.Wallet:
		return isLargeResult(&result.Policy)
	case []api.Wallet:
		for i := range result {
			addressCount += len(result[i].Policy.Payees) + len(result[i].Policy.Agents)
		}
	case *api.WalletPolicy:
		if result != nil {
			addressCount = len(result.Payees) + len(result.Agents)
		}
	case *api.BusinessPolicy:
		if result != nil {
			for _, list := range result.PayeeLists {
				addressCount += len(list)
			}
		}
	}
	return addressCount*encodedAddressSize > api.MaxPaymentBodySize
}
