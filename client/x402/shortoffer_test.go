package x402

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

func TestSellerWithAShortOfferHasAllOfItToSettle(t *testing.T) {
	const facilitatorMarginSeconds = 6
	m := newMarket(t, api.ChainBase)
	for offeredSeconds, expectedSeconds := range map[int64]int64{1: 1, 5: 5, 8: 8, 12: 8} {
		requestID, startedAt := fmt.Sprint("order-", offeredSeconds), time.Now()
		m.setOffers(object{"maxTimeoutSeconds": offeredSeconds})
		must(m.buyReport(Purchase{ID: requestID}))
		payment := must(m.buyer.Wallet.GetPayment(t.Context(), requestID, 0))
		validBefore := int64(must(evm.DecodeReplayTerms(payment.Transaction)).Authorization.ValidBefore)
		// The validity allows one second for the signing. Further seconds depend on the machine's load.
		signedAt := payment.CreatedAt.Add(-payment.CreatedAt.Sub(startedAt).Truncate(time.Second))
		if seconds := validBefore - signedAt.Unix() - facilitatorMarginSeconds; seconds < expectedSeconds {
			t.Errorf("a seller that offers %d s has %d s to settle, expected %d", offeredSeconds, seconds, expectedSeconds)
		}
	}
}
