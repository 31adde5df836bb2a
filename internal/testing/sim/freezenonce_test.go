package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/recovery"
)

// The source's clock is a day ahead at the first recovery. The backup has that freeze after its commit index, with the signature
// of the first key epoch.
func TestRecoveryAfterAKeyEpochExceedsTheNonceOfAnUncommittedFreeze(t *testing.T) {
	runScript(t, func(s *scenario) { s.recoverFromUncommittedFreeze("rrrrr") })
}

func TestNewcomersRecoveryFreezesAfterAnUncommittedFreezeOfItsPredecessor(t *testing.T) {
	runScript(t, func(s *scenario) { s.recoverFromUncommittedFreeze("rnrrr") })
}

// recoverFromUncommittedFreeze passes epochStates to startEpoch between the two recoveries.
func (s *scenario) recoverFromUncommittedFreeze(epochStates string) {
	source := s.nodes[1]
	s.loseAllButBackup(s.backUpSecondNode())
	approvals := s.approvePlans(s.inspectNodes(nil))
	readFastClock := func() time.Time { return s.startTime.Add(s.now + 24*time.Hour) }
	participant := recovery.NewParticipantWithKeys(&config.Node{NodeNumber: source.id.Number()}, source.manifests, source.keyFiles, s.logger, readFastClock, audit.VerifyState)
	must(participant.ApplyToStore(stoppedStore{source.storage}, nil, approvals))
	backup := source.storage.disks.clone()
	s.startInOrder(s.nodes...)
	s.waitForRecovery(cluster.AllOperators)
	s.startEpoch(epochStates)
	s.waitUntil(epochTimeout, "all nodes know the second key epoch", func() bool {
		return !slices.ContainsFunc(s.nodes, func(n *node) bool {
			return n.manifests.GetNewest().Epoch == 0 || n.process.set.GetCredentials().HasDeparted()
		})
	})

	s.loseAllButBackup(backup)
	s.runRecoveryTool()
	s.requireRefreshAfterRecovery()
}
