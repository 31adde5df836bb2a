package recovery

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// Operator 5 is a newcomer in epoch 1.
func TestBanSparesANewcomerThatCannotHaveForked(t *testing.T) {
	p := &Participant{credentials: &secrets.Credentials{Manifests: clustertest.NewFirstEpoch().DraftSuccessor("rrrrn").BuildChain()}}
	earlierAttempt := []PreviousPlan{{Spared: []int{5}, KeyEpoch: 1}}
	for name, test := range map[string]struct {
		logs     map[cluster.Shard][]Log
		previous []PreviousPlan
		isSpared bool
	}{
		"fork before its epoch":          {logs: map[cluster.Shard][]Log{0: {{IsBlocked: true}}}, isSpared: true},
		"another shard has switched":     {logs: map[cluster.Shard][]Log{0: {{IsBlocked: true}}, 1: {{KeyEpoch: 1}}}, isSpared: true},
		"repeated recovery":              {logs: map[cluster.Shard][]Log{0: {{KeyEpoch: 1}}}, previous: earlierAttempt, isSpared: true},
		"repeated beside a dropped side": {logs: map[cluster.Shard][]Log{0: {{KeyEpoch: 1}, {IsBlocked: true}}}, previous: earlierAttempt, isSpared: true},
		"later fork in its own epoch":    {logs: map[cluster.Shard][]Log{0: {{KeyEpoch: 1, IsBlocked: true}}}, previous: earlierAttempt},
		"no fork and no earlier attempt": {logs: map[cluster.Shard][]Log{0: {{KeyEpoch: 1}}}},
	} {
		if possible := p.selectPossibleForkers(test.logs, test.previous).ListNumbers(); slices.Contains(possible, 5) == test.isSpared || !slices.Contains(possible, 2) {
			t.Errorf("%s: the possible forkers are %v, expected isSpared = %t for operator 5 alone", name, possible, test.isSpared)
		}
	}
}
