// Package coordinator is what a shard's leader does beyond being a replica: it orders clients'
// commands, runs signing rounds, and seals and opens their results.
//
// A coordinator holds no authority. Every replica evaluates what it appends, and every signer
// answers from its own replica. All its state is in memory and lasts for one Raft term: a successor
// rebuilds what it needs from the ledger's open payments.
package coordinator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/vote"
)

// Config holds all that a Coordinator uses.
type Config struct {
	Shard   cluster.Shard
	Replica *replica.Replica
	Ledger  *ledger.Ledger
	Random  *rand.Rand
	// FindObjection returns an authentic objection to any evaluation of an unsealed payment, or nil.
	FindObjection func(logformat.PaymentID) *peerproto.Objection
	// MakeObjection signs and stores this operator's objection to a payment. It returns nil if the operator has left the shard.
	MakeObjection func(payment *ledger.Payment, message string) *peerproto.Objection
	// FindVote returns the sum that this replica has stored for a pinned payment, or nil.
	FindVote func(*ledger.Payment) *logformat.Sum
	// HeardAt holds the time of this shard's latest message from each operator's voter. The host keeps it current.
	HeardAt *[cluster.OperatorCount]time.Duration
	// Post schedules a call on the shard's event loop. It is safe for concurrent use.
	Post func(func())
}

// Coordinator leads one shard for one term. It runs on the shard's event loop.
type Coordinator struct {
	service *Service
	config  Config
	now     time.Duration
	status  replica.Status
	// epoch is the key epoch in force at the latest Process.
	epoch api.KeyEpoch

	entryClock  entryClock
	proposer    proposer
	intake      intake
	gates       editGates
	uploadQueue uploadQueue
	barriers    barriers
	early       earlyRounds
	direct      directState
	tally       *vote.Tally
	dealers     map[logformat.KeyBatchID]*dealerCount

	// blocks holds the blocks in the order of their creation. Each tick removes the finished ones.
	blocks []*block
	// changed holds the blocks that have something to do in the next Process.
	changed []*block
	// unassigned holds the payments that the next Process puts into blocks.
	unassigned []*payment
	// unusedPayments is the rest of the array from which payments are allocated.
	unusedPayments []payment
	// paymentCount is the number of tracked payments that are not final.
	paymentCount int
	// rounds holds, by ID, the rounds whose replies are accepted.
	rounds map[uint64]*round
	// sealBuffer is the memory of the block that proposeSeals encodes.
	sealBuffer logformat.SealBlock
	stageRuns  [StageCount]stageRun

	// highestPayment is the highest ID tracked so far. The voters send plain mask shares up to plainSharesThrough.
	highestPayment, plainSharesThrough logformat.PaymentID

	// lastID is the ID of the latest round or barrier.
	lastID                           uint64
	nextDeadlineCheck, nextReserveAt time.Duration
	roundTimes                       [scheme.Count]roundTimeEstimator
	latencies                        [cluster.OperatorCount]latencyEstimate
	// probedIndex is the log index of the latest seal or direct round that startProbes has seen.
	probedIndex uint64
	ranking     ranking
	// suspectedUntil is when each operator whose share seemed wrong becomes a first choice again.
	suspectedUntil [cluster.OperatorCount]time.Duration
	// These are set by ignoreNotices and by avoidSigners.
	noticesIgnoredUntil, avoidedUntil [cluster.OperatorCount]time.Duration
}

// Start returns the coordinator for a replica that has become leader and has applied all entries of
// earlier terms. It resumes every open reservation and opens every seal that has no record.
func (s *Service) Start(now time.Duration, config Config) *Coordinator {
	c := &Coordinator{
		service: s, config: config, now: now, gates: newGates(), dealers: make(map[logformat.KeyBatchID]*dealerCount),
		rounds: make(map[uint64]*round), epoch: config.Ledger.GetManifest().Epoch,
		// Round IDs start at a random number, so that a late reply to a round of an earlier term matches no
		// round of this term.
		lastID: uint64(config.Random.Uint32()),
	}
	c.tally = c.newTally()
	for _, open := range config.Ledger.ListOpenPayments() {
		c.HandlePayment(open)
	}
	// The current rules apply only once the log has an entry of their version. Before version 2, replicas cannot
	// compare their heads either, and release no mask share or receipt.
	if config.Ledger.GetVersion() < logformat.CurrentEntryVersion {
		c.ProposeCommands(nil)
	}
	return c
}

// Stop ends all rounds, and fails every waiting call with ErrNotLeader. The coordinator must not be used afterwards.
func (c *Coordinator) Stop() {
	for _, submission := range c.intake.waiting {
		submission.finish(ledger.Outcome{}, ErrNotLeader)
	}
	for _, b := range c.blocks {
		c.stopSigning(b)
	}
	c.failBarriers()
}

// SetTime gives the monotonic time for the events that follow.
func (c *Coordinator) SetTime(now time.Duration) { c.now = now }

// Tick drops the work that has ended or expired.
func (c *Coordinator) Tick() {
	c.blocks = slices.DeleteFunc(c.blocks, (*block).isFinished)
	c.restartBlocksWithNewHolders()
	c.sealIfVotersAreMissing()
	c.closeRoundsOfQuietSigners()
	//guard:effect I7 sim.TestQuietVotersGetNoDirectRound group=quiet
	c.pauseIfVotersAreQuiet()
	c.reserveNonces()
	c.expireSubmissions()
	c.expireDealers()
	c.expireConfirmationWaits()
}

// Process acts on the events since the last call and proposes the resulting commands. It returns
// only an error of the disk.
func (c *Coordinator) Process() error {
	c.status, c.ranking.isCurrent = c.config.Replica.GetStatus(), false
	c.followKeyEpoch()
	c.assignPayments()
	c.releaseBarriers()
	c.updateEntryClock()
	if c.releaseHeldRequests(); c.entryClock.drainDeadline == 0 {
		if err := c.precheckSubmissions(); err != nil {
			return err
		}
	}
	c.tally.Process(c.now)
	c.markOverdueBlocks()
	for i := 0; i < len(c.changed); i++ {
		c.changed[i].isChanged = false
		if err := c.advanceBlock(c.changed[i]); err != nil {
			return err
		}
	}
	clear(c.changed)
	c.changed = c.changed[:0]
	c.requestPlainShares()
	c.advanceUploads()
	c.releaseGates()
	c.requestBarriers()
	c.propose()
	c.flushStageRuns()
	return nil
}
