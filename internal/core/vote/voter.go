package vote

import (
	"crypto/ed25519"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// earlyReplyTicks is how long replies wait for the replica to apply their round's entry.
const earlyReplyTicks = 50

// Ledger is the part of a *ledger.Ledger that this package reads.
type Ledger interface {
	GetHead() record.Head
	GetError() error
	GetManifest() *cluster.Manifest
	FindRound(id logformat.RoundID) *ledger.Round
	ListChangedRounds() []*ledger.Round
	ListUndecidedRounds() []*ledger.Round
	MakeVoidSubject(id logformat.RoundID) logformat.VoidSubject
}

// Store keeps votes across restarts. A *replica.Replica is one.
type Store interface {
	SaveVotes(records []disk.VoteRecord) (writeCount uint64)
	DeleteVotes(key uint64)
	GetDurableWriteCount() uint64
}

// Releaser is the part of a *fork.Releaser that a Voter uses.
type Releaser interface {
	ReleaseApplied(recipient cluster.Operator, release func())
	ReleaseAfterForkCheck(recipient cluster.Operator, index uint64, release func())
	ShowCertificate(index uint64) *peerproto.Heads
	HandleHeads(from peers.Link, message *peerproto.Heads) (isCompared bool)
	ListAwaitedOperators() cluster.OperatorSet
	IsAdmitted() bool
	IsHandingOver() bool
}

// Host is the environment of a Voter. Its methods must not call the Voter.
type Host interface {
	// IsTrusted reports whether the replica may sign and open (I8, I10).
	IsTrusted() bool
	// ListPeerNodes returns the other nodes that may hold a replica of the shard.
	ListPeerNodes() []cluster.NodeID
	// FindIdentity returns this operator's key under manifest, or nil.
	FindIdentity(manifest *cluster.Manifest) ed25519.PrivateKey
	// SendFastShares has a worker send the fast share of each of payments, for the sum at the same index. It retains neither slice.
	SendFastShares(recipient cluster.NodeID, payments []*ledger.Payment, sums []logformat.Sum, head [32]byte)
}

// Config holds all that a Voter uses.
type Config struct {
	Self     cluster.NodeID
	Shard    cluster.Shard
	Ledger   Ledger
	Store    Store
	Releaser Releaser
	Host     Host
	Network  peers.Network
	// Status is the replica's, which the host keeps current.
	Status *replica.Status
	// ReplayIndex is the index that the replica may have applied before the start.
	ReplayIndex uint64
	// QueryOrigin is random, so that an answer to a query from before the start matches none of this Voter's.
	QueryOrigin uint32
}

// Voter applies rules 4 to 7 for one replica. The host feeds it messages, entries and ticks, and calls Process after each batch of them.
type Voter struct {
	config    Config
	tickCount uint64
	byID      map[logformat.RoundID]*ballot
	// ballots has the elements of byID, oldest first.
	ballots []*ballot

	castState
	voidState
	recordState
}

// A ballot is what a replica knows about one direct round.
type ballot struct {
	id        logformat.RoundID
	createdAt uint64
	// head is the hash after the round's entry, and signers is the round's. Both are zero until this Voter sees that entry applied.
	head    [32]byte
	signers cluster.OperatorSet
	// replies holds the first reply of each operator in replied, until the vote.
	replies [cluster.OperatorCount]*peerproto.SignReply
	replied cluster.OperatorSet

	vote
	// key is that of the vote's disk.VoteRecord, and writeCount the result of Store.SaveVotes for it.
	key, writeCount uint64
	// isReleasable says that package fork has let the fast shares leave, and that they have not.
	isReleasable bool
	// void is set once a member has been closed.
	void *voidProgress
}

// NewVoter returns the Voter of a replica that has just been opened, and whose log has the records stored.
func NewVoter(config Config, stored []disk.VoteRecord) (*Voter, error) {
	v := &Voter{config: config, byID: make(map[logformat.RoundID]*ballot)}
	v.lastQuery = uint64(config.QueryOrigin) << 24
	for _, round := range config.Ledger.ListUndecidedRounds() {
		v.noteClosedMembers(v.findOrAddBallot(round.ID), round)
	}
	return v, v.loadRecords(stored)
}

func (v *Voter) findOrAddBallot(id logformat.RoundID) *ballot {
	b := v.byID[id]
	if b == nil {
		b = &ballot{id: id, createdAt: v.tickCount}
		v.byID[id], v.ballots = b, append(v.ballots, b)
	}
	return b
}

func (v *Voter) isApplied(id logformat.RoundID) bool {
	return id.Index <= v.config.Ledger.GetHead().Index
}

// HandleEntry takes the entry that the ledger has just applied.
func (v *Voter) HandleEntry() {
	for _, round := range v.config.Ledger.ListChangedRounds() {
		if round.GetUndecided() == 0 {
			continue
		}
		b := v.findOrAddBallot(round.ID)
		if head := v.config.Ledger.GetHead(); round.ID.Index == head.Index {
			b.head, b.signers = head.Hash, round.Signers
			v.queueIfComplete(b)
		}
		v.noteClosedMembers(b, round)
	}
}

// Process acts on the input since the last call. If it reports true, the host must let the Releaser advance.
func (v *Voter) Process() (hasNewItems bool) {
	v.castVotes()
	v.releaseDurableVotes()
	return v.advanceVoids()
}

// Tick advances the timers, and drops what the replica no longer needs. The host calls it every replica.TickInterval.
func (v *Voter) Tick() {
	v.tickCount++
	//guard:reject I3 TestFailedLedgerDeletesNoVote
	if v.config.Ledger.GetError() != nil { // Such a ledger finds no round.
		return
	}
	v.ballots = slices.DeleteFunc(v.ballots, func(b *ballot) bool {
		//guard:reject I3 TestVoteLastsAsLongAsItsPins
		if !v.hasEnded(b) {
			return false
		}
		v.dropReplies(b)
		v.deleteVote(b)
		delete(v.byID, b.id)
		return true
	})
}

func (v *Voter) hasEnded(b *ballot) bool {
	if !v.isApplied(b.id) {
		return b.members == 0 && v.tickCount > b.createdAt+earlyReplyTicks
	}
	round := v.config.Ledger.FindRound(b.id)
	return round.GetUndecided() == 0 && (round.GetPinned()|round.GetMembers(record.PinSealed))&b.members == 0
}

// FindVote returns the replica's sum for payment in its direct round, or nil.
func (v *Voter) FindVote(payment *ledger.Payment) *logformat.Sum {
	if pin := payment.Pin; pin != nil {
		if b := v.byID[pin.GetRound().ID]; b != nil && b.members.Contains(pin.GetPosition()) {
			return &b.sums[pin.GetPosition()]
		}
	}
	return nil
}
