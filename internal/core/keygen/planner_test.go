package keygen

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/watchdog"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/dkg/dkgtest"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (s *testShard) expectNewBatchCount(minimum, maximum logformat.KeyBatchID) {
	s.t.Helper()
	status := s.getLedger().GetEpochStatus()
	if count := status.LastBatch - status.LastOldBatch; count < minimum || count > maximum {
		s.t.Fatalf("the epoch has %d batches, expected %d to %d", count, minimum, maximum)
	}
}

// corruptDealings makes dealer send wrong shares to victims or, if there are none, deal other keys.
func (s *testShard) corruptDealings(dealer cluster.Operator, victims cluster.OperatorSet) {
	s.editMessage = func(message *logformat.KeyMessage) bool {
		if message.Operator != dealer || message.Kind != logformat.KeyDealing {
			return true
		}
		r := s.replicas[dealer-1]
		batch := r.ledger.FindKeySummary(message.Batch)
		var shares []group.Scalar
		var constantTerms []group.FieldElement
		for _, member := range batch.Members {
			source := must(r.participant.config.Keyring.LoadShares(must(r.ledger.GetKeyBatch(member.Source.Batch))))
			shares = append(shares, source[member.Source.Index:][:member.KeyCount]...)
		}
		if shares != nil && victims != 0 {
			constantTerms = must(dkg.WeightShares(batch.Batch, batch.Dealers, dealer, shares))
		}
		data := must(dkgtest.DealBadShares(s.random, batch.Batch, dealer, victims, constantTerms...))
		*message = batch.SignMessage(s.epoch.Manifest, 0, s.epoch.Identities[dealer-1], dealer, logformat.KeyDealing, data)
		return true
	}
}

func TestRefreshMergesBatchesOfEachCurve(t *testing.T) {
	s := newTestShard(t, 1, 1, 2, 3, 1, dkg.MaxKeys+1)
	for _, states := range []string{"rrrrr", "rrrcn"} {
		s.startEpoch(states)
		s.expectRefresh(time.Second / 2)
		s.expectNewBatchCount(4, 4) // Seeds, a full batch, and the remainder on each curve.
	}
}

func TestRefreshSurvivesARestartAtEveryStep(t *testing.T) {
	s := newTestShard(t, 1, 2, 2)
	s.createWallets(api.ChainBase, 1)
	s.startEpoch("rrrrn")
	for range 20 {
		for operator := range cluster.AllOperators.All() {
			must(0, s.replicas[operator-1].ledger.Flush())
			if operator != s.leader { // A new leader replaces each batch that lacks a dealing.
				s.restartReplica(operator)
			}
		}
		s.runTick()
	}
	s.expectRefresh(0)
}

func TestRandomFaultsDuringEpochs(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range byte(8) {
		s := newTestShard(t, seed, 2, 1, 1)
		random := rand.New(s.random)
		s.editMessage = func(*logformat.KeyMessage) bool { return random.IntN(8) > 0 }
		for _, states := range []string{"rrrrr", "rrrcn", "rrrrc"} {
			s.createWallets(api.ChainSolana, 1)
			s.runFor(time.Duration(random.IntN(3)) * testTick)
			s.startEpoch(states)
			for range random.IntN(100) {
				switch operator := cluster.Operator(1 + random.IntN(cluster.OperatorCount)); random.IntN(30) {
				case 0:
					s.running = s.running.With(operator)
					s.electLeader(operator)
				case 1:
					s.running = cluster.OperatorSet(random.IntN(32) | random.IntN(32)).With(s.leader)
				case 2, 3:
					s.restartReplica(operator)
				case 4, 5, 6, 7, 8, 9:
					must(0, s.replicas[operator-1].ledger.Flush())
				}
				s.runTick()
			}
		}
		s.running = cluster.AllOperators
		s.expectRefresh(time.Minute)
	}
}

func TestThreeOperatorsReshareAndTheAbsentOnesAcceptLater(t *testing.T) {
	s := newTestShard(t, 1, 2, 2)
	s.running = 0b01101
	s.startEpoch("rrrrn")
	s.runFor(time.Minute)
	s.expectSigners(s.running)
	s.running = cluster.AllOperators
	s.expectRefresh(time.Second)
	s.expectNewBatchCount(3, 3)
}

func TestLeaderAvoidsAFaultyDealer(t *testing.T) {
	for name, injectFault := range map[string]func(*testShard){
		"wrong shares":         func(s *testShard) { s.corruptDealings(5, 0b01100) },
		"wrong constant terms": func(s *testShard) { s.corruptDealings(5, 0) },
		"no dealing": func(s *testShard) {
			s.editMessage = func(m *logformat.KeyMessage) bool { return m.Operator != 5 || m.Kind != logformat.KeyDealing }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, 1, 2, 2)
			injectFault(s)
			s.startEpoch("rrrrr")
			s.expectRefresh(3 * time.Second)
			s.expectNewBatchCount(4, 5)
		})
	}
}

