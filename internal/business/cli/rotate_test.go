package cli_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestRevocationCoversNewWallets(t *testing.T) {
	runCommand, forge, _ := startProxiedBusiness(t)
	runCommand(0, "wallet create generating late ready --agent agent --per-payment-limit 5 --daily-cap 10 --payee", solanaPayee)

	// The lists show "generating" as if it had no key yet, and "late" as if it were created during the first rotation.
	var hasRotated atomic.Bool
	forge.Store(new(forgery(func(response *http.Response, body string) string {
		target := response.Request.URL
		if strings.HasSuffix(target.Path, "/agent-rotations") {
			hasRotated.Store(true)
		}
		var page api.Page[api.Wallet]
		if !strings.HasSuffix(target.Path, "/wallets") || api.Decode([]byte(body), &page) != nil {
			return body
		}
		page.Items = slices.DeleteFunc(page.Items, func(wallet api.Wallet) bool {
			return wallet.ID == "generating" && target.Query().Get("include") != "generating" || wallet.ID == "late" && !hasRotated.Load()
		})
		return string(must(api.Encode(page)))
	})))
	runCommand(0, "agent revoke agent --yes")
	forge.Store(nil)
	runCommand(8, "agent revoke agent --yes")
}
