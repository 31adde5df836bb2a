package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// The evaluation's age, here that of a short outage, must not add to the error of the signer's clock.
func TestSignerWithAFastClockSignsAnAgedEvaluation(t *testing.T) {
	runLoneRogue(t, func(r *rogue, follower *node) {
		open := r.reserveValidPayment()
		r.runFor(12 * time.Second)
		follower.clockOffset = api.MaxClockSkew - 8*time.Second
		r.require(r.obtainsShare(follower, open.ID, open.Evaluation.Index), "no share at a clock offset of %v", follower.clockOffset)
	})
}
