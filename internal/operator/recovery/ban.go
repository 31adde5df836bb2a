package recovery

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// A ban names a slot. If a newcomer has taken that since the fork, the ban is meant for its predecessor, which is gone anyway.

// selectPossibleForkers returns all operators, except a newcomer to whose epoch no log of a forked shard has switched, and one that
// an earlier attempt at this recovery has spared. That attempt's own log may have switched.
func (p *Participant) selectPossibleForkers(logs map[cluster.Shard][]Log, previous []PreviousPlan) cluster.OperatorSet {
	manifests, possible := p.credentials.Manifests, cluster.AllOperators
	var forkEpoch, provenEpoch api.KeyEpoch
	for _, shardLogs := range logs {
		if shardLogs = selectStoredLogs(shardLogs, nil); !detectFork(shardLogs) {
			continue
		}
		for _, log := range shardLogs {
			if forkEpoch = max(forkEpoch, log.KeyEpoch); log.IsBlocked {
				provenEpoch = max(provenEpoch, log.KeyEpoch)
			}
		}
		possible = manifests.GetContinuingOperators(forkEpoch)
	}
	for _, plan := range previous {
		if len(plan.Spared) > 0 && plan.KeyEpoch > provenEpoch {
			possible &^= cluster.SelectOperators(plan.Spared) & manifests.GetContinuingOperators(plan.KeyEpoch)
		}
	}
	return possible
}
