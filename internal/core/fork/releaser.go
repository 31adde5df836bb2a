package fork

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/secrets"
)

// Timeouts are counted in ticks, which do not elapse while the process is paused.
const (
	// TimeoutTicks is Timeout in ticks.
	TimeoutTicks = 20
	// Timeout is the round trip between honest operators up to which a fork opens nothing.
	Timeout = TimeoutTicks * replica.TickInterval

	// announceTicks is the period at which an idle replica sends its heads.
	announceTicks = 50
	// maxCertificateLag is the number of entries after which an announcement renews a certificate that no item needs.
	maxCertificateLag = 32
	// hashLoadTicks is the time that a load of old hashes may take before the replica reports it.
	hashLoadTicks = 100
	// retryTicks is the period at which a replica that waits for heads asks for them.
	retryTicks = 5
	// saveTicks is the period at which a new certificate is stored.
	saveTicks = 4
	// itemLifetimeTicks and maxItems bound each recipient's waiting items. The leader asks again for one that is dropped.
	itemLifetimeTicks = 100
	maxItems          = 1 << 16
)

// Log is the hash chain of the entries that a replica has applied.
type Log interface {
	// GetComparableHead returns the last applied index and its hash. The index is zero until the log keeps hashes.
	GetComparableHead() (index uint64, hash [32]byte)
	// LoadHash reports whether HasHead can answer for index now. If not, it starts to load that hash.
	LoadHash(index uint64) bool
	// HasHead reports whether GetComparableHead returned these values after some entry of this log.
	HasHead(index uint64, hash [32]byte) bool
	// GetManifests returns the chain in force. GetCertifiedManifests adds a successor whose certificate has been applied.
	GetManifests() *cluster.ManifestChain
	GetCertifiedManifests() *cluster.ManifestChain
}

// Host is the environment of a Releaser. Its methods must not call the Releaser.
type Host interface {
	// ListPeerNodes returns the other nodes that may hold a replica of the shard.
	ListPeerNodes() []cluster.NodeID
	// HasSiblingReplica reports whether another node of this operator says that it holds one.
	HasSiblingReplica() bool
	// GetSilentOperators returns the operators that this node has not heard for TimeoutTicks.
	GetSilentOperators() cluster.OperatorSet
	// IsDepartedSilent is the same for the operator that the newest manifest has removed.
	IsDepartedSilent() bool
	GetCredentials() *secrets.Credentials
	// SendToDeparted sends message to every node of the operator that the newest manifest has removed.
	SendToDeparted(message *peerproto.Heads)
}

// Store keeps a Releaser's state across restarts. A *replica.Replica is one.
type Store interface {
	GetHostState() []byte
	SaveHostState(state []byte)
	IsHostStateDurable() bool
	SaveCommit(index uint64)
	GetDurableCommit() uint64
}

// Config holds all that a Releaser uses.
type Config struct {
	Scope   replica.Scope
	Self    cluster.Operator
	Log     Log
	Host    Host
	Store   Store
	Network peers.Network
	Alarms  *alarm.List
	// QueryOrigin is random, so that an answer to a query from before the start matches none of this Releaser's.
	QueryOrigin uint32
}

// Releaser applies the package's rules for one replica. It is a step machine on the shard's event loop: the
// host feeds it messages, ticks and items, and calls Advance after each batch of them.
type Releaser struct {
	config Config
	state
	// replayIndex is the index that the replica may have applied before the start.
	replayIndex uint64
	// recoveryCheckedIndex is an applied index up to which the log has no recovery after that of recoveryID.
	recoveryCheckedIndex uint64
	tickCount            uint64

	evidence
	forkCheck
	exchange
	voterHandover
	epochState

	// hasStarted says that the wait after the start has ended.
	hasStarted bool
	// notDue holds the items that wait for the start or for the fork check, and due those that wait for heads or for the disk.
	notDue, due []item
	// itemCounts holds the number of those items for each recipient. Recipient 0 is an unknown leader.
	itemCounts [cluster.OperatorCount + 1]int
}

// item is a mask share or a receipt that has not been released.
type item struct {
	// index must pass the fork check first. It is zero at the applied level.
	index uint64
	// commit is the commit index that must be durable first, or else a crash could make the replica forget the item's entry.
	commit    uint64
	recipient cluster.Operator
	release   func()
	expiresAt uint64
	// unmatched holds the heads that were not on the log when the item became due.
	unmatched []*trackedHead
}

// NewReleaser returns the releaser of a replica that has just been opened with the given status.
func NewReleaser(config Config, status *replica.Status) (*Releaser, error) {
	stored, err := decodeState(config.Store.GetHostState())
	if err != nil {
		return nil, err
	}
	r := &Releaser{config: config, state: stored, replayIndex: status.Commit}
	if r.role != roleInheriting {
		r.own = trackedHead{} // The replica signs its head again after the replay.
	}
	r.lastQuery = uint64(config.QueryOrigin) << 24
	r.restartExchange()
	r.followKeyEpoch()
	if r.followReplica(status); r.isBlocked {
		config.Alarms.Raise(alarm.ReplicaHalted, config.Scope.Shard, "the replica was blocked by a fork before this start")
	}
	return r, nil
}

// IsBlocked reports whether the replica has proof of a fork, and releases nothing until a recovery.
func (r *Releaser) IsBlocked() bool { return r.isBlocked }

