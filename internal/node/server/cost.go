package server

import (
	"time"

	"github.com/cuvane/cuvane/api"
)

// bytesPerSecond is the rate at which one business may have large bodies parsed, and large responses built.
const bytesPerSecond = 16 << 20

func computeSizePenalty(size int) time.Duration {
	return time.Duration(size) * time.Second / bytesPerSecond
}

// shardChangePenaltyFactor paces the platform's changes, which arrive at all shards at once. A whole list of denied
// payees then takes about half a core of each node.
const shardChangePenaltyFactor = 8

func (c *call) computeBodyPenalty() time.Duration {
	if c.business == "" {
		return computeSizePenalty(shardChangePenaltyFactor * len(c.body))
	}
	return computeSizePenalty(len(c.body))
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
	case *api.Budget:
		addressCount = len(result.Groups)
	case *api.Directory:
		addressCount = len(result.People) + len(result.PayeeNames)
	case *api.BusinessPolicy:
		if result != nil {
			addressCount = api.MaxPasskeysPerPerson*len(result.People) + len(result.PayeeNames) + len(result.Groups)
			for _, list := range result.PayeeLists {
				addressCount += len(list)
			}
		}
	}
	return addressCount*encodedAddressSize > api.MaxPaymentBodySize
}
