package coordinator

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// roundDraft collects members that one round can sign: those with equal seeds, whose keys three operators all hold.
// The members of a block differ in that only during a resharing, or while operators lack shares.
type roundDraft struct {
	request peerproto.SignRequest
	holders cluster.OperatorSet
}

func newRoundDraft(index uint64, capacity int) roundDraft {
	capacity = min(capacity, peerproto.MaxBlockSize)
	return roundDraft{holders: cluster.AllOperators, request: peerproto.SignRequest{
		Index: index, Members: make([]peerproto.RoundMember, 0, capacity), Verified: make([]*logformat.Request, 0, capacity),
	}}
}

// tryAddMember reports whether the round takes member, whose keys holders have.
func (d *roundDraft) tryAddMember(member peerproto.RoundMember, verified *logformat.Request, keys logformat.SigningKeys, holders cluster.OperatorSet) bool {
	r := &d.request
	//guard:reject K4 TestRoundTakesOnlyMembersWithItsSeedsAndThreeCommonHolders
	isUnfit := keys.Seeds != r.Seeds || (d.holders&holders).Len() < cluster.Threshold || len(r.Members) == peerproto.MaxBlockSize
	if len(r.Members) > 0 && isUnfit {
		return false
	}
	member.KeyBatch, r.Seeds, d.holders = keys.KeyBatch, keys.Seeds, d.holders&holders
	r.Members, r.Verified = append(r.Members, member), append(r.Verified, verified)
	return true
}

// getAvailableSigners returns the operators that are connected, caught up, responsive and not banned.
func (c *Coordinator) getAvailableSigners() (available cluster.OperatorSet) {
	for operator := range (cluster.AllOperators &^ c.service.config.Bans.Get()).All() {
		if rank := c.getRanking().ranks[operator-1]; rank != 0 && rank&penaltySilent == 0 {
			available = available.With(operator)
		}
	}
	return available
}

// getAvailability returns the result of getAvailableSigners, with the key files that each voter reports.
func (c *Coordinator) getAvailability() ledger.Availability {
	availability, view := ledger.Availability{Operators: c.getAvailableSigners()}, c.service.config.Peers.GetView()
	for i, voter := range c.status.Voters {
		if peer := view.GetPeer(voter); peer != nil {
			availability.FirstKeyEpochs[i] = peer.Status.FirstKeyEpoch
		}
	}
	return availability
}

// restartBlocksWithNewHolders ends the backoff and the blame of the rounds that failed for lack of keys, as those of a
// new wallet do until its epoch has seeds.
func (c *Coordinator) restartBlocksWithNewHolders() {
	for _, b := range c.blocks {
		if !b.lacksHolders || b.phaseCounts[phaseSigning] == 0 {
			continue
		}
		first, availability := b.members[slices.IndexFunc(b.members, func(p *payment) bool { return p.phase == phaseSigning })], c.getAvailability()
		if _, holders := c.config.Ledger.SelectKeys(first.evaluation.Key, availability); (holders & availability.Operators).Len() >= cluster.Threshold {
			c.stopSigning(b)
			b.roundTimer, b.failureCounts, b.abandonedSigners, b.lacksHolders = retryTimer{}, [cluster.OperatorCount]uint8{}, 0, false
			c.markChanged(b)
		}
	}
}
