package relay

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The preflight reads the balance before the relay reads the first payment's status again.
func TestAmountOfADroppedBlockIsHeldBeforeTheNextStatusRead(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	f.isDropping.Store(true)
	must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
	f.interceptCalls(func(method string, _ []any) any {
		return map[string]any{"getSignatureStatuses": object{"value": []object{{"slot": 1, "confirmationStatus": "confirmed"}}}}[method]
	})
	f.tryAdvancing(2)
	f.restoreServer()
	f.usdcBalances.entries.Purge()
	var violation error
	if getProblemCode(f.requestPreflight("second", 60*api.Dollar)) == "" {
		violation = errors.New("a preflight passes for the funds of a payment that the relay will send again")
	}
	knownbug.ExpectFailure(t, violation)
}
