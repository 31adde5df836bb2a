package replica

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of each randomized simulation")
	seedCount = flag.Uint64("seeds", 40, "number of seeds for each randomized simulation")
)

func runSeeds(t *testing.T, run func(t *testing.T, seed uint64)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(t, seed)
		})
	}
}

// faultInjector draws faults within what the protocol tolerates: until they have recovered, at most
// two operators have lost data, and at most one of them by a rollback that its anchor missed.
type faultInjector struct {
	*testCluster
	backups            map[*testNode][]*memorydisk.Disk
	damaged            cluster.OperatorSet
	rolledBackOperator cluster.Operator
	isStopped          bool
}

func newFaultInjector(t *testing.T, seed uint64) *faultInjector {
	f := &faultInjector{
		testCluster: newTestCluster(t, seed, cluster.Shard(seed%64)),
		backups:     map[*testNode][]*memorydisk.Disk{},
	}
	f.latency = []time.Duration{100 * time.Microsecond, 5 * time.Millisecond, 35 * time.Millisecond}[seed%3]
	f.syncLatency = time.Millisecond + f.drawDuration(20*time.Millisecond)
	f.canReorder = seed%4 != 0
	f.runClients()
	return f
}

func (f *faultInjector) runClients() {
	if f.isStopped {
		return
	}
	for _, n := range f.nodes {
		if n.status.IsLeader {
			f.propose(n, []int{8, 8, 8, 300, 300, 300, 300, 12_000}[f.random.IntN(8)])
		}
	}
	f.nodes[f.random.IntN(len(f.nodes))].requestRead()
	f.schedule(f.drawDuration(100*time.Millisecond), f.runClients)
}

func (f *faultInjector) injectFaults(duration time.Duration) {
	maxGap := 100*time.Millisecond + f.drawDuration(700*time.Millisecond)
	for end := f.now + duration; f.now < end; f.runFor(f.drawDuration(maxGap)) {
		f.updateDamage()
		for _, n := range f.nodes {
			if n.replica != nil && f.random.IntN(3) == 0 {
				f.backups[n] = append(f.backups[n], n.disk.Clone())
			}
			if n.replica == nil && f.random.IntN(2) == 0 {
				f.restart(n)
			}
		}
		if f.random.IntN(2) == 0 {
			f.injectNetworkFault()
		}
		if n := f.drawRunningNode(); n != nil {
			f.injectNodeFault(n)
		}
	}
}

// updateDamage clears the operators that have recovered. A change in progress may still promote a
// replica whose data is lost.
func (f *faultInjector) updateDamage() {
	leader := f.findLeader()
	if leader == nil || leader.replica.isChangePending || leader.replica.membership.isJoint() || int(leader.applied) != len(f.committed) {
		return
	}
	for operator := range f.damaged.All() {
		slot := int(operator - 1)
		voter := leader.replica.membership.voters[slot]
		if f.isOperatorSettled(slot) && (voter == f.nodes[slot].status.ID || voter == f.nodes[slot+5].status.ID) {
			f.damaged = f.damaged.Without(operator)
		}
	}
	if f.rolledBackOperator != 0 && !f.damaged.Contains(f.rolledBackOperator) {
		f.rolledBackOperator = 0
	}
}

// restart starts a node that holds the shard, or that must hold it because no sibling does.
func (f *faultInjector) restart(n *testNode) {
	slot := int(n.id.Operator() - 1)
	if n.disk != nil || f.nodes[slot].disk == nil && f.nodes[slot+5].disk == nil {
		n.start(n.trust)
	}
}

func (f *faultInjector) drawRunningNode() *testNode {
	if leader := f.findLeader(); leader != nil && f.random.IntN(3) == 0 {
		return leader
	}
	running := slices.DeleteFunc(slices.Clone(f.nodes), func(n *testNode) bool { return n.replica == nil })
	if len(running) == 0 {
		return nil
	}
	return running[f.random.IntN(len(running))]
}

func (f *faultInjector) injectNetworkFault() {
	clear(f.isCut)
	f.lossPercent, f.jitter = 0, f.latency/4
	switch f.random.IntN(8) {
	case 0:
		f.lossPercent, f.jitter = f.random.IntN(30), f.drawDuration(150*time.Millisecond)
	case 1, 2, 3:
		var side []*testNode
		for range 1 + f.random.IntN(3) {
			side = append(side, f.drawRunningNode())
		}
		f.partition(slices.DeleteFunc(side, func(n *testNode) bool { return n == nil })...)
	case 4:
		for range 10 + f.random.IntN(30) {
			f.isCut[link{from: f.nodes[f.random.IntN(10)].id, to: f.nodes[f.random.IntN(10)].id}] = true
		}
	}
}

