package client_test

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The fixture's wallet has three holders.
func TestOpenedWalletWithholdsAnAddressWithThreeHolders(t *testing.T) {
	var violation error
	if address := newFixture(t).wallet.Address(); address != api.WithheldAddress {
		violation = fmt.Errorf("the opened wallet returned the address %s", address)
	}
	knownbug.ExpectFailure(t, violation)
}
