package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/placement"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/supply/supplytest"
)

// node is one machine. It outlives its processes.
type node struct {
	world   *world
	id      cluster.NodeID
	storage *storage
	// poolFiles is nil unless world.correlationDiskBytes is set.
	poolFiles *supplytest.Disk
	// keyFiles, manifests and attested stand for the files beside the key file.
	attested  *cluster.Manifest
	keyFiles  *secrets.Store
	manifests *cluster.ManifestChain
	// process is nil while the node is down.
	process     *process
	clockOffset time.Duration
	// passDelay is added to the wait before each pass of a shard.
	passDelay time.Duration
	bans      cluster.OperatorSet
	// banEpochs holds the key epoch of each element of bans.
	banEpochs  [cluster.OperatorCount]api.KeyEpoch
	isDraining bool
	// appliedRecoveryTimes stands for the applied approvals beside the key file. If it is nil, the node stores none.
	appliedRecoveryTimes map[cluster.Shard]uint64
	requiredFreezes      map[cluster.Shard]shard.RequiredFreeze
	lostShards           []cluster.Shard
	// denyRule, if set, names a local rule that denies every payment.
	denyRule string

	// isDishonest exempts the node from the monitor's rules.
	isDishonest bool
	// ignoresRequest, if set, selects the calls that the node drops as the leader. A read has no request.
	ignoresRequest func(*logformat.Request) bool
	// expectsDefect allows the alarm alarm.ReplicaFailed.
	expectsDefect bool
	// rewrite, if set, replaces each packet that the node sends.
	rewrite func(*packet) []*packet
}

func (w *world) addNode(id cluster.NodeID) *node {
	n := &node{world: w, id: id}
	n.storage = newStorage(n)
	n.keyFiles, n.manifests = secrets.NewStore(id.Operator(), w.credentials.secrets[id.Operator()-1]), must(cluster.NewManifestChain(w.credentials.manifest))
	w.nodes = append(w.nodes, n)
	return n
}

// program is what a process runs: a shard.Set, or a test's dishonest replacement for one.
type program interface {
	HandleConnect(peers.Link)
	HandleDisconnect(peers.Link)
	HandleMessage(peers.Link, cluster.Shard, peerproto.Message)
	Tick()
}

// process is one start of a node. It implements the clock, the network and the driver of its program.
type process struct {
	*node
	program program
	// set is nil unless it is the program.
	set              *shard.Set
	chains           map[api.Chain]chain.Chain
	liveBans         *peers.Bans
	startedAt        time.Duration
	links            map[*node]*link
	lastConnectionID uint64
	credentials      *secrets.Credentials
	// proofDeadline is the end of proofTimeout.
	proofDeadline time.Duration
	// pausedTime is the duration of the pauses since cpuMeasuredAt.
	pausedTime, cpuMeasuredAt time.Duration

	isStopped, hasFailed, isStopping, isWorkScheduled bool
	// lastPassAt is when a shard last ran. If hasFailed is set, the disk failed in that pass.
	lastPassAt time.Duration
	// deferred holds the events that arrived before pausedUntil, in order.
	deferred    []func()
	pausedUntil time.Duration
	// crashPoint, if set, sees each message that the process sends, and stops it before the one for
	// which it returns true. onCrash then runs after the current event.
	crashPoint func(peerproto.Message) bool
	onCrash    func()
	// appliedIndexes holds, for each shard, the index up to which the monitor has seen this replica.
	appliedIndexes []uint64
	// segmentTasks holds the tasks of StartTask that have not run.
	segmentTasks []func()
}

// FindMatch implements signer.Rules.
func (n *node) FindMatch(string, string, *api.Intent) string { return n.denyRule }