func TestFaultyDealerAmongTheOnlyThreeDoesNotFillTheLog(t *testing.T) {
	s := newTestShard(t, 1, 2)
	s.running = 0b00111
	s.corruptDealings(2, 0)
	s.startEpoch("rrrrr")
	s.runFor(time.Minute)
	s.expectNewBatchCount(3, 20)
	s.editMessage = func(*logformat.KeyMessage) bool { return true }
	s.runFor(5 * time.Second)
	s.expectSigners(s.running)
}

func TestOperatorThatNeverConfirmedTheSourceDeals(t *testing.T) {
	s := newTestShard(t, 1)
	s.running = 0b10011
	s.createWallets(api.ChainBase, 1)
	s.runFor(time.Second)
	s.startEpoch("rrrrn")
	s.running = cluster.AllOperators
	s.expectRefresh(5 * time.Second)
}

func TestPredecessorsKeyFileOnlyDeals(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.startEpoch("rrrrr")
	s.expectRefresh(time.Second)
	departed, oldSeeds := s.getKeyFile(5), logformat.MaskSeeds{Epoch: 1, SeedBatch: 2}
	s.running = 0b10011
	s.startEpoch("rrrrn")
	s.runFor(10 * time.Second)
	newcomer := s.replicas[4]
	newcomer.files.AddKeyFile(departed)
	s.runFor(time.Minute)
	s.expectSigners(s.running)
	if newcomer.participant.config.Keyring.FindSeeds(newcomer.ledger, oldSeeds) != nil {
		t.Error("the newcomer uses its predecessor's seeds")
	}
}

func TestNewcomerThatIsAskedToReshareRaisesNoAlarm(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.running = 0b10011
	s.startEpoch("rrrrn")
	s.runFor(10 * time.Second)
	if raised := s.replicas[4].participant.config.Alarms.GetAll(); len(raised) != 0 {
		t.Errorf("the newcomer raised %v, expected no alarm", raised)
	}
}

func TestResendBackoffRestartsWithANewLeader(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.runFor(time.Second)
	participant, network := s.replicas[2].participant, new(replyCounter)
	participant.addTask(&task{batchID: 100, isStarted: true, messages: make([]logformat.KeyMessage, 1)})
	participant.config.Network = network
	s.runFor(2 * resendTimeout)
	network.count = 0
	var counts [2]int
	for i := range counts {
		must(0, participant.Process(s.now+processInterval+time.Duration(i)*resendTimeout, cluster.NewNodeID(2, 1)))
		counts[i] = network.count
	}
	if counts != [2]int{1, 2} {
		t.Errorf("message counts before and after resendTimeout: %v, expected [1 2]", counts)
	}
}

func TestAcceptanceWaitsForADurableCommitIndex(t *testing.T) {
	s := newTestShard(t, 1, 1)
	var releases []func()
	s.replicas[3].participant.config.ReleaseWhenApplied = func(_ cluster.Operator, release func()) { releases = append(releases, release) }
	s.startEpoch("rrrrr")
	if s.runFor(time.Second); s.isRetired() {
		t.Fatal("operator 4 accepted before its release")
	}
	for _, release := range releases {
		release()
	}
	s.expectRefresh(testTick)
}

// A recovery can repeat a Reshare command at the same log position, and so with the same context and root.
func TestKeyringDistinguishesResharingsWithOneRoot(t *testing.T) {
	var batches []*keybatch.State
	var keyring *Keyring
	for seed := range byte(2) {
		s := newTestShard(t, 1, 1)
		s.startEpoch("rrrrr")
		for s.getLedger().GetEpochStatus().SeedHolders == 0 {
			s.runTick()
		}
		s.random.Seed([32]byte{1: seed})
		s.expectRefresh(time.Second)
		batches, keyring = append(batches, must(s.getLedger().GetKeyBatch(3))), s.replicas[0].participant.config.Keyring
	}
	if batches[0].Root != batches[1].Root || slices.Equal(must(keyring.LoadShares(batches[0])), must(keyring.LoadShares(batches[1]))) {
		t.Error("expected equal roots and different shares")
	}
}

func TestPacerCountsAllLeadersAndStarvesNone(t *testing.T) {
	const duration = 10 * time.Second
	foreign := &keybatch.State{Batch: dkg.Batch{KeyCount: dkg.MaxKeys}, Members: make([]keybatch.Member, 1), ReferenceCount: 1}
	for foreignInterval, expected := range map[time.Duration]int{time.Hour: 312, 3 * testTick: 146, testTick: 20} {
		pacer, count := new(Pacer), 0
		for now := duration; now < 2*duration; now += testTick {
			if now%foreignInterval == 0 {
				pacer.HandleKeyBatch(now, foreign)
			}
			for pacer.reserveKeys(now, dkg.MaxKeys) {
				count++
			}
		}
		if count < expected-2 || count > expected+2 {
			t.Errorf("with another leader's batch every %v, the node started %d, expected about %d", foreignInterval, count, expected)
		}
	}
}

