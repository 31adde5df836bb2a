package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestPredecessorsKeyFileLetsThreeOperatorsReshare(t *testing.T) {
	slowtest.SkipIfShort(t)
	const honest cluster.OperatorSet = 0b11001
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes[1:3] {
			n.isDishonest, n.rewrite = true, dropMessages[*peerproto.KeyProposal]
		}
		hasHonestHolders := func() bool {
			_, holders := s.monitor.references[0].ledger.SelectKeys(state.KeyRef{Batch: 1}, ledger.Availability{Operators: honest})
			return holders&honest == honest
		}
		s.startEpoch("rrrrn")
		s.runFor(time.Minute)
		s.require(!hasHonestHolders(), "two holders have reshared the wallet")
		s.nodes[4].keyFiles.AddKeyFile(*s.departedNodes[0].keyFiles.FindKeyFile(s.credentials.manifest))
		s.waitUntil(2*time.Minute, "the newcomer has its share", hasHonestHolders)
		s.nodes[1].kill()
		s.nodes[2].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}
