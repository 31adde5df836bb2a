package sim

import (
	"bytes"
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

var damageSeedCount = flag.Uint64("damage-seeds", limitUnderRace(24), "number of seeds of TestRandomDamage")

// These are prefixes of damaged keys. No new payment reads an old event, and no ledger opens without its metadata.
var (
	eventKeys = []byte{disk.SequencePrefix}
	allKeys   = []byte{}
)

// damageState restarts the node with latent damage in its state of shard 0.
func (n *node) damageState(prefix []byte) {
	mustSucceed(n.process.set.Close())
	n.storage.disks[0].FlushState()
	n.kill()
	n.storage.disks[0].DamageState(prefix)
	n.start()
}

func (w *world) scrubDisks() {
	for _, n := range w.nodes {
		n.storage.forEachDisk((*memorydisk.Disk).Verify)
	}
}

func (w *world) waitUntilRepaired() {
	w.waitUntil(2*time.Minute, "all damage is repaired", func() bool {
		w.scrubDisks()
		for _, n := range w.nodes {
			for id, stored := range n.storage.disks {
				if stored != nil && (n.getStatus(cluster.Shard(id)).IsDamaged || cmp.Or(stored.Log().GetDamage(), stored.State().GetDamage()) != nil) {
					return false
				}
			}
		}
		return w.hasConverged()
	})
}

// archiveAllLogs waits for the ledgers' periodic flush first.
func (s *scenario) archiveAllLogs() {
	s.runFor(7 * time.Second)
	for _, n := range s.nodes {
		n.archiveLog(0, n.getStatus(0).Applied)
	}
	s.runFor(time.Second)
	s.require(s.coverage["log archived"] >= len(s.nodes), "not every node has archived its log")
}

func (s *scenario) replaceDisk(n *node) {
	s.monitor.damaged = s.monitor.damaged.With(n.id.Operator())
	n.kill()
	n.storage.wipe()
	n.start()
}

// requireSameSignature retries p, which has been signed.
func (s *scenario) requireSameSignature(p *payment) {
	expected := p.answer.Signature
	s.require(bytes.Equal(s.pay(p, api.StatusSigned).Signature, expected), "the retry of %s has another signature", p.requestID)
}

func runWithEachDamage(t *testing.T, script func(s *scenario, prefix []byte)) {
	t.Parallel()
	for name, prefix := range map[string][]byte{"old events": eventKeys, "all keys": allKeys} {
		t.Run(name, func(t *testing.T) { runScript(t, func(s *scenario) { script(s, prefix) }) })
	}
}

// No three operators can sign a checkpoint, and no scrubber runs.
func TestTwoDamagedStatesAndAnEmptyDiskLoseNothing(t *testing.T) {
	runWithEachDamage(t, func(s *scenario, prefix []byte) {
		first := s.newValidPayment()
		s.pay(first, api.StatusSigned)
		s.archiveAllLogs()
		start, ids := s.getTime(), []replica.ID{s.nodes[0].getStatus(0).ID, s.nodes[1].getStatus(0).ID}
		s.nodes[0].damageState(prefix)
		s.nodes[1].damageState(prefix)
		s.replaceDisk(s.nodes[4])
		s.waitUntil(time.Minute, "all replicas have converged", s.hasConverged)
		s.history.RecordOutage(start, s.getTime())
		s.waitUntilRepaired()
		s.require(s.nodes[0].getStatus(0).ID == ids[0] && s.nodes[1].getStatus(0).ID == ids[1], "a damaged replica has lost its vote")
		s.nodes[2].kill()
		s.nodes[3].kill()
		s.requireSameSignature(first)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.finish()
	})
}

func TestFiveDamagedStatesAreReplayed(t *testing.T) {
	runWithEachDamage(t, func(s *scenario, prefix []byte) {
		first := s.newValidPayment()
		s.pay(first, api.StatusSigned)
		s.archiveAllLogs()
		for _, n := range s.nodes {
			n.damageState(prefix)
		}
		s.waitUntilRepaired()
		s.requireSameSignature(first)
		s.finish()
	})
}

// rebuildFromCheckpoint leaves n without the start of its log, and without archives.
func (s *scenario) rebuildFromCheckpoint(n *node) {
	s.replaceDisk(n)
	s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
	s.require(n.getStatus(0).BaseIndex > 0, "node %v has replayed the log", n.id)
	s.monitor.damaged = 0
}

// The damaged replica's vote is the third, and without its ledger the shard commits but does not sign.
func TestDamagedReplicaKeepsItsLogAndVoteUntilThreeOthersSignACheckpoint(t *testing.T) {
	runWithEachDamage(t, func(s *scenario, prefix []byte) {
		damaged := s.nodes[0]
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.rebuildFromCheckpoint(damaged)
		before := damaged.getStatus(0)
		s.nodes[3].kill()
		s.nodes[4].kill()
		damaged.damageState(prefix)
		for _, n := range s.nodes[1:3] {
			n.kill()
			n.start()
		}
		s.scrubDisks()
		s.runFor(35 * time.Second)
		s.require(damaged.getStatus(0).IsDamaged, "the state was replaced on the word of two operators")
		s.require(s.findLeader(0) != nil && s.nodes[1].getStatus(0).Applied > before.Applied, "the shard has not committed with the damaged replica")
		if len(prefix) > 0 {
			s.pay(s.newValidPayment(), api.StatusSigned)
		}
		s.healOperators(cluster.AllOperators)
		s.waitUntilRepaired()
		after := damaged.getStatus(0)
		s.require(after.ID == before.ID && after.BaseIndex == before.BaseIndex, "the replica was %+v, and is %+v", before, after)
		s.finish()
	})
}

func TestArchivesWithoutTheirStartAreNotReplayed(t *testing.T) {
	runScript(t, func(s *scenario) {
		damaged := s.nodes[0]
		s.rebuildFromCheckpoint(damaged)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.archiveAllLogs()
		s.nodes[3].kill()
		s.nodes[4].kill()
		damaged.damageState(allKeys)
		s.runFor(10 * time.Second)
		s.require(damaged.getStatus(0).IsDamaged, "the state was replaced")
	})
}

func TestRetryThatMeetsDamageGetsItsSignature(t *testing.T) {
	t.Parallel()
	for _, prefix := range []byte{disk.SequencePrefix, disk.FirstHashedPrefix} {
		t.Run(string(prefix), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				first := s.newValidPayment()
				s.pay(first, api.StatusSigned)
				s.runFor(15 * time.Second)
				s.nodes[0].storage.disks[0].DamageState([]byte{prefix})
				s.requireSameSignature(first)
				s.require(s.nodes[0].process.set.DamageCount.Load() == 1, "the retry did not meet the leader's damage")
				s.waitUntilRepaired()
				s.finish()
			})
		})
	}
}

