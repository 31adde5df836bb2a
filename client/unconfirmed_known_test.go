package client_test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The fixture's wallet has three holders.
func TestHTTPReadWithholdsAnAddressWithThreeHolders(t *testing.T) {
	f := newFixture(t)
	var hasAddress atomic.Bool
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		answer := forward()
		hasAddress.CompareAndSwap(false, strings.Contains(answer.body, f.wallet.PayerAddress().String()))
		return answer
	})
	must(f.admin.GetWallet(t.Context(), "acme", "travel"))
	var violation error
	if hasAddress.Load() {
		violation = errors.New("the node's answer has the address")
	}
	knownbug.ExpectFailure(t, violation)
}
