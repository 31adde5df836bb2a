package sim

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// limitBandwidth makes each of sender's connections take timePerByte for each byte.
func (w *world) limitBandwidth(sender *node, timePerByte time.Duration) {
	sender.rewrite = func(sent *packet) []*packet {
		for to, l := range sender.process.links {
			lastArrival := &l.lastArrival[0]
			if sent.isBulk {
				lastArrival = &l.lastArrival[1]
			}
			if to.id == sent.to {
				*lastArrival = max(*lastArrival, w.now) + time.Duration(len(sent.data))*timePerByte
			}
		}
		return []*packet{sent}
	}
}

// startLargeEdit sends an edit of about 470 KB.
func (s *scenario) startLargeEdit() {
	s.editWallet(s.wallet, func(policy *api.WalletPolicy) {
		for len(policy.Payees) < api.MaxPayees {
			policy.Payees = append(policy.Payees, s.drawAddress(api.ChainSolana))
		}
	})
}

// limitUplink makes all of sender's connections share one queue. The result counts their bulk bytes.
func (w *world) limitUplink(sender *node, timePerByte time.Duration) (bulkSize *int) {
	var idleAt time.Duration
	bulkSize = new(int)
	sender.rewrite = func(sent *packet) []*packet {
		lane := 0
		if sent.isBulk {
			lane, *bulkSize = 1, *bulkSize+len(sent.data)
		}
		for to, l := range sender.process.links {
			if to.id == sent.to {
				idleAt = max(idleAt, w.now) + time.Duration(len(sent.data))*timePerByte
				l.lastArrival[lane] = max(l.lastArrival[lane], idleAt+w.latency)
			}
		}
		return []*packet{sent}
	}
	return bulkSize
}

const timePerByteAt20Mbit = 400 * time.Nanosecond

// signPaddedEdit returns an edit of a new wallet, with a body of bodySize bytes.
func (s *scenario) signPaddedEdit(bodySize int) *logformat.Request {
	edited, admin := s.addWallet(dailyCap), s.credentials.admin
	next, target, timestamp := *edited.policy, edited.getPath()+"/policy", s.getUnixMilli()
	next.Version++
	body := must(api.Encode(next))
	body = append(body, bytes.Repeat([]byte{' '}, bodySize-len(body))...)
	text := api.AppendSigningText(nil, api.Hash(s.credentials.clusterID), "PUT", target, timestamp, body)
	return must(logformat.ParseRequest("PUT", target, admin.key, timestamp, [64]byte(ed25519.Sign(admin.private, text)), body))
}

// submitToLeader sends one copy of request. The result becomes true at its acknowledgement.
func (s *scenario) submitToLeader(request *logformat.Request) (isAcknowledged *bool) {
	isAcknowledged, leader := new(bool), s.findLeader(0).process
	leader.schedule(0, func() {
		s.submitWithReceipt(leader.set, request, func(outcome ledger.Outcome, err error) { *isAcknowledged = err == nil && outcome.Problem == nil })
	})
	return isAcknowledged
}

func TestPaymentsAndFreezesKeepTheirLatencyDuringTheLargestEdit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct {
		nodeCount            int
		latency, maxDuration time.Duration
	}{{5, 500 * time.Microsecond, 16 * time.Second}, {5, 35 * time.Millisecond, 16 * time.Second}, {3, 20 * time.Millisecond, 8 * time.Second}} {
		t.Run(fmt.Sprint(test.nodeCount, " nodes, ", test.latency), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				frozen, request := s.wallet, s.signPaddedEdit(api.MaxBodySize)
				s.wallet, s.latency = s.addWallet(1_000_000*api.Dollar), test.latency
				for i, n := range s.nodes {
					if s.limitUplink(n, timePerByteAt20Mbit); i >= test.nodeCount {
						n.kill()
					}
				}
				s.nodes = s.nodes[:test.nodeCount] // Each attempt at a dead node would add retryDelay.
				s.runFor(2 * time.Second)
				start := s.now
				s.pay(s.newValidPayment(), api.StatusSigned)
				maxWait := s.now - start + 150*time.Millisecond

				isAcknowledged := s.submitToLeader(request)
				termCount := s.requireSigning(test.maxDuration/2, maxWait)
				s.require(!*isAcknowledged, "the edit completed before the freeze")
				s.editWallet(frozen, func(policy *api.WalletPolicy) { policy.Frozen = true })
				s.waitForCalls(maxWait)
				termCount += s.requireSigning(test.maxDuration/2, maxWait)
				s.require(termCount == 0 && *isAcknowledged, "%d terms began and isAcknowledged is %t, expected 0 and true", termCount, *isAcknowledged)
			})
		})
	}
}