func (f *faultInjector) injectNodeFault(n *testNode) {
	operator := n.id.Operator()
	canLoseData := f.damaged.With(operator).Len() <= 2
	// An unproven disk stays so until its replica has caught up, even across process restarts.
	if n.status.IsCaughtUp {
		n.trust = disk.TrustProven
	}
	switch choice := f.random.IntN(16); {
	case choice < 2:
		n.crash(true)
	case choice == 2:
		n.crash(false)
		n.trust = disk.TrustUnproven
	case choice == 3:
		n.pausedUntil = f.now + f.drawDuration(time.Second)
	case choice == 4:
		n.stalledUntil = f.now + f.drawDuration(time.Second)
	case choice == 5:
		to := cluster.Operator(1 + f.random.IntN(5))
		n.call(func(r *Replica) { r.TransferLeadership(to) })
	case choice == 6 && canLoseData:
		// Storage quarantines data that is behind its anchor, so that rollback is a wipe too.
		f.damaged = f.damaged.With(operator)
		n.wipe()
		n.start(disk.TrustNone)
	case choice == 7 && f.isOperatorSettled(int(operator-1)):
		f.nodes[int(operator-1)+5*int(2-n.id.Number())].start(disk.TrustProven)
	case choice >= 8 && choice < 13 && canLoseData && f.rolledBackOperator == 0 && len(f.backups[n]) != 0:
		f.damaged, f.rolledBackOperator = f.damaged.With(operator), operator
		n.crash(false)
		backups := f.backups[n]
		n.disk = backups[len(backups)-1-f.random.IntN(1+f.random.IntN(len(backups)))].Clone()
		n.start(disk.TrustUnproven)
	}
}

// heal ends all faults. With two operators' data lost, the others vouch for their disks.
func (f *faultInjector) heal() {
	clear(f.isCut)
	f.lossPercent, f.jitter = 0, f.latency/4
	for _, n := range f.nodes {
		if n.disk != nil && n.trust != disk.TrustProven && f.damaged.Len() == 2 && !f.damaged.Contains(n.id.Operator()) {
			n.crash(true)
			n.trust = disk.TrustProven
		}
	}
	f.waitUntil(10*time.Second, "all replicas converge", func() bool {
		for _, n := range f.nodes {
			if n.replica == nil {
				f.restart(n)
			}
		}
		return f.isConverged()
	})
}

func TestRandomFaultsKeepCommittedEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		f.injectFaults(15 * time.Second)
		f.isStopped = true
		f.heal()
		f.runFor(2 * time.Second)
		f.commitEntries(3, 8)
		f.heal()
	})
}

// Elections take seconds here, so the faults come in bursts. Convergence is checked on a fast network.
func TestRandomFaultsKeepCommittedEntriesInSlowEnvironments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		for range 8 {
			f.setEnvironment(slowEnvironment{f.drawDuration(300 * time.Millisecond), f.drawDuration(500 * time.Millisecond), f.random.IntN(6)})
			f.injectFaults(3 * time.Second)
			f.runFor(f.drawDuration(4 * time.Second))
		}
		f.isStopped = true
		f.setEnvironment(slowEnvironment{roundTrip: 2 * time.Millisecond})
		f.heal()
	})
}

func TestSeedReproducesRun(t *testing.T) {
	run := func(seed uint64) uint64 {
		f := newFaultInjector(t, seed)
		f.injectFaults(8 * time.Second)
		return f.traceHash
	}
	for seed := range uint64(3) {
		if first, second, other := run(seed), run(seed), run(seed+3); first != second || first == other {
			t.Errorf("seed %d gave trace hashes %x and %x, and another seed %x", seed, first, second, other)
		}
	}
}

// mutateMessage returns a well-formed message with wrong content, or arbitrary bytes.
func (f *faultInjector) mutateMessage(from, to cluster.NodeID, data []byte) []byte {
	var m message
	if err := m.decode(data, from, to); err != nil {
		f.fail("node %v sent an invalid message: %v", from, err)
	}
	for range 1 + f.random.IntN(2) {
		field := []*uint64{&m.term, &m.index, &m.logTerm, &m.commit, &m.hint, &m.token}[f.random.IntN(6)]
		switch f.random.IntN(8) {
		case 0:
			data[f.random.IntN(min(len(data), 150))] ^= 1 << f.random.IntN(8)
			return data
		case 1:
			return data[:f.random.IntN(len(data))]
		case 2:
			m.kind = messageKind(f.random.IntN(int(kindCount)))
		case 3:
			m.flags ^= 1 << f.random.IntN(6)
		case 4:
			*field = f.random.Uint64() >> f.random.IntN(65)
		case 5:
			m.kind, m.term, m.index = kindAppend, m.term+f.random.Uint64N(2), m.index-f.random.Uint64N(3)
			change := encodeChange(changeKind(f.random.IntN(6)), make([]byte, []int{0, 40, 72, 328}[f.random.IntN(4)]))
			m.entries = append(m.entries[:0], new(entryBox).fill(0, m.term, f.random.IntN(2) == 0, change))
		default:
			*field += f.random.Uint64N(7) - 3
		}
	}
	return m.encode(nil)
}

// Dishonest peers can fork the log or stop service. They must not stop a replica, or make it apply
// an index twice or before it is durable, which testNode checks.
func TestInvalidMessagesDoNotStopReplicas(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, seed)
		f.waitForLeader()
		f.hasDishonestPeers = true
		dishonestCount, period := cluster.Operator(1+seed%5), 2+f.random.IntN(60)
		f.intercept = func(from, to cluster.NodeID, data []byte) []byte {
			if from.Operator() <= dishonestCount && f.random.IntN(period) == 0 {
				return f.mutateMessage(from, to, data)
			}
			return data
		}
		f.injectFaults(5 * time.Second)
	})
}