// reconnectLeaderLast lets the last node hear three possible signers of a checkpoint first. Without them it downloads archives.
func (s *scenario) reconnectLeaderLast() {
	s.connectSides(s.nodes[:4], s.nodes[1:])
	s.network.heal()
}

// damageLaggingReplica leaves the last node cut off, behind all logs, and with a damaged state that its own log cannot restore.
func (s *scenario) damageLaggingReplica(prefix []byte) (signed *payment, id replica.ID) {
	lagging, signed := s.nodes[4], s.newValidPayment()
	s.pay(signed, api.StatusSigned)
	s.rebuildFromCheckpoint(lagging)
	id = lagging.getStatus(0).ID
	s.archivePastNode(lagging)
	s.archiveAllLogs()
	lagging.damageState(prefix)
	return signed, id
}

func TestDamagedReplicaBehindTheLeadersLogIsRebuilt(t *testing.T) {
	runWithEachDamage(t, func(s *scenario, prefix []byte) {
		_, id := s.damageLaggingReplica(prefix)
		s.reconnectLeaderLast()
		s.waitUntil(time.Minute, "all replicas have converged", s.hasConverged)
		s.require(s.coverage["replica quarantined"] == 1 && s.nodes[4].getStatus(0).ID == id, "expected one replica to be quarantined, and to keep its ID")
		s.monitor.checkStates()
	})
}

// The order of the first messages decides between a rebuild and a download of archives. Either must repair the replica.
func TestDamagedReplicaThatRegainsAllLinksAtOnceIsRepaired(t *testing.T) {
	runWithEachDamage(t, func(s *scenario, prefix []byte) {
		signed, id := s.damageLaggingReplica(prefix)
		s.network.heal()
		s.waitUntil(time.Minute, "all replicas have converged", s.hasConverged)
		s.waitUntilRepaired()
		s.require(s.coverage["replica quarantined"] <= 1 && s.nodes[4].getStatus(0).ID == id, "expected at most one replica to be quarantined, and to keep its ID")
		s.nodes[0].kill()
		s.nodes[1].kill()
		s.requireSameSignature(signed)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.healAll()
		s.monitor.checkStates()
	})
}

func TestReplacementOfAReplicaWaitsForFreeSpace(t *testing.T) {
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) { checkReplacementWaitsForFreeSpace(t, isDamaged) })
	}
}