// canRelease reports whether an item that is due may be released, given its commit index.
func (r *Releaser) canRelease(commit uint64) bool {
	//guard:reject I10 TestItemWaitsForADurableCommitIndex sim.TestCrashForgetsNoEntryOfAReleasedShareOrReceipt
	if commit > r.config.Store.GetDurableCommit() {
		return false
	}
	if r.followKeyEpoch(); !r.hasAuthority {
		return false
	}
	//guard:require I10 TestRestartRecoversOwnAndPeersCertificates TestEmptyReplicaNeedsThreeOperatorsOnItsLog TestBlockLastsUntilARecovery TestItemWaitsForTheHeadsKnownWhenItBecameDue
	return r.hasStarted && r.IsAdmitted() && !r.isBlocked && !r.hasTwoConflictingOperators(r.unmatched)
}

// ReleaseApplied calls release, at once or in a later Advance, when the replica may send an item of the
// applied level that it has just derived. It drops an item that waits for too long.
func (r *Releaser) ReleaseApplied(recipient cluster.Operator, release func()) {
	r.ReleaseAfterForkCheck(recipient, 0, release)
}

// ReleaseAfterForkCheck is ReleaseApplied for an item of the cleared level, which was derived at index.
func (r *Releaser) ReleaseAfterForkCheck(recipient cluster.Operator, index uint64, release func()) {
	applied, _ := r.config.Log.GetComparableHead()
	commit := cmp.Or(index, applied)
	r.config.Store.SaveCommit(commit)
	switch {
	//guard:require I10 only=checkedIndex sim.TestEquivocatingLeaderOpensOneLog
	case index <= r.checkedIndex && r.canRelease(commit):
		release()
	//guard:require I7 only=maxItems TestOneRecipientsItemsDisplaceNoneOfAnother
	case !r.isBlocked && r.itemCounts[recipient] < maxItems:
		r.itemCounts[recipient]++
		r.awaitedIndex = max(r.awaitedIndex, index)
		r.notDue = append(r.notDue, item{index: index, commit: commit, recipient: recipient, release: release, expiresAt: r.tickCount + itemLifetimeTicks})
	}
}

// Tick advances the timers. The host calls it every replica.TickInterval.
func (r *Releaser) Tick() {
	r.tickCount++
	r.recentQueries[r.tickCount%uint64(len(r.recentQueries))] = r.lastQuery
	dropIfExpired := func(waiting item) bool {
		if r.tickCount < waiting.expiresAt {
			return false
		}
		r.itemCounts[waiting.recipient]--
		return true
	}
	r.notDue, r.due = slices.DeleteFunc(r.notDue, dropIfExpired), slices.DeleteFunc(r.due, dropIfExpired)
	if len(r.notDue) == 0 {
		r.awaitedIndex = 0
	}
	if r.tickCount%saveTicks == 0 {
		//guard:effect I10 TestRestartRecoversOwnAndPeersCertificates
		r.SaveCertificate()
	}
	r.tickHashWait()
	r.tickVoterHandover()
	r.tickExchange()
}

// Advance acts on the input since the last call, and on the entries that the replica has applied.
func (r *Releaser) Advance(status *replica.Status) {
	r.followReplica(status)
	r.followKeyEpoch()
	r.reviewEvidence()
	// A head from the middle of the replay would deny entries that the replica has applied.
	//guard:reject I10 TestReplicaIsSilentDuringItsReplay
	if status.Applied < r.replayIndex {
		return
	}
	if !r.hasStarted {
		index, _ := r.config.Log.GetComparableHead()
		//guard:require I10 TestLogWithoutHashesReleasesNothing TestRestartRecoversOwnAndPeersCertificates
		r.hasStarted = index > 0 && (r.hasHeardAll() || r.tickCount >= r.startDeadline)
	}
	r.advanceVoterHandover(status)
	r.signHead()
	r.advanceForkCheck()
	r.sendHeads()
	r.releaseItems()
}

func (r *Releaser) releaseItems() {
	if !r.hasAuthority {
		return
	}
	//guard:reject I10 TestRestartRecoversOwnAndPeersCertificates TestEmptyReplicaNeedsThreeOperatorsOnItsLog TestBlockLastsUntilARecovery
	if !r.hasStarted || !r.IsAdmitted() || r.isBlocked {
		return
	}
	r.notDue = slices.DeleteFunc(r.notDue, func(waiting item) bool {
		//guard:reject I10 sim.TestEquivocatingLeaderOpensOneLog
		if waiting.index > r.checkedIndex {
			return false
		}
		waiting.unmatched = r.unmatched
		r.due = append(r.due, waiting)
		return true
	})
	// A release may add an item, but only to notDue.
	r.due = slices.DeleteFunc(r.due, func(waiting item) bool {
		//guard:reject I10 TestItemWaitsForTheHeadsKnownWhenItBecameDue TestItemWaitsForADurableCommitIndex sim.TestCrashForgetsNoEntryOfAReleasedShareOrReceipt
		if waiting.commit > r.config.Store.GetDurableCommit() || r.hasTwoConflictingOperators(waiting.unmatched) {
			return false
		}
		r.itemCounts[waiting.recipient]--
		waiting.release()
		return true
	})
}
