package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// draftAbandoningProposal is draftProposal with AbandonsUnconfirmed.
func (s *scenario) draftAbandoningProposal(states string) *cluster.Proposal {
	predecessor := s.findNewestChain().GetNewest()
	proposal := s.draftProposal(predecessor, states)
	successor := proposal.Manifest
	successor.AbandonsUnconfirmed = true
	proposal.Approvals = []cluster.EpochApproval{cluster.SignApproval(successor, s.credentials.platform.private, s.getUnixMilli())}
	for operator := range successor.SelectSlots(cluster.SlotRotated).All() {
		identity := s.credentials.keyFiles[operator-1].FindKeyFile(predecessor).Identity
		proposal.Approvals = append(proposal.Approvals, cluster.SignApproval(successor, identity, s.getUnixMilli()))
	}
	return proposal
}

// deleteSegments removes the segments of shard id from the node's store.
func (n *node) deleteSegments(id cluster.Shard) {
	store, retained := &n.storage.segments.Store, map[string][]byte{}
	for _, name := range store.ListNames() {
		if !strings.Contains(name, fmt.Sprintf("/shard-%05d/", id)) {
			retained[name] = store.GetObject(name)
		}
	}
	store.DeleteAll()
	for name, data := range retained {
		mustSucceed(store.Put(name, data))
	}
}

// Operators 1 and 2 cannot copy the segments of shard 0, so only two continuing operators have them.
func TestLostSegmentOfAnotherShardSkipsNoCheckOfTheHistory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, isOtherShardLost := range []bool{false, true} {
		runScenario(t, 1, func(w *world) {
			s := newScenarioWithShards(w, 0, 2)
			s.createBusiness(1)
			s.waitForCalls(setupTimeout)
			for _, owner := range s.businesses {
				for slices.ContainsFunc(s.nodes, func(n *node) bool { return len(must(history.ListSegments(n.storage.disks[owner.shard].State()))) == 0 }) {
					s.createWallets(owner, api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: dailyCap})
					s.waitForCalls(setupTimeout)
					s.wallet = s.wallets[len(s.wallets)-1]
					s.pay(s.newValidPayment(), api.StatusSigned)
					s.runFor(time.Second)
				}
			}
			s.runFor(7 * time.Second)
			start := s.getTime()
			for _, n := range s.nodes {
				if n.stopCleanly(); isOtherShardLost {
					n.deleteSegments(1)
				}
			}
			for _, n := range s.nodes[:2] {
				n.deleteSegments(0)
				n.rewrite = dropMessages[*peerproto.SegmentRequest]
			}
			for _, n := range s.nodes {
				n.start()
			}
			s.endOutage(cluster.AllOperators, start)
			s.runFor(5 * time.Second)
			s.require(!s.nodes[0].getStatus(0).History.IsComplete() && !s.nodes[1].getStatus(0).History.IsComplete(), "operator 1 or 2 has the segments of shard 0")
			s.submitProposal(s.draftAbandoningProposal("rrrrn"))
			s.runFor(3 * time.Second)
			s.require(s.findNewestChain().GetNewest().Epoch == 0, "the replacement has a certificate, although only two continuing operators have the segments of shard 0")
			s.nodes[0].rewrite, s.nodes[1].rewrite = nil, nil
			s.waitForSwitch(1)
		})
	}
}