func TestStagedChunksSurviveACheckpointAndALeaderChange(t *testing.T) {
	const bodySize = 4 << 20
	runScript(t, func(s *scenario) {
		request, rebuilt := s.signPaddedEdit(bodySize), s.nodes[1]
		s.limitBandwidth(s.nodes[0], 2*time.Microsecond) // The transfer takes at least 8.4 s.
		isAcknowledged := s.submitToLeader(request)
		s.runFor(300 * time.Millisecond)
		rebuilt.kill()
		s.runFor(200 * time.Millisecond)
		rebuilt.storage.wipe()
		rebuilt.start()
		s.runFor(6 * time.Second)
		status := rebuilt.getStatus(0)
		s.require(status.IsCaughtUp && status.BaseIndex > 0 && !*isAcknowledged, "status is %+v, expected a checkpoint from the transfer", status)

		s.nodes[0].kill()
		s.waitUntil(recoveryTimeout, "another node leads", func() bool { return s.findLeader(0) != nil })
		sentSize, isAcknowledged := s.limitUplink(s.findLeader(0), 0), s.submitToLeader(request)
		s.waitUntil(time.Second, "the retry is acknowledged", func() bool { return *isAcknowledged })
		s.require(*sentSize > 0 && *sentSize < 3*bodySize/2, "the new leader sent %d bytes, expected under half of three copies", *sentSize)
		s.nodes[0].start()
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
	})
}

// The timeout of other calls is 15 s.
func TestLargeEditKeepsItsCallerAndLetsASmallerOnePass(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		large, small := s.signPaddedEdit(6<<20), s.signPaddedEdit(64<<10)
		for _, n := range s.nodes {
			s.limitUplink(n, 2*timePerByteAt20Mbit)
		}
		isLargeAcknowledged := s.submitToLeader(large)
		s.runFor(16 * time.Second)
		isSmallAcknowledged := s.submitToLeader(small)
		s.runFor(1500 * time.Millisecond)
		s.require(*isSmallAcknowledged && !*isLargeAcknowledged, "expected only the small edit to be acknowledged")
		s.waitUntil(10*time.Second, "the large edit is acknowledged", func() bool { return *isLargeAcknowledged })
	})
}

func TestRetryReplacesTheChunksOfADishonestLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		request := s.signPaddedEdit(64 << 10)
		forged := logformat.SplitRequest(request).GetChunk(0)
		forged.Data[0]++
		s.startRogue(s.nodes[:1]).appendEntry(0, logformat.AppendChangeChunk(nil, forged))
		s.nodes[0].kill()
		s.waitUntil(recoveryTimeout, "another node leads", func() bool { return s.findLeader(0) != nil })
		for _, expected := range []bool{false, true} {
			isAcknowledged := s.submitToLeader(request)
			s.runFor(time.Second)
			s.require(*isAcknowledged == expected, "isAcknowledged is %t, expected %t", *isAcknowledged, expected)
		}
	})
}