func checkReplacementWaitsForFreeSpace(t *testing.T, isDamaged bool) {
	runScript(t, func(s *scenario) {
		lagging := s.nodes[4]
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.rebuildFromCheckpoint(lagging)
		s.archivePastNode(lagging)
		if s.archiveAllLogs(); isDamaged {
			lagging.damageState(allKeys)
		}
		process, earlierCount := lagging.process, s.coverage["checkpoint fetch"]
		lagging.storage.lacksSpaceForCopies = true
		s.reconnectLeaderLast()
		s.runFor(30 * time.Second)
		attemptCount := s.coverage["checkpoint fetch"] - earlierCount
		s.require(lagging.process == process && attemptCount >= 1 && attemptCount <= 5, "expected a running node that has tried 1 to 5 installations, found %d", attemptCount)
		lagging.storage.lacksSpaceForCopies = false
		s.waitUntil(2*time.Minute, "all replicas have converged", s.hasConverged)
		s.monitor.checkStates()
	})
}

func TestDamagedLogsKeepTheirVoters(t *testing.T) {
	runScript(t, func(s *scenario) {
		first := s.newValidPayment()
		s.pay(first, api.StatusSigned)
		s.runFor(time.Second)
		for i, n := range s.nodes {
			n.storage.disks[0].DamageEntry(n.getStatus(0).Applied - uint64(i))
		}
		s.waitUntilRepaired()
		s.require(s.coverage["replica quarantined"]+s.coverage["state staged"] == 0, "a replica has lost its vote or its state")
		s.requireSameSignature(first)
		s.finish()
	})
}

func TestDamagedReplicaInstallsNoStateOfAnotherFork(t *testing.T) {
	runScript(t, func(s *scenario) {
		damaged := s.nodes[1]
		s.rebuildFromCheckpoint(damaged)
		s.monitor.references, s.nodes[0].isDishonest = nil, true
		spent, unspent := slices.Clone(s.nodes[:3]), []*node{s.cloneNodes(s.nodes[:1])[0], s.nodes[3], s.nodes[4]}
		s.connectSides(spent, unspent)
		s.require(s.spend(spent) == dailyCap, "the first fork did not spend the cap")
		s.runFor(time.Second)
		s.extendLog(unspent, damaged.getStatus(0).LastIndex)
		s.forceCheckpoint(unspent, damaged)
		damaged.storage.disks[0].DamageState(eventKeys)
		s.scrubDisks()
		chunkCount := 0
		for _, n := range s.nodes {
			n.rewrite = func(sent *packet) []*packet {
				chunkCount += 1 - len(dropMessages[*peerproto.Chunk](sent))
				return dropMessages[*peerproto.Heads](sent)
			}
		}
		s.connectSides(append(unspent, damaged))
		s.runFor(20 * time.Second)
		s.require(chunkCount > 0 && damaged.getStatus(0).IsDamaged, "after %d chunks of the other fork the replica is %+v", chunkCount, damaged.getStatus(0))
	})
}

// Any number of states are damaged, and the logs of one operator, among crashes and partitions.
func TestRandomDamage(t *testing.T) { runSeeds(t, *damageSeedCount, runRandomDamage) }

func runRandomDamage(w *world) {
	drawn := w.drawSettings()
	drawn.largeOperators = w.drawOperators(cluster.AllOperators, w.random.IntN(2))
	w.createCluster(drawn)
	if w.drawPercent(50) {
		w.archiveContinuously(500 * time.Millisecond)
	}
	traffic, start := w.startWorkload(), w.getTime()
	f, withDamagedLogs := w.newInjector(cluster.AllOperators), w.drawOperators(cluster.AllOperators, 1)
	damageDisk := func(n *node) {
		switch stored := drawItem(w, n.storage.disks...); {
		case stored == nil:
		case withDamagedLogs.Contains(n.id.Operator()) && w.drawPercent(60):
			lastIndex := must(stored.Log().Load()).LastIndex
			stored.DamageEntry(drawItem(w, lastIndex, w.random.Uint64N(lastIndex+1)))
			w.monitor.damaged = withDamagedLogs
		default:
			stored.DamageState(drawItem(w, allKeys, eventKeys, []byte{drawItem(w, []byte("rhcWbo")...)}))
		}
	}
	f.faults = []func(*node){
		damageDisk, damageDisk, damageDisk, func(*node) { w.scrubDisks() },
		(*node).kill, (*node).cutPower, f.crashAtMessage, f.partitionNodes, f.stallDisk, f.toggleDraining,
	}
	f.injectFaults(faultDuration)
	traffic.isStopped = true
	w.healOperators(cluster.AllOperators)
	w.waitUntilRepaired()
	w.history.RecordOutage(start, w.getTime())
	w.waitForCompletion()
	w.finishRun()
}
