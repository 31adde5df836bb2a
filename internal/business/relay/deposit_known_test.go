package relay

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestDepositIsHeldForAnUnfundedDelivery(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	must(f.acceptDelivery(f.signPayment("unfunded", 200*api.Dollar)))
	f.tryAdvancing(minRejectionCount)
	must(f.verifier.Fund(f.wallet.Address, 100*api.Dollar))
	var violation error
	if getProblemCode(f.requestPreflight("second", 200*api.Dollar)) == "" {
		violation = errors.New("a preflight passes for funds that the next attempt of a delivery spends")
	}
	knownbug.ExpectFailure(t, violation)
}