func TestLargeEditOnOneSlowUplinkDelaysNoPayment(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		for range 2 {
			leader := s.findLeader(0)
			s.wallet = s.addWallet(1_000_000 * api.Dollar)
			s.limitBandwidth(leader, 10*time.Microsecond)
			s.requireSigning(2*time.Second, 2*time.Second)
			s.require(s.findLeader(0) == leader, "the leader changed before the edit")
			s.startLargeEdit()
			s.requireSigning(5*time.Second, 500*time.Millisecond)
			s.require(!s.wallet.isEditing, "the edit did not complete")
			leader.rewrite = nil
		}
		s.finish()
	})
}

func TestLargeEditCompletesIfAllLinksAreSlow(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, test := range []struct {
		nodeCount                int
		timePerByte, maxDuration time.Duration
	}{{5, time.Microsecond, time.Second}, {5, 4 * time.Microsecond, 3 * time.Second}, {5, 5 * time.Microsecond, 3 * time.Second}, {3, 4 * time.Microsecond, 3 * time.Second}} {
		t.Run(fmt.Sprint(test.nodeCount, " nodes, ", test.timePerByte), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1_000_000 * api.Dollar)
				for i, n := range s.nodes {
					if s.limitBandwidth(n, test.timePerByte); i >= test.nodeCount {
						n.kill()
					}
				}
				s.requireSigning(2*time.Second, 2*time.Second)
				s.startLargeEdit()
				termCount := s.requireSigning(test.maxDuration, time.Second)
				s.require(termCount == 0 && !s.wallet.isEditing, "%d terms began and isEditing is %t, expected 0 and false", termCount, s.wallet.isEditing)
				s.finish()
			})
		})
	}
}

// A leader whose bulk connections stall for 1.5 s is replaced, because the payments wait behind its chunks.
func TestLargeEditSurvivesAStallOfItsFirstChunk(t *testing.T) {
	t.Parallel()
	for stallDuration, maxTermCount := range map[time.Duration]uint64{500 * time.Millisecond: 0, 1500 * time.Millisecond: 2} {
		runScenario(t, 1, func(w *world) {
			s := newScenario(w)
			s.wallet = s.addWallet(1_000_000 * api.Dollar)
			s.requireSigning(2*time.Second, 2*time.Second)
			leader, hasStalled := s.nodes[0], map[*node]bool{}
			leader.rewrite = func(sent *packet) []*packet {
				for to, l := range leader.process.links {
					if to.id == sent.to && sent.isBulk && len(sent.data) >= logformat.ChunkSize && !hasStalled[to] {
						hasStalled[to], l.lastArrival[1] = true, s.now+stallDuration
					}
				}
				return []*packet{sent}
			}
			s.startLargeEdit()
			termCount := s.requireSigning(3*time.Second, 2*time.Second)
			s.require(len(hasStalled) == len(s.nodes)-1 && termCount <= maxTermCount && !s.wallet.isEditing,
				"after %d stalls of %v, %d terms began and isEditing is %t", len(hasStalled), stallDuration, termCount, s.wallet.isEditing)
		})
	}
}

func editBehindStalledBulkConnections(s *scenario) {
	s.nodes[0].rewrite = func(sent *packet) []*packet {
		if sent.isBulk {
			return nil
		}
		return []*packet{sent}
	}
	s.wallet = s.addWallet(1_000_000 * api.Dollar)
	s.requireSigning(2*time.Second, 2*time.Second)
	s.startLargeEdit()
	s.requireSigning(4*time.Second, 2*time.Second)
	s.require(s.findLeader(0) != s.nodes[0] && !s.wallet.isEditing, "the edit did not complete under another leader")
}

func TestLeaderWithStalledBulkConnectionsIsReplaced(t *testing.T) {
	runScript(t, editBehindStalledBulkConnections)
}

// In about one seed of five, the first call that the followers track is a payment that is already reserved.
func TestLeaderWithStalledBulkConnectionsDelaysNoPaymentBeyondTheLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := uint64(1); seed <= 60; seed++ {
		runScenario(t, seed, func(w *world) { editBehindStalledBulkConnections(newScenario(w)) })
	}
}