func TestFindSeedsRejectsEveryOtherName(t *testing.T) {
	s := newTestShard(t, 1, 1)
	first := s.getKeyFile(1)
	first.Seeds = new(mask.Seeds)
	s.startEpoch("rrrrr")
	s.expectRefresh(time.Second)
	r := s.replicas[0]
	r.files.AddKeyFile(first)
	for epoch := range api.KeyEpoch(3) {
		for id := range r.ledger.GetEpochStatus().LastBatch + 2 {
			name := logformat.MaskSeeds{Epoch: epoch, SeedBatch: id}
			expected := name == logformat.MaskSeeds{} || name == logformat.MaskSeeds{Epoch: 1, SeedBatch: 2}
			if isFound := r.participant.config.Keyring.FindSeeds(r.ledger, name) != nil; isFound != expected {
				t.Errorf("seeds %+v: isFound = %t, expected %t", name, isFound, expected)
			}
		}
	}
}

func TestWalletIsAbandonedOnlyIfThreeOperatorsLackAShare(t *testing.T) {
	for victims, expected := range map[cluster.OperatorSet]bool{0b00100: false, 0b01100: true} {
		s := newTestShard(t, 1, 1)
		s.running, s.abandonsUnconfirmed = 0b10011, true
		s.editMessage = func(message *logformat.KeyMessage) bool {
			if batch := s.replicas[4].ledger.FindKeySummary(2); message.Batch == 2 && message.Operator == 5 && message.Kind == logformat.KeyDealing {
				*message = batch.SignMessage(s.epoch.Manifest, 0, s.epoch.Identities[4], 5, message.Kind, must(dkgtest.DealBadShares(s.random, batch.Batch, 5, victims)))
			}
			return true
		}
		s.createWallets(api.ChainSolana, 1)
		s.createWallets(api.ChainSolana, 1) // It has the same holders, and valid shares.
		s.runFor(time.Second)
		s.startEpoch("rrrrn")
		s.running = cluster.AllOperators
		s.runFor(time.Minute)
		if state := s.getLedger(); !s.isRetired() || state.FindKeySummary(2).IsAbandoned() != expected || state.FindKeySummary(3).IsAbandoned() {
			t.Errorf("with wrong shares for %v, the status is %+v: expected a retirement, and IsAbandoned = %t for batch 2 alone", victims.ListNumbers(), state.GetEpochStatus(), expected)
		}
	}
}

func TestFollowerAccusesOnlyALeaderThatStartsNoNeededBatch(t *testing.T) {
	for name, test := range map[string]struct {
		isIdle   func(*testShard) bool
		expected bool
	}{
		"no seeds":      {func(*testShard) bool { return true }, true},
		"no resharing":  {func(s *testShard) bool { return s.getLedger().GetEpochStatus().AuxiliaryBatchCount > 0 }, true},
		"absent signer": {func(s *testShard) bool { s.running = 0b01111; return false }, false},
		"silent dealers": {func(s *testShard) bool {
			s.editMessage = func(*logformat.KeyMessage) bool { return false }
			return false
		}, false},
	} {
		s, isAccused := newTestShard(t, 1, 1), false
		propose := s.planner.config.ProposeCommands
		s.planner.config.ProposeCommands = func(commands []byte) {
			if !test.isIdle(s) {
				propose(commands)
			}
		}
		s.startEpoch("rrrrr")
		var obligation Obligation
		var judge watchdog.Watchdog
		for end := s.now + 4*omissionTimeout; s.now < end; s.runTick() {
			judge.Tick(cluster.NewNodeID(s.leader, 1), 0)
			obligation.Track(s.now, s.replicas[1].ledger, &judge)
			isAccused = isAccused || judge.GetAccused() != 0
		}
		if isAccused != test.expected {
			t.Errorf("%s: isAccused = %t, expected %t", name, isAccused, test.expected)
		}
	}
}

func TestSeedsWaitForNoSingleDealer(t *testing.T) {
	for silent := range cluster.AllOperators.All() {
		s := newTestShard(t, 1)
		s.editMessage = func(message *logformat.KeyMessage) bool { return message.Operator != silent }
		s.startEpoch("rrrrr")
		if s.runFor(attemptTimeout / 2); s.getLedger().GetEpochStatus().SeedHolders != cluster.AllOperators.Without(silent) {
			t.Errorf("with operator %d silent, the status is %+v: expected seeds of the four others", silent, s.getLedger().GetEpochStatus())
		}
	}
}
