package sim

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Reaching ledger.MaxSigningPerShard takes a minute, so this test draws the same problem code with the copies of a large vote.
func TestOverloadedAnswerWaitsForNoSealedPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		owner, edited := *s.wallet.business.policy, *s.wallet.policy
		owner.Admins, edited.Version = []api.Key{s.credentials.admin.key, s.credentials.approver.key}, edited.Version+1
		for i, sender := range []actor{s.credentials.admin, s.credentials.approver} {
			owner.BaseVersion, owner.Version, owner.AdminQuorum = owner.Version, owner.Version+1, i+1
			s.submitChange(sender, "PUT", s.wallet.business.getPath(), &owner, func(response) {})
			s.waitForCalls(setupTimeout)
		}
		admin, target, timestamp := s.credentials.admin, s.wallet.getPath()+"/policy", s.getUnixMilli()
		body := append(must(api.Encode(&edited)), bytes.Repeat([]byte{' '}, api.MaxPaymentBodySize)...)
		text := api.AppendSigningText(nil, api.Hash(s.credentials.clusterID), "PUT", target, timestamp, body)
		edit := must(logformat.ParseRequest("PUT", target, admin.key, timestamp, [64]byte(ed25519.Sign(admin.private, text)), body))
		isOverloaded := func() bool {
			problem := s.submitTo(s.nodes[0], edit).Problem
			return problem != nil && problem.Code == api.ProblemOverloaded
		}
		for copyCount := 1; !isOverloaded(); copyCount++ {
			s.require(copyCount < 10, "%d copies of the edit were accepted", copyCount)
		}
		release := holdMessages[*peerproto.MaskShares](s)
		s.putPayment(s.newValidPayment(), nil)
		s.waitUntil(time.Second, "the payment is sealed", func() bool { return s.coverage["held message"] > 0 })
		s.require(isOverloaded(), "the answer waits for the sealed payment")
		release()
	})
}
