package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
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
	slowtest.SkipIfShort(t)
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

// forkIntoTwoEpochs has operators 1 and 2 certify one successor with operator 3, and another with operators 4 and 5. Each side
// signs a payment. It returns their chains, and the second payment.
func (r *repeatedRecoveryRun) forkIntoTwoEpochs() (chains [2]*cluster.ManifestChain, signed *payment) {
	r.killAll()
	first, images := r.findNewestChain(), []diskImage{r.nodes[0].storage.disks.clone(), r.nodes[1].storage.disks.clone()}
	for side, running := range [][]*node{r.nodes[:3], {r.nodes[0], r.nodes[1], r.nodes[3], r.nodes[4]}} {
		chains[side] = r.certifyProposal(r.draftProposal(first.GetNewest(), "rrrrr"))
		for i, image := range images {
			r.nodes[i].storage.disks = image.clone()
			r.nodes[i].storage.segments.restoreBackup()
		}
		for _, n := range running {
			n.manifests = chains[side]
		}
		r.runOnly(running...)
		r.runFor(5 * time.Second)
		signed = r.newValidPayment()
		r.sendPayment(signed, api.StatusSigned)
		r.killAll()
	}
	return chains, signed
}

func TestRecoveryChoosesBetweenTwoCertificates(t *testing.T) {
	runScript(t, func(s *scenario) {
		r := newRepeatedRecoveryRun(s, t.TempDir())
		chains, dropped := r.forkIntoTwoEpochs()
		_, err := s.nodes[0].newParticipant().Approve(s.inspectNodes(nil), 0)
		s.require(errors.Is(err, cluster.ErrManifestConflict), "Approve with reports of both chains returned %v", err)
		for _, n := range s.nodes {
			n.manifests = chains[0]
		}
		r.recoverShard(false)
		plan := r.appliedApprovals[0].Plans[0]
		s.require(plan.GetSourceNode() == s.nodes[2].id && len(plan.Seals.Dropped) == 1, "plan = %+v, expected the log of operator 3 and one dropped seal", plan)
		r.reconcileBusiness()
		s.require(r.submitAndWait(dropped).Payment.HasUnknownOutcome(), "the dropped payment has a known outcome")
		s.waitUntil(epochTimeout, "the chosen epoch has retired the first", func() bool { return s.nodes[4].getStatus(0).Progress.OldestEpoch == 1 })
	})
}

func TestRecoveryRejectsNoSuccessorThatHasRetiredAShard(t *testing.T) {
	runScript(t, func(s *scenario) {
		n, competitor := s.nodes[0], s.certifyProposal(s.draftProposal(s.credentials.manifest, "rrrrr"))
		s.startEpoch("rrrrr")
		s.waitForRetirement()
		s.runFor(time.Second)
		s.killAll()
		n.manifests = competitor
		_, err := n.newParticipant().InspectStore(stoppedStore{n.storage}, nil)
		s.require(err != nil && strings.Contains(err.Error(), "has retired the shares"), "InspectStore returned %v", err)
	})
}

func TestRecoveryToAnEpochThatTwoOperatorsHaveErased(t *testing.T) {
	runScript(t, func(s *scenario) {
		backup := s.backUpSecondNode()
		s.startEpoch("rrrrr")
		s.waitForRetirement()
		s.loseAllButBackup(backup)
		erasers := s.nodes[:2]
		for _, n := range erasers {
			n.keyFiles = secrets.NewStore(n.id.Operator(), *n.keyFiles.FindKeyFile(n.manifests.GetNewest()))
		}
		s.runRecoveryTool()
		s.requireRefreshAfterRecovery()
		s.require(!s.hasAlarm(alarm.BadKeyShare, s.nodes...), "an erased key file raised %s", alarm.BadKeyShare)
		s.require(s.hasAlarm(alarm.MissingKeyFile, erasers...), "no dealer raised %s", alarm.MissingKeyFile)
		s.reconcileAndUnfreeze()
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}
