package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Each duplicate is an entry that reads another old payment, and every quorum needs the follower with the slow store.
func TestDuplicatesOfOldPaymentsDelayNoOtherPaymentBesideASlowStore(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * dailyCap)
		oldPayments := make([]*payment, 100)
		for i := range oldPayments {
			for range 5 { // A page holds fewer payments.
				oldPayments[i] = s.newValidPayment()
				s.pay(oldPayments[i], api.StatusSigned)
			}
		}
		s.signOldPayment()
		followers := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == s.findLeader(0) })
		followers[1].kill()
		followers[2].kill()
		s.runFor(2 * time.Second)
		followers[0].storage.segments.delay = 200 * time.Millisecond
		var duplicates []*attemptResult
		for i, old := range oldPayments {
			s.schedule(time.Duration(i)*20*time.Millisecond, func() { duplicates = append(duplicates, s.submitOnce(old, fmt.Sprint("duplicate-", i))) })
		}
		s.requireSigning(4*time.Second, 2*time.Second)
		for _, duplicate := range duplicates {
			s.require(duplicate.payment != nil && duplicate.payment.Reason.Code == api.ReasonDuplicateTransaction, "a duplicate got %+v", duplicate)
		}
	})
}
