package peers

import "github.com/cuvane/cuvane/internal/core/cluster"

// SignerSet describes who can sign in one shard. Placement, elections, readiness and `cuvane status` all decide
// with it whether the shard can sign under a given leader.
type SignerSet struct {
	// Available holds the operators whose replicas could sign if there were no bans.
	Available cluster.OperatorSet
	// bans holds the operators that operator i has banned at index i-1.
	bans [cluster.OperatorCount]cluster.OperatorSet
}

// AddBans records that operator takes part in no round that one of banned coordinates or signs in.
func (s *SignerSet) AddBans(operator cluster.Operator, banned cluster.OperatorSet) {
	s.bans[operator-1] |= banned
}

// AllowsRound reports whether the bans permit a round of signers that leader coordinates.
func (s *SignerSet) AllowsRound(leader cluster.Operator, signers cluster.OperatorSet) bool {
	banned := s.bans[leader-1] & signers
	for signer := range signers.All() {
		banned |= s.bans[signer-1]
	}
	return banned&signers.With(leader) == 0
}

// FindSigners returns the operators that can sign in some round that leader coordinates. It is empty if there is no
// such round. No report of two operators can remove the other three from it, if one of those leads.
func (s *SignerSet) FindSigners(leader cluster.Operator) (signers cluster.OperatorSet) {
	if s.bans == [cluster.OperatorCount]cluster.OperatorSet{} && s.Available.Len() >= cluster.Threshold {
		return s.Available
	}
	for round := range cluster.AllOperators {
		if round&^s.Available == 0 && round.IsQuorum() && s.AllowsRound(leader, round) {
			signers |= round
		}
	}
	return signers
}

// FindAllSigners returns the operators that can sign under some available leader.
func (s *SignerSet) FindAllSigners() (signers cluster.OperatorSet) {
	for leader := range s.Available.All() {
		if signers |= s.FindSigners(leader); signers == s.Available {
			break
		}
	}
	return signers
}

// CanSign reports whether the shard can sign under some leader.
func (s *SignerSet) CanSign() bool { return s.FindAllSigners() != 0 }

// ExcludesLeader reports whether the shard can sign, but not under leader.
func (s *SignerSet) ExcludesLeader(leader cluster.Operator) bool {
	return s.FindSigners(leader) == 0 && s.CanSign()
}

// collectSigners computes ShardView.Signers.
func (v *View) collectSigners() {
	for i := range v.Peers {
		peer := &v.Peers[i]
		operator, hasCorrectClock := peer.ID.Operator(), v.HasCorrectClock(peer)
		for _, status := range peer.Status.Shards {
			if !peer.IsResponsive || int(status.Shard) >= len(v.shards) {
				continue
			}
			signers, equallyHealthy := &v.shards[status.Shard].Signers, &v.shards[status.Shard].byHealth[peer.Status.Health]
			if signers.AddBans(operator, peer.Status.Banned); status.IsCaughtUp && hasCorrectClock {
				signers.Available, *equallyHealthy = signers.Available.With(operator), equallyHealthy.With(operator)
			}
		}
	}
}
