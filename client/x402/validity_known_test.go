package x402

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestSellerWithAShortOfferHasAllOfItToSettle(t *testing.T) {
	const offeredSeconds, facilitatorMarginSeconds = 5, 6
	m := newMarket(t, api.ChainBase)
	m.setOffers(object{"maxTimeoutSeconds": offeredSeconds})
	must(m.buyReport(Purchase{ID: "order"}))
	payment := must(m.buyer.Wallet.GetPayment(t.Context(), "order", 0))
	validBefore := int64(must(evm.DecodeReplayTerms(payment.Transaction)).Authorization.ValidBefore)
	var violation error
	if seconds := validBefore - payment.CreatedAt.Unix() - facilitatorMarginSeconds; seconds < offeredSeconds {
		violation = fmt.Errorf("the seller has %d s to settle, expected %d", seconds, offeredSeconds)
	}
	knownbug.ExpectFailure(t, violation)
}
