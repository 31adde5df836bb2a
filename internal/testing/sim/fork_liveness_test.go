package sim

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/vote"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var historySeedCount = flag.Uint64("history-seeds", limitUnderRace(4), "number of seeds of TestRandomFaultsAfterUpgradeAndRecovery")

func appendDurably(stored *memorydisk.Disk, write disk.LogWrite) {
	stored.Log().Append(write, mustSucceed)
	stored.Sync()
}

// writeVersion1Logs gives a new cluster the logs of a release without fork protection. Two operators lag.
func (w *world) writeVersion1Logs() {
	var entries []disk.Entry
	for index := range uint64(1 + w.random.IntN(300)) {
		entry := logformat.EncodeEntry(w.getUnixMilli(), nil)
		entry[0] = byte(logformat.EntryVersion1)
		entries = append(entries, disk.Entry{Index: 2 + index, Term: 1, Data: entry})
	}
	lagging := w.drawOperators(cluster.AllOperators, maxDamagedOperators)
	for _, n := range w.nodes {
		held := entries
		if lagging.Contains(n.id.Operator()) {
			held = entries[:w.random.IntN(len(entries))]
		}
		n.storage.forEachDisk(func(stored *memorydisk.Disk) {
			appendDurably(stored, disk.LogWrite{Entries: held, HardState: disk.HardState{Term: 1, Commit: 1 + uint64(len(held))}})
		})
	}
}

// buildRoundDecision returns the entry with which a recovery without a freeze decides the direct rounds, by the votes on disks.
func (w *world) buildRoundDecision(committed *reference, plan replica.RecoveryPlan, disks []*memorydisk.Disk) disk.Entry {
	c, command := w.credentials, &logformat.Recovery{Index: plan.Index + 1}
	for _, stored := range disks {
		for _, cast := range must(vote.ListStoredVotes(must(stored.Log().Load()))) {
			command.Votes = append(command.Votes, logformat.SealRound{Round: cast.Round, Members: []logformat.MemberSums{{Position: cast.Position, Sums: []logformat.Sum{cast.Sum}}}})
		}
	}
	for i, secrets := range c.secrets {
		command.Signatures[i] = c.manifest.SignStatement(secrets.Identity, command.AppendStatement(nil, c.clusterID, committed.shard))
	}
	renumbering := logformat.Renumbering{Operator: 1, Nonce: committed.ledger.ChooseFreezeNonce(1, w.startTime.Add(w.now))}
	renumbering.Signature = c.manifest.SignStatement(c.secrets[0].Identity, renumbering.AppendStatement(nil, c.clusterID, committed.shard))
	return disk.Entry{Index: command.Index, Term: plan.Term, Data: logformat.EncodeEntry(0, logformat.AppendRecovery(logformat.AppendRenumbering(nil, renumbering), command))}
}

// recoverShards stops all nodes, and restarts each shard from its longest log under a new recovery ID.
func (w *world) recoverShards() {
	for _, n := range w.nodes {
		n.kill()
	}
	for _, committed := range w.monitor.references {
		var disks []*memorydisk.Disk
		var survivors []replica.Survivor
		for _, n := range w.nodes {
			if stored := n.storage.disks[committed.shard]; stored != nil {
				disks, survivors = append(disks, stored), append(survivors, must(replica.InspectLog(stored.Log())))
			}
		}
		plan := must(replica.PlanRecovery(survivors, 0))
		scope := replica.Scope{Cluster: w.credentials.clusterID, Shard: committed.shard, Manifest: w.credentials.manifest}
		var signatures replica.RecoverySignatures
		for i, secrets := range w.credentials.secrets {
			copy(signatures[i][:], ed25519.Sign(secrets.Identity, plan.BuildStatement(scope)))
		}
		decision := w.buildRoundDecision(committed, plan, disks)
		for i, stored := range disks {
			appendDurably(stored, must(replica.BuildRecoveryWrite(scope, survivors[i].ID.Node(), stored.Log(), plan, signatures)))
			if log := must(stored.Log().Load()); log.LastIndex == plan.Index && !w.disablesDirectRounds {
				appendDurably(stored, disk.LogWrite{Entries: []disk.Entry{decision}, HardState: log.HardState})
			}
		}
		committed.changeCount-- // A recovery is a membership change that has no second half.
	}
	w.monitor.damaged = cluster.AllOperators
	w.healOperators(cluster.AllOperators)
	w.waitUntil(recoveryTimeout, "all operators are caught-up voters", func() bool { return w.listCaughtUp(cluster.AllOperators) == cluster.AllOperators })
	w.monitor.damaged = 0
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomFaultsAfter -first-seed N -history-seeds 1 -log
func TestRandomFaultsAfterUpgradeAndRecovery(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*historySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) { w.runFaultsAfterUpgrade(seed%2 == 0) })
		})
	}
}

func (w *world) runFaultsAfterUpgrade(hasRecovery bool) {
	w.createCluster(w.drawSettings())
	w.writeVersion1Logs()
	traffic := w.startWorkload()
	if hasRecovery {
		w.runFor(w.drawDuration(time.Second))
		start := w.getTime()
		w.recoverShards()
		w.history.RecordOutage(start, w.getTime())
	}
	w.runFaultsToCompletion(traffic)
}

func TestOpeningWaitsForNoSingleOperator(t *testing.T) {
	t.Parallel()
	const latency = 35 * time.Millisecond
	// The network adds up to an eighth to each delay. The rest is for two syncs and the measurement's resolution.
	const maxDelay, overhead = latency * 9 / 8, 10 * time.Millisecond
	slowDown := func(s *scenario, n *node) {
		s.network.impair([]*node{n}, s.nodes, impairment{delay: 300 * time.Millisecond})
	}
	for name, test := range map[string]struct {
		injectFaults func(*scenario)
		maxDuration  time.Duration
	}{
		"one down": {func(s *scenario) { s.nodes[4].kill() }, 6*maxDelay + overhead},
		"one slow": {func(s *scenario) { slowDown(s, s.nodes[4]) }, 6*maxDelay + overhead},
		"two down": {func(s *scenario) { s.nodes[3].kill(); s.nodes[4].kill() }, 7*maxDelay + overhead},
		// The leader first waits for a fourth fast share, and then the replicas wait for the slow operator's answer.
		"one down and one slow": {func(s *scenario) { s.nodes[3].kill(); slowDown(s, s.nodes[4]) }, 6*maxDelay + fork.Timeout},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				test.injectFaults(s)
				s.setLatency(latency)
				for range capPaymentCount {
					elapsed := s.measureSigning()
					t.Logf("signing took %v", elapsed)
					s.require(elapsed < test.maxDuration, "signing took %v, expected less than %v", elapsed, test.maxDuration)
				}
			})
		})
	}
}
