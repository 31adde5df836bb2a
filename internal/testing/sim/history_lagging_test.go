package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Operator 5 has a certificate, misses several segments of hashes, and cannot catch up.
func TestLaggingOperatorsHeadsNeedNoStore(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * dailyCap)
		lagging := s.nodes[4]
		s.nodes[2].kill()
		s.nodes[3].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.startInOrder(s.nodes[2:4]...)
		s.runFor(2 * time.Second)
		lagging.stopCleanly()
		s.runFor(time.Second)
		s.extendLog([]*node{s.findLeader(0)}, s.nodes[0].getStatus(0).Applied+300)
		s.runFor(10 * time.Second)

		start := s.getTime()
		s.stopStores()
		for _, n := range s.nodes[:4] {
			n.stopCleanly()
		}
		lagging.rewrite = dropMessages[*peerproto.ReplicaMessage]
		for _, n := range s.nodes {
			n.start()
		}
		s.runFor(5 * time.Second)
		s.endOutage(cluster.AllOperators, start)
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
	})
}
