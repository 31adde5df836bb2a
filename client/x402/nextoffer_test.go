package x402

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestOfferWithAnUnusablePayeeIsSkipped(t *testing.T) {
	const tokenProgram = "TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA"
	m := newMarket(t, api.ChainSolana)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		account := "null"
		if strings.Contains(string(must(io.ReadAll(request.Body))), otherSolanaAddress) {
			account = fmt.Sprintf(`{"owner":%q,"data":[%q,"base64"]}`, tokenProgram, base64.StdEncoding.EncodeToString(make([]byte, 165)))
		}
		fmt.Fprintf(writer, `{"result":{"value":%s}}`, account)
	}))
	defer server.Close()
	m.buyer.RPCURL = server.URL
	policy := must(m.admin.GetWallet(t.Context(), "acme", "buyer")).Policy
	policy.Version, policy.Payees = policy.Version+1, append(policy.Payees, must(api.ParseAddress(otherSolanaAddress)))
	must(m.admin.PutWalletPolicy(t.Context(), "acme", "buyer", policy))
	m.setOffers(object{"amount": "1", "payTo": otherSolanaAddress}, object{"amount": "2"})
	if payment := must(m.buyReport(Purchase{ID: "order"})); payment.Intent.Amount != 2 {
		t.Errorf("the amount is %d, expected the second offer's 2", payment.Intent.Amount)
	}
}
