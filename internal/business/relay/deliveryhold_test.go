package relay

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestAmountIsHeldWhileItsPaymentIsSent(t *testing.T) {
	for name, applyFault := range map[string]func(d *delivery){
		"a lagging server rejects it": func(d *delivery) {
			for range 2 * minRejectionCount {
				d.recordAttempt(errors.New("Blockhash not found"))
			}
		},
		"its block is dropped": func(d *delivery) {
			d.recordInclusion("dropped", 1)
			d.forgetInclusion()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothChains(t, func(f *fixture) {
				applyFault(must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar))))
				f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
				f.advanceUntilIdle()
				f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
			})
		})
	}
}
