package sim

import (
	"reflect"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	maxPause = 1500 * time.Millisecond
	maxDelay = 150 * time.Millisecond
	// maxMessageDelay bounds the time from sending a message to handling it, through repeated pauses.
	maxMessageDelay = 10 * time.Second
	// maxDamagedOperators is the number of operators that may be without their data at once.
	maxDamagedOperators = cluster.OperatorCount - cluster.Threshold
)

// crashMessages holds one message of each type before which a node can crash.
var crashMessages = []peerproto.Message{
	&peerproto.ReplicaMessage{}, &peerproto.Commitments{}, &peerproto.SignRequest{}, &peerproto.SignReply{}, &peerproto.MaskShares{}, &peerproto.OpenRequest{},
	&peerproto.Heads{}, &peerproto.KeyProposal{}, &peerproto.MoveRequest{}, &peerproto.CheckpointRequest{}, &peerproto.CheckpointOffer{}, &peerproto.ChunkRequest{}, &peerproto.Chunk{},
}

// injector draws faults within what the design tolerates: at most two operators have lost data and not
// recovered yet, and at most one of them by a rollback that its anchor missed.
type injector struct {
	*world
	// targets holds the operators that faults may affect.
	targets cluster.OperatorSet
	faults  []func(*node)
	backups map[*node][]diskImage
	// rolledBack is the damaged operator whose anchor missed the rollback, or zero.
	rolledBack cluster.Operator
	// withoutShares holds the operators that get bad dealings. They count toward maxDamagedOperators.
	withoutShares cluster.OperatorSet
	// skewed holds the operators whose clocks may be wrong.
	skewed cluster.OperatorSet
}

// newInjector enables a random subset of the faults, so that runs differ in kind and not only in order.
func (w *world) newInjector(targets cluster.OperatorSet) *injector {
	f := &injector{world: w, targets: targets, withoutShares: w.replaced, backups: map[*node][]diskImage{}, skewed: w.drawOperators(targets, 2)}
	all := []func(*node){
		(*node).kill, (*node).cutPower, f.crashAtMessage, f.crashAtMessage, f.cutAllPower, f.pauseProcess, f.shutDownProcess,
		f.stallDisk, f.fillDisk, f.wipeDisk, f.rollBackDisk, f.rollBackDisk, f.skewClock, f.toggleDraining,
		f.resetLinks, f.partitionNodes, f.partitionNodes, f.cutRoutes, f.degradeRoutes,
	}
	for len(f.faults) < 3 {
		f.faults = slices.DeleteFunc(slices.Clone(all), func(func(*node)) bool { return w.drawPercent(50) })
	}
	return f
}

func (w *world) listNodes(operators cluster.OperatorSet) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !operators.Contains(n.id.Operator()) })
}

// findLeader returns the node that leads a shard in the highest term, or nil.
func (w *world) findLeader(id cluster.Shard) (leader *node) {
	for _, n := range w.nodes {
		if status := n.getStatus(id); status.IsLeader && (leader == nil || status.Term > leader.getStatus(id).Term) {
			leader = n
		}
	}
	return leader
}

func (f *injector) injectFaults(duration time.Duration) {
	maxGap := 100*time.Millisecond + f.drawDuration(time.Second)
	for end := f.now + duration; f.now < end; f.runTrackingDamage(f.drawDuration(maxGap)) {
		f.injectFault()
	}
}

// injectFault ends some faults and starts one, half of the time on a leader.
func (f *injector) injectFault() {
	f.repairSome()
	target := f.findLeader(cluster.Shard(f.random.IntN(f.shardCount)))
	if target == nil || !f.targets.Contains(target.id.Operator()) || f.drawPercent(50) {
		target = drawItem(f.world, f.listNodes(f.targets)...)
	}
	if target.process != nil {
		drawItem(f.world, f.faults...)(target)
	}
}

func (f *injector) runTrackingDamage(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.runFor(10 * time.Millisecond) {
		f.updateDamage()
	}
}

// repairSome ends some faults and takes some backups.
func (f *injector) repairSome() {
	for _, n := range f.nodes {
		if n.process != nil && f.drawPercent(30) {
			f.backups[n] = append(f.backups[n], n.storage.disks.clone())
		}
		if f.drawPercent(50) {
			n.start()
		}
		if f.drawPercent(20) {
			n.clockOffset = 0
		}
	}
	if f.drawPercent(40) {
		f.logger.Info("healing the network")
		f.network.heal()
	}
}

// updateDamage clears the operators whose voters hold all that the leaders hold. The leaders must have
// applied their logs, because a membership change in progress may still count a lost replica.
func (f *injector) updateDamage() {
	for operator := range f.monitor.damaged.All() {
		isRecovered := true
		for id, committed := range f.monitor.references {
			leader := f.findLeader(cluster.Shard(id))
			isRecovered = isRecovered && leader != nil && committed.isMembershipStable() &&
				leader.getStatus(committed.shard).LastIndex == uint64(len(committed.entries)) &&
				f.hasCurrentVoter(operator, committed, leader)
		}
		if isRecovered {
			f.logger.Info("recovered", "operator", operator)
			if f.monitor.damaged = f.monitor.damaged.Without(operator); f.rolledBack == operator {
				f.rolledBack = 0
			}
		}
	}
}

func (w *world) hasCurrentVoter(operator cluster.Operator, committed *reference, leader *node) bool {
	led := leader.getStatus(committed.shard)
	return slices.ContainsFunc(w.nodes, func(n *node) bool {
		status := n.getStatus(committed.shard)
		return n.id == led.Voters[operator-1] && status.IsTrusted() && status.Term == led.Term && status.Applied == uint64(len(committed.entries))
	})
}