// start runs the production program, unless the node is already running.
func (n *node) start() {
	if n.process != nil {
		return
	}
	w, p := n.world, n.startProcess()
	p.chains, p.liveBans = w.newChains(), n.loadBans()
	p.set = shard.NewSet(shard.Config{
		Self: n.id, Manifests: n.manifests, SaveManifests: p.saveManifests, Attestations: n, KeyFiles: n.keyFiles, Rules: n,
		Chains: p.chains, Bans: p.liveBans, Tuning: w.tuning, CorrelationDisk: p.openCorrelationDisk(),
		Clock: p, Network: p, Storage: n.storage, Driver: p, Random: w.source, Logger: w.logger.With("node", n.id),
		Segments: &n.storage.segments, SegmentIndexes: indexStore{&n.storage.segments}, SegmentRunner: p, AppliedRecoveryTimes: n.appliedRecoveryTimes, LostShards: n.lostShards,
		RequiredFreezes: n.requiredFreezes, Certificates: n.storage.selectCertificates(),
	})
	p.set.SetDraining(n.isDraining)
	p.program = p.set
}

func (n *node) loadBans() *peers.Bans {
	var stored []peers.Ban
	for operator := range n.bans.All() {
		stored = append(stored, peers.Ban{Operator: operator, Epoch: n.banEpochs[operator-1]})
	}
	return peers.NewBans(stored, func(bans []peers.Ban) {
		for _, ban := range bans {
			n.bans, n.banEpochs[ban.Operator-1] = n.bans.With(ban.Operator), ban.Epoch
		}
	})
}

func (p *process) saveManifests(manifests *cluster.ManifestChain) error {
	if !p.isStopped {
		p.manifests = manifests
	}
	return nil
}

// startProcess returns a process whose program the caller must set.
func (n *node) startProcess() *process {
	w := n.world
	w.logger.Info("starting", "node", n.id, "trust", n.storage.trust)
	p := &process{node: n, startedAt: w.now, links: map[*node]*link{}, appliedIndexes: make([]uint64, w.shardCount)}
	p.credentials = n.keyFiles.SelectCredentials(n.manifests)
	n.process, n.storage.trustAtStart = p, n.storage.trust
	if n.storage.trust == disk.TrustNone {
		n.storage.trust = disk.TrustProven // an empty store has no earlier version
	}
	p.schedule(w.drawDuration(shard.TickInterval), p.tick)
	return p
}

// kill ends the process. The kernel closes its connections, and unsynced writes may be lost.
func (n *node) kill() {
	if p := n.process; p != nil {
		n.stopProcess()
		n.world.network.closeLinks(p)
	}
}

// cutPower ends the process without closing its connections. The anchor proves nothing afterwards.
func (n *node) cutPower() {
	n.stopProcess()
	n.storage.trust = disk.TrustUnproven
}

func (n *node) stopProcess() {
	if p := n.process; p != nil {
		n.world.logger.Info("stopping", "node", n.id)
		p.isStopped, n.process = true, nil
		n.storage.crash()
	}
}

// getStatus returns the zero status unless the node runs the production program.
func (n *node) getStatus(id cluster.Shard) shard.Status {
	if n.process == nil || n.process.set == nil {
		return shard.Status{}
	}
	return n.process.set.GetShards()[id].GetStatus()
}

// schedule runs an event of this process after delay, or when a pause ends, or never if it stops first.
func (p *process) schedule(delay time.Duration, run func()) {
	p.world.schedule(delay, func() {
		switch {
		case p.isStopped:
		case p.world.now < p.pausedUntil || len(p.deferred) > 0:
			p.deferred = append(p.deferred, run)
		default:
			run()
		}
	})
}

func (p *process) pause(duration time.Duration) {
	p.pausedTime += max(0, p.world.now+duration-max(p.pausedUntil, p.world.now))
	p.pausedUntil = max(p.pausedUntil, p.world.now+duration)
	p.world.schedule(duration, p.runDeferred)
}

func (p *process) runDeferred() {
	for len(p.deferred) > 0 && !p.isStopped && p.world.now >= p.pausedUntil {
		run := p.deferred[0]
		p.deferred = p.deferred[1:]
		run()
	}
}

