package server

import (
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The costs of calls are microseconds of CPU time, summed over the five replicas. They are estimates for
// a current server: on a machine half as fast, an overload has twice the latency.
const (
	callCost        = 300
	basePaymentCost = 750
	// bytesPerCostUnit gives the cost of parsing, replicating and storing a body.
	bytesPerCostUnit = 8
	// freeBodySize is the size up to which callCost includes the body.
	freeBodySize = 1 << 10
)

// estimateBodyCost returns what a call's body adds to its cost. queues.edits accounts for a large body.
func estimateBodyCost(c *call) int {
	return max(min(len(c.body), api.MaxPaymentBodySize)-freeBodySize, 0) / bytesPerCostUnit
}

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

// hasBasePayee looks at the first character of a payment's payee, which is never a zero on Solana.
// It decodes only a body that does not start as the SDKs write it.
func hasBasePayee(body []byte) bool {
	if payee, isCanonical := logformat.CutCanonicalPayee(body); isCanonical && payee[0] != '\\' {
		return payee[0] == '0'
	}
	var payment struct {
		Intent struct {
			Payee string `json:"payee"`
		} `json:"intent"`
	}
	return json.Unmarshal(body, &payment) == nil && strings.HasPrefix(payment.Intent.Payee, "0")
}
