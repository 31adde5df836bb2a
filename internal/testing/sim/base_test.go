package sim

import (
	"flag"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var baseSeedCount = flag.Uint64("base-seeds", 2, "number of seeds of TestRandomFaultsOnBase")

func runRandomFaultsOnBase(w *world) {
	w.hasBaseWallets, w.correlationDiskBytes = true, poolDiskBytes
	runRandomFaults(w)
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomFaultsOnBase -first-seed N -base-seeds 1 -log
func TestRandomFaultsOnBase(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("one seed takes over 100 s under the race detector")
	}
	for seed := *firstSeed; seed < *firstSeed+*baseSeedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, runRandomFaultsOnBase)
		})
	}
}

// startBaseCluster creates a cluster of one shard with one wallet on id, and returns the shard's leader
// and its followers.
func (w *world) startBaseCluster(id api.Chain) (leader *node, followers []*node) {
	return w.startClusterWithPool(id, maxPoolBytes)
}

func (w *world) startClusterWithPool(id api.Chain, poolBytes int) (leader *node, followers []*node) {
	w.hasBaseWallets = true
	w.createCluster(settings{
		shardCount: 1, tuning: shard.Tuning{NoncePoolSize: 8, CheckpointThreshold: 1 << 20, ChunkSize: 1 << 20, MaxCorrelationPoolBytes: poolBytes},
		latency: 5 * time.Millisecond, syncLatency: time.Millisecond, schedulingDelay: time.Millisecond,
		startTime: time.Date(2030, time.February, 1, 12, 0, 0, 0, time.UTC),
	})
	w.createBusiness(0)
	w.waitForCalls(setupTimeout)
	w.createWallets(w.businesses[0], id, 1, api.WalletPolicy{PerPaymentLimit: 1, DailyCap: api.Dollar})
	w.waitForCalls(setupTimeout)
	w.runFor(time.Second)
	leader = w.findLeader(0)
	return leader, w.listNodes(cluster.AllOperators.Without(leader.id.Operator()))
}

// signPayments sends count payments at once, and requires each to be signed within the time of P5.
func (w *world) signPayments(count int) {
	for range count {
		w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
	}
	sent := w.payments[len(w.payments)-count:]
	w.waitUntil(history.MaxWait, "the payments are signed", func() bool {
		return !slices.ContainsFunc(sent, func(p *payment) bool { return w.history.GetState(p.id) != history.StateSigned })
	})
}

func TestBaseSeedReproducesRun(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	scenario := func(w *world) {
		w.startBaseCluster(api.ChainBase)
		w.signPayments(4)
	}
	if first, second := runScenario(t, 1, scenario).trace.Sum64(), runScenario(t, 1, scenario).trace.Sum64(); first != second {
		t.Errorf("one seed gave the traces %x and %x", first, second)
	}
}

func TestSolanaPaymentsCauseNoECDSAMessages(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.startBaseCluster(api.ChainSolana)
		for _, n := range w.nodes {
			n.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, _ *peerproto.ECDSAMessage) {
				w.fail("node %v sent an ECDSA message to node %v", n.id, to)
			})
			n.kill()
			n.start()
		}
		w.healAll()
		w.signPayments(4)
	})
}

// The signers get an early round, but at first no follower gets its log entry, so only the leader can evaluate it.
func TestEarlyBaseRoundSendsNothingBeforeItsEntry(t *testing.T) {
	requireOrdinaryRounds(t)
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, _ := w.startBaseCluster(api.ChainBase)
		var entryIndex uint64
		var senders cluster.OperatorSet
		isReplicationBlocked := true
		for _, n := range w.nodes {
			n.rewrite = func(sent *packet) []*packet {
				_, message, _ := peerproto.DecodeMessage(sent.data)
				switch message := message.(type) {
				case *peerproto.ReplicaMessage:
					if n == leader && isReplicationBlocked {
						return nil
					}
				case *peerproto.SignRequest:
					if message.Members[0].Payment == 0 {
						entryIndex = message.Index
					}
				case *peerproto.ECDSAMessage:
					if !sent.isBulk {
						senders = senders.With(n.id.Operator())
					}
				}
				return []*packet{sent}
			}
		}
		w.schedule(100*time.Millisecond, func() {
			isReplicationBlocked = false
			if applied := leader.getStatus(0).Applied; entryIndex <= applied || senders.Without(leader.id.Operator()) != 0 {
				w.fail("the early round has index %d and operators %b sent session messages, expected an index above %d and no follower", entryIndex, senders, applied)
			}
		})
		w.signPayments(1)
		if isReplicationBlocked || senders.Len() < cluster.Threshold {
			w.fail("operators %b signed with isReplicationBlocked = %t, expected three and false", senders, isReplicationBlocked)
		}
	})
}

// The correlation pool is empty and a new OT pool holds 16 correlations, so each burst exceeds what is precomputed.
func TestBaseSignsWithTwoNodesDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startClusterWithPool(api.ChainBase, 0)
		leader.kill()
		followers[0].cutPower()
		for _, count := range []int{40, 80} {
			w.signPayments(count)
			w.runFor(time.Minute)
		}
		w.healAll()
		w.finishRun()
	})
}

// All five nodes reach the leader, but only two followers reach each other.
func TestBaseFindsSignersThatReachEachOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(2) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) {
				_, followers := w.startBaseCluster(api.ChainBase)
				w.network.partition(followers[:1], followers[1:2], followers[2:])
				for range 8 {
					w.signPayments(1)
					w.runFor(400 * time.Millisecond)
				}
			})
		})
	}
}

func TestStuckBaseRoundsAreReplacedInTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, injectFault := range map[string]func(w *world, signer *node){
		"power loss": func(_ *world, signer *node) { signer.cutPower() },
		"wipe": func(_ *world, signer *node) {
			signer.cutPower()
			signer.storage.wipe()
			signer.start()
		},
		// As when a connection between two signers is replaced, which the coordinator does not see.
		"lost session messages": func(w *world, signer *node) {
			signer.rewrite = func(sent *packet) []*packet {
				_, message, _ := peerproto.DecodeMessage(sent.data)
				if _, isECDSA := message.(*peerproto.ECDSAMessage); isECDSA && !sent.isBulk {
					return nil
				}
				return []*packet{sent}
			}
			w.schedule(100*time.Millisecond, func() { signer.rewrite = nil })
		},
	} {
		t.Run(name, func(t *testing.T) { checkStuckRounds(t, maxPoolBytes, true, injectFault) })
		if !isRaceBuild { // These runs take a minute under the race detector.
			// A wiped node's new connection ends its rounds before they time out.
			t.Run(name+" without pooled correlations", func(t *testing.T) { checkStuckRounds(t, 0, name != "wipe", injectFault) })
		}
	}
}

// checkStuckRounds calls injectFault for two followers at the first round of a burst. Without pooled correlations, the burst
// has more rounds than the hedge budget covers.
func checkStuckRounds(t *testing.T, poolBytes int, allowsHedges bool, injectFault func(w *world, signer *node)) {
	const burstSize = 128
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startClusterWithPool(api.ChainBase, poolBytes)
		if poolBytes == 0 { // A node reports an empty correlation pool only after it has seen demand.
			w.signPayments(1)
			w.runFor(time.Second)
		}
		var injection sync.Once
		leader.rewrite = rewriteMessages(func(cluster.NodeID, cluster.Shard, *peerproto.SignRequest) {
			injection.Do(func() {
				for _, signer := range followers[:2] {
					w.schedule(0, func() { injectFault(w, signer) })
				}
			})
		})
		start, link := w.now, leader.process.links[followers[0]]
		hedges := &leader.process.set.Coordinators.Counters.Hedges
		initialHedgeCount := hedges.Load()
		w.signPayments(burstSize)
		if count := hedges.Load() - initialHedgeCount; count > 0 && !allowsHedges {
			w.fail("%d rounds were replaced only after their timeout, expected none", count)
		}
		// A closed link restarts its rounds without a hedge, which would hide that the hedges are missing.
		if link.isClosed && w.now-start >= deadLinkTimeout {
			w.fail("signing took %v, expected less than the dead link timeout of %v", w.now-start, deadLinkTimeout)
		}
	})
}

func TestFailedECDSACheckBansThePeerDurably(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Run("OT", func(t *testing.T) {
		checkDurableBan(t, 0, func(message *peerproto.ECDSAMessage) {
			if len(message.Data) > 500_000 { // a batch of VOLE messages
				message.Data[len(message.Data)-1] ^= 1
			}
		})
	})
	t.Run("signing from the correlation pool", func(t *testing.T) {
		const kindReveal, psiSize, gammasSize = 7, 32, 128
		checkDurableBan(t, maxPoolBytes, func(message *peerproto.ECDSAMessage) {
			if !supply.IsMessage(message.Data) && message.Data[1] == kindReveal {
				message.Data[len(message.Data)-gammasSize-psiSize-1] ^= 1 // the input offset of the key share
			}
		})
	})
}

// checkDurableBan applies corrupt to the ECDSA messages of one of the three running nodes.
func checkDurableBan(t *testing.T, poolBytes int, corrupt func(*peerproto.ECDSAMessage)) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startClusterWithPool(api.ChainBase, poolBytes)
		cheater, absent := followers[0], followers[2:]
		cheater.isDishonest = true
		cheater.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message *peerproto.ECDSAMessage) { corrupt(message) })
		for _, n := range absent {
			n.kill()
		}
		w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
		w.waitUntil(time.Second, "both honest signers have stored a ban", func() bool { return leader.bans != 0 && followers[1].bans != 0 })
		for _, n := range []*node{leader, followers[1]} {
			isFaultAlarm := func(raised alarm.Alarm) bool { return raised.Kind == alarm.FaultySigner }
			if n.bans != cluster.OperatorSet(0).With(cheater.id.Operator()) || !slices.ContainsFunc(n.process.set.Alarms.GetAll(), isFaultAlarm) {
				w.fail("node %v has bans %b and alarms %v, expected both for node %v", n.id, n.bans, n.process.set.Alarms.GetAll(), cheater.id)
			}
			n.kill()
			n.start()
			n.rewrite = rewriteMessages(func(to cluster.NodeID, _ cluster.Shard, _ *peerproto.ECDSAMessage) {
				if to == cheater.id {
					w.fail("node %v sent an ECDSA message to a banned node", n.id)
				}
			})
		}
		cheater.rewrite = nil
		w.runFor(3 * time.Second)
		if w.history.GetState(w.payments[0].id) == history.StateSigned {
			w.fail("the payment was signed with a banned operator")
		}
		cheater.kill()
		w.healOperators(cluster.AllOperators.Without(cheater.id.Operator()))
		w.waitUntil(completionTimeout, "other operators have signed", func() bool { return w.history.GetState(w.payments[0].id) == history.StateSigned })
	})
}