func (f *injector) logFault(name string, n *node, arguments ...any) {
	f.logger.Info("fault: "+name, append([]any{"node", n.id}, arguments...)...)
}

// crashAtMessage stops a node in the middle of a protocol step.
func (f *injector) crashAtMessage(n *node) {
	kind, skipCount := reflect.TypeOf(drawItem(f.world, crashMessages...)), f.random.IntN(4)
	f.logFault("crash point", n, "message", kind)
	n.process.onCrash = drawItem(f.world, n.kill, n.cutPower)
	n.process.crashPoint = func(message peerproto.Message) bool {
		if reflect.TypeOf(message) == kind {
			skipCount--
		}
		return skipCount < 0
	}
}

func (f *injector) cutAllPower(*node) {
	for _, n := range f.listNodes(f.targets) {
		n.cutPower()
	}
}

func (f *injector) pauseProcess(n *node) {
	duration := f.drawDuration(maxPause)
	f.logFault("pause", n, "duration", duration)
	n.process.pause(duration)
}

// shutDownProcess shuts a node down gracefully.
func (f *injector) shutDownProcess(n *node) {
	f.logFault("shutdown", n)
	n.process.set.BeginShutdown()
	n.process.isStopping = true
	n.process.schedule(f.drawDuration(500*time.Millisecond), n.kill)
}

func (f *injector) stallDisk(n *node) {
	n.storage.stalledUntil = f.now + f.drawDuration(maxPause)
	f.logFault("disk stall", n, "until", n.storage.stalledUntil)
}

func (f *injector) fillDisk(n *node) {
	f.logFault("full disk", n)
	n.storage.forEachDisk(func(stored *memorydisk.Disk) { stored.Fail(errDiskFull) })
	n.storage.isFull = true
}

func (f *injector) addDamage(n *node) bool {
	damaged := f.monitor.damaged.With(n.id.Operator())
	if (damaged | f.withoutShares).Len() > maxDamagedOperators {
		return false
	}
	f.monitor.damaged = damaged
	return true
}

func (f *injector) wipeDisk(n *node) {
	if f.addDamage(n) {
		f.logFault("wipe", n)
		n.kill()
		n.storage.wipe()
		n.start()
	}
}

func (f *injector) rollBackDisk(n *node) {
	backups := f.backups[n]
	if len(backups) > 0 && f.rolledBack == 0 && f.addDamage(n) {
		f.logFault("rollback", n)
		f.coverage["rollback"]++
		f.rolledBack = n.id.Operator()
		n.cutPower()
		n.storage.restore(backups[len(backups)-1-f.random.IntN(1+f.random.IntN(len(backups)))])
		n.start()
	}
}

// skewClock sets a clock wrong by seconds or minutes, which can move log time, or by hours, which cannot.
func (f *injector) skewClock(n *node) {
	if !f.skewed.Contains(n.id.Operator()) {
		return
	}
	offset := drawItem(f.world, f.drawDuration(3*time.Second), f.drawDuration(3*time.Minute), time.Hour+f.drawDuration(48*time.Hour))
	if offset <= api.MaxClockSkew {
		f.clockError = max(f.clockError, offset)
	}
	n.clockOffset = drawItem(f.world, offset, -offset)
	f.logFault("clock", n, "offset", n.clockOffset)
}

// toggleDraining makes a node hand its replicas to its sibling, or stop doing so.
func (f *injector) toggleDraining(n *node) {
	for _, sibling := range f.listNodes(cluster.NewOperatorSet(n.id.Operator())) {
		sibling.setDraining(sibling == n && !n.isDraining && f.largeOperators.Contains(n.id.Operator()))
	}
	f.logFault("drain", n, "draining", n.isDraining)
}

func (n *node) setDraining(isDraining bool) {
	if n.isDraining = isDraining; n.process != nil {
		n.process.set.SetDraining(isDraining)
	}
}

func (f *injector) resetLinks(n *node) {
	f.logFault("connection reset", n)
	f.network.closeLinks(n.process)
}

func (f *injector) partitionNodes(n *node) {
	side := f.drawOperators(f.targets, f.random.IntN(2)).With(n.id.Operator())
	f.logFault("partition", n, "side", formatOperators(side))
	f.network.partition(f.listNodes(side), f.listNodes(cluster.AllOperators&^side))
}

// cutRoutes makes a partial or one-way partition.
func (f *injector) cutRoutes(n *node) {
	for _, other := range f.nodes {
		for _, cut := range []route{{n, other}, {other, n}} {
			if other != n && f.drawPercent(40) {
				f.logFault("cut", cut.from, "to", cut.to.id)
				f.network.impairments[cut] = impairment{isCut: true}
			}
		}
	}
}

func (f *injector) degradeRoutes(n *node) {
	faults := impairment{
		lossPercent: drawItem(f.world, 0, 5, 30), duplicatePercent: drawItem(f.world, 0, 20),
		delay: drawItem(f.world, 0, f.drawDuration(maxDelay)), jitter: drawItem(f.world, 0, f.drawDuration(maxDelay)),
	}
	// P5 is promised over TCP, where a lost or late packet delays its lane and leaves the order intact.
	if f.targets != cluster.AllOperators {
		faults = impairment{delay: faults.delay, retransmissionPercent: faults.lossPercent, orderedJitter: faults.jitter}
	}
	f.logFault("degraded routes", n, "impairment", faults)
	f.network.impair([]*node{n}, f.nodes, faults)
	f.network.impair(f.nodes, []*node{n}, faults)
}