func TestDealingsOfALargeCreationUseTheBulkConnection(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[0].rewrite = func(sent *packet) []*packet {
			s.require(sent.isBulk || len(sent.data) < replica.MinBulkProposalBytes, "a message of %d bytes used the consensus connection", len(sent.data))
			return []*packet{sent}
		}
		s.createWallets(s.wallet.business, api.ChainSolana, 64, *s.wallet.policy)
		s.waitForCalls(setupTimeout)
		s.finish()
	})
}

// The uplink queues maxQueueDuration of data. While a bulk connection exceeds that, the consensus connection loses
// packets, and stalls for three of TCP's doubling timeouts.
func TestLargeEditOnALossyUplinkKeepsItsLeader(t *testing.T) {
	const maxQueueDuration = 500 * time.Millisecond
	runScript(t, func(s *scenario) {
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.runFor(time.Second)
		leader := s.nodes[0]
		s.limitBandwidth(leader, 4*time.Microsecond)
		firstTerm := s.nodes[1].getStatus(0).Term
		s.startLargeEdit()
		for end := s.now + 3*time.Second; s.now < end; s.runFor(10 * time.Millisecond) {
			for _, l := range leader.process.links {
				if l.lastArrival[1] > s.now+maxQueueDuration && l.lastArrival[0] < s.now+10*time.Millisecond {
					l.lastArrival[0] = s.now + 7*retransmissionTimeout
				}
			}
		}
		s.require(s.nodes[1].getStatus(0).Term == firstTerm && !s.wallet.isEditing, "the edit did not complete in term %d", firstTerm)
	})
}

// Each bulk connection starts with 10 segments in a round trip, and doubles that in each, as TCP does.
func TestFirstLargeEditKeepsItsLeader(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScript(t, func(s *scenario) {
		request, leader, sentSizes := s.signPaddedEdit(2<<20), s.nodes[0], map[*node]float64{}
		s.wallet, s.latency = s.addWallet(1_000_000*api.Dollar), 100*time.Millisecond
		leader.rewrite = func(sent *packet) []*packet {
			for to, l := range leader.process.links {
				if to.id == sent.to && sent.isBulk {
					roundTripCount := math.Floor(math.Log2(1 + float64(len(sent.data))/(14_600+sentSizes[to])))
					l.lastArrival[1] = max(l.lastArrival[1], s.now+time.Duration(1+2*roundTripCount)*s.latency)
					sentSizes[to] += float64(len(sent.data))
				}
			}
			return []*packet{sent}
		}
		s.requireSigning(2*time.Second, 2*time.Second)
		isAcknowledged := s.submitToLeader(request)
		termCount := s.requireSigning(5*time.Second, 2*time.Second)
		s.require(termCount == 0 && *isAcknowledged, "%d terms began and isAcknowledged is %t, expected 0 and true", termCount, *isAcknowledged)
	})
}

func TestLargeEntryOfAReleasedLogReachesLaggingReplicas(t *testing.T) {
	runScript(t, func(s *scenario) {
		request, absent := s.signPaddedEdit(api.MaxBodySize), s.nodes[3:]
		entry := logformat.EncodeEntry(s.getUnixMilli(), logformat.AppendRequest(nil, request))
		entry[0] = byte(logformat.EntryVersion3)
		r := s.startRogue(s.nodes[:1])
		s.network.partition(s.nodes[:3], absent)
		mustSucceed(r.replica.Propose(entry))
		r.appendEntry(0, nil)
		// The only quorum now needs the entry, whose two copies take 6.7 s.
		s.nodes[0].kill()
		s.nodes[1].kill()
		s.limitBandwidth(s.nodes[2], 2*timePerByteAt20Mbit)
		s.network.heal()
		s.runFor(10 * time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.require(absent[0].getStatus(0).BaseIndex == 0, "the replica installed a checkpoint, expected a replay")
	})
}
