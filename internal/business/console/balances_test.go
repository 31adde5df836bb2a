package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
)

func TestBalancesNeedARoleAndMayBeUnknown(t *testing.T) {
	admin, _ := startFreezeConsole(t)
	chain, funded, unread := mockchain.New(), api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}}, api.Address{Chain: api.ChainBase}
	must(chain.Fund(funded, 3*api.Dollar))
	server := httptest.NewServer(mockchain.NewHandler(chain))
	defer server.Close()
	c := &caller{Client: admin, Business: "acme", Balances: balance.NewReader(new(cluster.Manifest), map[api.Chain]string{api.ChainSolana: server.URL + "/solana"})}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/balances?address="+funded.String()+"&address="+unread.String(), nil)
	expected := `{"items":[{"address":"` + funded.String() + `","balance":"3.000000"},{"address":"` + unread.String() + `","balance":null,"balance_error":"no RPC URL`
	if body := string(must(api.Encode(must(c.listBalances(request))))); !strings.HasPrefix(body, expected) {
		t.Errorf("the body is %s, expected the prefix %s", body, expected)
	}
	c.Client = admin.WithKey(client.GenerateKey())
	if _, err := c.listBalances(request); !isForbidden(err) {
		t.Errorf("a key without a role got %v, expected forbidden", err)
	}
}
