package x402

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

func TestShortOfferIsSignedWithTheValidityThatFacilitatorsNeed(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	for _, seconds := range []int{1, 5} {
		requestID := fmt.Sprint("order-", seconds)
		m.setOffers(object{"maxTimeoutSeconds": seconds})
		must(m.buyReport(Purchase{ID: requestID}))
		payment := must(m.buyer.Wallet.GetPayment(t.Context(), requestID, 0))
		validBefore := int64(must(evm.DecodeReplayTerms(payment.Transaction)).Authorization.ValidBefore)
		if remaining := validBefore - payment.CreatedAt.Unix(); remaining < 6 {
			t.Errorf("an offer of %d s leaves %d s, expected at least 6", seconds, remaining)
		}
	}
}

func TestOfferWhosePayeeLostItsAccountIsNotPayable(t *testing.T) {
	m := newMarket(t, api.ChainSolana)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"result":{"value":{"owner":%q,"data":[%q,"base64"]}}}`, otherSolanaAddress, base64.StdEncoding.EncodeToString(slices.Repeat([]byte{9}, 64)))
	}))
	defer server.Close()
	m.buyer.RPCURL = server.URL
	if _, err := m.buyReport(Purchase{ID: "order"}); !hasType[*NoPayableOfferError](err) || len(m.payments) > 0 {
		t.Errorf("Fetch = %v after %d payments, expected a NoPayableOfferError after none", err, len(m.payments))
	}
}
