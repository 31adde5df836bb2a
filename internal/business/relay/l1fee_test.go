package relay

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The sequencer sets the L1 data fee when it includes a transaction, which has no field that limits it.
func TestRiseOfTheL1DataFeeStaysWithinMaxFee(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.acceptPayments(1)
	f.advanceNow()
	f.interceptCalls(func(method string, parameters []any) any {
		if method != "eth_getTransactionReceipt" {
			return nil
		}
		return object{"transactionHash": parameters[0], "blockNumber": "0x1", "l1Fee": hexutil.Uint64(2 * f.getFee())}
	})
	f.tryAdvancing(1)
	var violation error
	if spent := f.accounts["acme"].getSpent(); spent > f.getFee() {
		violation = fmt.Errorf("one payment has cost %d, and max_fee is %d", spent, f.getFee())
	}
	knownbug.ExpectFailure(t, violation)
}
