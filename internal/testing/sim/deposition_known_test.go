package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestLeaderThatOmitsOneKindOfWorkIsReplaced(t *testing.T) {
	t.Parallel()
	for name, omitWork := range map[string]func(s *scenario, leader *node){
		"reads": func(s *scenario, leader *node) {
			leader.ignoresRequest = func(request *logformat.Request) bool { return request == nil }
			s.read(0, func(*ledger.Ledger, int64) (ledger.Outcome, error) { return ledger.Outcome{}, nil }, func(response) {})
		},
		"openings": func(s *scenario, leader *node) {
			for _, n := range s.listNodes(cluster.AllOperators.Without(leader.id.Operator())) {
				n.rewrite = func(sent *packet) []*packet { // To all others, this equals a leader that discards the shares.
					if sent.to == leader.id {
						return dropMessages[*peerproto.MaskShares](sent)
					}
					return []*packet{sent}
				}
			}
			s.putPayment(s.newValidPayment(), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				leader := s.findLeader(0)
				omitWork(s, leader)
				s.runFor(20 * time.Second)
				var violation error
				if s.openCallCount > 0 {
					violation = errors.New("a call has no answer after 20 s")
				}
				knownbug.ExpectFailure(t, violation)
				leader.kill()
				s.waitForCalls(completionTimeout)
			})
		})
	}
}
