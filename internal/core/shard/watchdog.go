package shard

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/watchdog"
)

// OfferCall reports a call that the shard's leader has not answered. It does not block.
func (s *Shard) OfferCall(call *watchdog.Call) { s.offeredCall.Store(call) }

// tickWatchdog tracks all work that the leader owes, and stops following a deposed leader.
func (m *member) tickWatchdog() {
	view, leader, offered := m.set.Peers.GetView(), m.status.Leader, m.shard.offeredCall.Swap(nil)
	reported := view.GetShard(m.shard.id)
	if m.replica.SetDeposed(reported.Deposed | reported.BehindSlowLinks); leader != 0 && reported.BehindSlowLinks.Contains(leader.Operator()) {
		m.replica.CampaignIfLeader(leader)
	}
	if m.watchdog.Tick(leader, reported.Deposed) {
		m.logger.Warn("deposing a leader whose work three operators find overdue", "leader", leader)
		m.replica.CampaignIfLeader(leader)
	}
	if m.status.IsTrusted() && leader != 0 && leader != m.set.config.Self && m.set.hasCorrectClock() {
		allowance := 3*view.ComputeQuorumLatency() + view.ExpectedSilence
		m.calls.Tick(&m.watchdog, callHost{m}, offered, allowance)
		m.switcher.TrackDueStep(&m.watchdog, allowance)
		m.resharingObligation.Track(m.now, m.ledger, &m.watchdog)
	}
	if accused := m.watchdog.GetAccused(); accused != m.status.Accused {
		m.status.Accused = accused
		m.set.isStatusStale.Store(true)
	}
}

// callHost is a member as its watchdog.CallTracker sees it.
type callHost struct{ *member }

func (h callHost) IsAuthentic(request *logformat.Request) bool {
	return logformat.VerifyRequests(h.set.clusterID, []*logformat.Request{request})[0]
}

func (h callHost) Precheck(request *logformat.Request) (ledger.Outcome, bool, error) {
	clusterTime, _ := h.set.Peers.GetClusterTime()
	return h.ledger.Precheck(request, clusterTime)
}

func (h callHost) GetAppliedIndex() uint64 { return h.status.Applied }

func (h callHost) ListOtherFollowers() []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(h.status.Voters[:]), func(node cluster.NodeID) bool {
		return node == 0 || node == h.status.Leader || node == h.set.config.Self
	})
}
