package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

func (s *scenario) backUpSecondNode() diskImage {
	s.nodes[1].kill()
	defer s.healAll()
	return s.nodes[1].storage.disks.clone()
}

// loseAllButBackup stops all nodes, and leaves only backup, on the second one.
func (s *scenario) loseAllButBackup(backup diskImage) {
	s.killAll()
	s.monitor.references = nil // The recovered log lacks committed entries.
	for _, n := range s.nodes {
		if n != s.nodes[1] { // A backup includes the history segments.
			n.storage.wipe()
		}
	}
	s.nodes[1].storage.disks, s.nodes[1].storage.trust = backup, disk.TrustRestored
}

// requireRefreshAfterRecovery starts the nodes, and requires a frozen business and a retirement.
func (s *scenario) requireRefreshAfterRecovery() {
	for _, n := range s.nodes {
		n.start()
	}
	s.waitForRecovery(cluster.AllOperators)
	s.runFor(5 * time.Second)
	var status ledger.EpochStatus
	s.read(0, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
		status = state.GetEpochStatus()
		outcome.BusinessPolicy, err = state.GetBusiness(s.credentials.admin.key, s.businesses[0].name, now)
		return outcome, err
	}, func(response) {})
	s.waitForCalls(completionTimeout)
	s.require(status.OldestEpoch == s.findNewestChain().GetNewest().Epoch, "the status is %+v, expected a retirement in the newest epoch", status)
}

func TestRecoveryTakesPlaceInTheNewestKnownEpoch(t *testing.T) {
	runScript(t, func(s *scenario) {
		backup, firstChain := s.backUpSecondNode(), s.findNewestChain()
		for _, states := range []string{"rrrrn", "rrrrr"} {
			s.startEpoch(states)
			s.waitForRetirement()
		}
		s.loseAllButBackup(backup)
		s.nodes[1].manifests = firstChain
		reports := s.inspectNodes(nil)
		_, err := s.nodes[1].newParticipant().Approve(reports, 0)
		s.require(err != nil && strings.Contains(err.Error(), "key epoch 0, expected 2"), "Approve with a report of the first epoch returned %v", err)
		_, err = s.departedNodes[0].newParticipant().Approve(reports[2:], 0)
		s.require(err != nil && strings.Contains(err.Error(), "has no slot"), "Approve by the departed operator returned %v", err)
		s.recoverFromReports(s.inspectNodes(reports))
		s.nodes[1].manifests = s.findNewestChain()
		s.requireRefreshAfterRecovery()
	})
}

func TestRecoveryRefusesABackupWhoseKeyFilesAreErased(t *testing.T) {
	runScript(t, func(s *scenario) {
		oldBackup := s.backUpSecondNode()
		s.startEpoch("rrrrr")
		s.waitForRetirement()
		s.runFor(10 * time.Second)
		newBackup := s.backUpSecondNode()
		s.loseAllButBackup(oldBackup)
		for _, n := range s.nodes[:cluster.Threshold] {
			n.keyFiles = secrets.NewStore(n.id.Operator(), *n.keyFiles.FindKeyFile(n.manifests.GetNewest()))
		}
		_, err := s.nodes[0].newParticipant().Approve(s.inspectNodes(nil), 0)
		s.require(err != nil && strings.Contains(err.Error(), "operators [1 2 3] lack"), "Approve with the old backup returned %v", err)
		s.loseAllButBackup(newBackup)
		s.runRecoveryTool()
		s.requireRefreshAfterRecovery()
	})
}

func TestRecoveryLearnsTheEpochFromTheLog(t *testing.T) {
	runScript(t, func(s *scenario) {
		backup, firstChain := s.backUpSecondNode(), s.findNewestChain()
		s.startEpoch("rrrrr")
		// The backup gains the entries of the switch, without their commit.
		log := synchronousLog{backup[0].Log(), backup[0]}
		log.Append(disk.LogWrite{Entries: s.monitor.references[0].entries[must(log.Load()).LastIndex:]}, mustSucceed)
		s.loseAllButBackup(backup)
		s.nodes[1].manifests = firstChain
		report := s.inspectNodes(nil)[1]
		s.require(len(report.Successors) == 1 && report.Logs[0].KeyEpoch == 0, "the report has %d certificates, expected the uncommitted one", len(report.Successors))
	})
}

func TestRecoveryFromABackupAtEachStepOfAnEpoch(t *testing.T) {
	for entryCount := range uint64(26) {
		t.Run(fmt.Sprint(entryCount), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				committed := s.monitor.references[0].ledger
				index := committed.GetHead().Index + entryCount
				s.submitProposal(s.draftProposal(s.credentials.manifest, "rrrcn"))
				for committed.GetHead().Index <= index && !committed.IsRetired(0) {
					s.runFor(100 * time.Microsecond)
				}
				backup := s.backUpSecondNode()
				s.waitForSwitch(1)
				s.waitForRetirement()
				s.loseAllButBackup(backup)
				s.runRecoveryTool()
				s.requireRefreshAfterRecovery()
			})
		})
	}
}
