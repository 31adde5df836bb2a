package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// interceptKeyMessages makes n drop its key messages of some kinds, before any earlier rewrite applies.
// It returns a pointer to the last one dropped.
func (n *node) interceptKeyMessages(kinds ...logformat.KeyMessageKind) *peerproto.KeyProposal {
	last, earlier := new(peerproto.KeyProposal), n.rewrite
	n.rewrite = func(sent *packet) []*packet {
		_, message, err := peerproto.DecodeMessage(sent.data)
		mustSucceed(err)
		if proposal, isProposal := message.(*peerproto.KeyProposal); isProposal && slices.Contains(kinds, proposal.Kind) {
			*last = *proposal
			return nil
		}
		if earlier != nil {
			return earlier(sent)
		}
		return []*packet{sent}
	}
	return last
}

// getAddedBatch returns the key batch of the first wallet that a script has added.
func (s *scenario) getAddedBatch() *ledger.KeyBatch { return s.monitor.references[0].getKeys(2) }

// addWalletWhileTwoAreDown creates a wallet without operators 4 and 5, and then starts them.
func (s *scenario) addWalletWhileTwoAreDown() {
	s.nodes[3].kill()
	s.nodes[4].kill()
	s.wallet = s.addWallet(dailyCap)
	s.nodes[3].start()
	s.nodes[4].start()
}

func TestLateRepairRequestKeepsTheRepairedShare(t *testing.T) {
	runScript(t, func(s *scenario) {
		helper, victim := s.nodes[2], s.nodes[4]
		s.nodes[1].corruptDealings(cluster.NewOperatorSet(5))
		s.addWalletWhileTwoAreDown()
		helper.interceptKeyMessages(logformat.KeyRepair)
		s.waitUntil(setupTimeout, "the victim requests a repair", func() bool { return s.getAddedBatch().GetRepair(5) != nil })
		retry := victim.interceptKeyMessages(logformat.KeyRepairRequest)
		s.runFor(time.Second)
		*retry = peerproto.KeyProposal{} // This discards any repeat of the first request.
		s.waitUntil(setupTimeout, "the repair times out", func() bool { return retry.Kind != 0 })
		helper.rewrite = nil
		s.waitUntil(setupTimeout, "the victim confirms", func() bool { return s.getAddedBatch().Confirmed.Contains(5) })

		s.nodes[1].kill()
		helper.kill()
		victim.rewrite = nil
		victim.process.Send(s.nodes[0].id, 0, retry)
		s.runFor(time.Second)
		victim.kill()
		victim.start()
		s.runFor(5 * time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}