func (p *process) tick() {
	p.program.Tick()
	if p.storage.trust != disk.TrustProven && p.set != nil && p.set.CheckRecovered() == nil {
		p.storage.trust = disk.TrustProven
	}
	p.schedule(shard.TickInterval, p.tick)
}

// GetMonotonicTime implements peers.Clock.
func (p *process) GetMonotonicTime() time.Duration {
	return p.world.now - p.startedAt + time.Millisecond
}

// GetWallTime implements peers.Clock.
func (p *process) GetWallTime() int64 { return p.world.getUnixMilli() + p.clockOffset.Milliseconds() }

// Send implements peers.Network.
func (p *process) Send(to cluster.NodeID, id cluster.Shard, message peerproto.Message) {
	if !p.isStopped && p.crashPoint != nil && p.crashPoint(message) {
		p.isStopped = true
		p.world.schedule(0, func() {
			if p.process == p {
				p.onCrash()
			}
		})
	}
	if p.isStopped {
		return
	}
	sent := &packet{to: to, isBulk: peerproto.IsBulk(message), data: peerproto.AppendMessage(nil, id, message)}
	_, isECDSA := message.(*peerproto.ECDSAMessage)
	sent.needsStream = isECDSA && sent.isBulk
	p.world.monitor.noteSend(p.node, to, id, message)
	if p.rewrite == nil {
		p.world.network.send(p, sent)
		return
	}
	for _, replacement := range p.rewrite(sent) {
		p.world.network.send(p, replacement)
	}
}

// MeasureLossRate implements shard.Network. A simulated loss shows in the round trip instead.
func (p *process) MeasureLossRate() float64 { return 0 }

// ScheduleShard implements shard.Driver.
func (p *process) ScheduleShard(scheduled *shard.Shard) {
	p.schedule(p.passDelay+p.world.drawDuration(p.world.schedulingDelay), func() {
		err := scheduled.Run()
		if err != nil && !errors.Is(err, errDiskFull) && !p.isDishonest {
			p.world.fail("node %v stopped: %v", p.id, err)
		}
		p.checkForDefect(scheduled)
		p.hasFailed, p.lastPassAt = err != nil, p.world.now
		p.world.monitor.inspectReplicas(p)
		if err != nil {
			p.kill()
		}
	})
}

// ScheduleBlock implements shard.Driver.
func (p *process) ScheduleBlock(interval time.Duration) {
	delay := p.world.drawDuration(p.world.schedulingDelay)
	if interval > 0 {
		delay += interval - (p.world.now+p.clockOffset).Abs()%interval
	}
	p.schedule(delay, p.set.Intake.CutBlock)
}

// MeasureCPU implements shard.Driver. Simulated tasks take no time, so only a passDelay stands for busy cores.
func (p *process) MeasureCPU() placement.CPUSample {
	lostShare := p.pausedTime.Seconds() / max(p.world.now-max(p.cpuMeasuredAt, p.startedAt), 1).Seconds()
	p.pausedTime, p.cpuMeasuredAt = 0, p.world.now
	return placement.CPUSample{CoreCount: 8, Utilization: min(p.passDelay.Seconds()/time.Millisecond.Seconds(), 1), LostShare: min(lostShare, 1)}
}

// HandleLeaderChange implements shard.Driver. A simulated client routes its own calls.
func (p *process) HandleLeaderChange() {}

// ScheduleWork implements shard.Driver. Batches have random sizes and finish in random order.
func (p *process) ScheduleWork() {
	if p.isWorkScheduled {
		return
	}
	w := p.world
	p.isWorkScheduled = true
	p.schedule(w.drawDuration(w.schedulingDelay), func() {
		p.isWorkScheduled = false
		queues := p.set.Queues
		for _, queue := range slices.Concat(queues.Foreground, []work.Runner{queues.Background}) {
			for queue.Len() > 0 {
				process, _ := queue.Take(1 + w.random.IntN(8))
				p.schedule(w.drawDuration(w.schedulingDelay), process)
			}
		}
	})
}
