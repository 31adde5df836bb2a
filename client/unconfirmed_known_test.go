package client_test

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The fixture's wallet has three holders.
func TestReadWithholdsAnAddressWithThreeHolders(t *testing.T) {
	f := newFixture(t)
	var violation error
	if wallet, err := f.admin.GetWallet(t.Context(), "acme", "travel"); err == nil && wallet.Address != (api.Address{}) {
		violation = fmt.Errorf("the read returned the address, although operators %v lack the key", wallet.UnconfirmedOperators)
	}
	knownbug.ExpectFailure(t, violation)
}
