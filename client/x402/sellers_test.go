package x402

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestPaymentGoesToTheMirrorThatAskedForIt(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	otherMirror := httptest.NewServer(m)
	defer otherMirror.Close()
	var redirectCount atomic.Int64
	mirrorURLs := []string{m.url, otherMirror.URL}
	link := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Redirect(writer, request, mirrorURLs[redirectCount.Add(1)%2], http.StatusTemporaryRedirect)
	}))
	defer link.Close()
	m.url = link.URL
	must(m.buyReport(Purchase{ID: "order"}))
	m.expectPayments(1, 1000)
}

func TestUpgradeAfterThePaymentIsAnUnknownOutcome(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	m.editSeller(func() { m.paidStatus = http.StatusSwitchingProtocols })
	if _, err := m.buyReport(Purchase{ID: "order"}); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Errorf("err = %v, expected an unknown outcome", err)
	}
}

func TestSolanaPaymentOfVersion1HasNoMemo(t *testing.T) {
	m := newMarket(t, api.ChainSolana)
	m.editSeller(func() { m.required = object{"x402Version": 1} })
	m.setOffers(object{"network": "solana", "maxAmountRequired": "1000", "extra": object{"feePayer": otherSolanaAddress}})
	_, _ = m.buyReport(Purchase{ID: "order"}) // The seller reads only the payment header of version 2.
	if memos := must(solana.DecodeTerms(must(m.buyer.Wallet.GetPayment(t.Context(), "order", 0)).Transaction)).Memos; len(memos) > 0 {
		t.Errorf("the transaction has the memos %q, expected none", memos)
	}
}
