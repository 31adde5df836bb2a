// Package keygen is one operator's part in generating, repairing and resharing wallet keys, and in dealing mask seeds.
//
// A [Participant] follows the key batches of one shard's ledger, and sends the leader the messages
// that they need from this operator. The node's one [Keyring] decrypts the resulting shares. A leader's
// [Planner] starts the batches that a new key epoch needs.
package keygen

import (
	"io"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/keybatch"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const (
	// maxActiveTasks bounds the batches of one shard whose messages are being computed, or whose dealing is in flight.
	maxActiveTasks = 8
	// resendTimeout is the time after which a key message that had no effect is sent again.
	resendTimeout = 500 * time.Millisecond
	// repairTimeout is how long a repair may stay incomplete before other helpers are asked.
	repairTimeout = 3 * time.Second
	// processInterval is the period at which timeouts are checked.
	processInterval = 50 * time.Millisecond
	// batchPageSize is the number of batch IDs that one scan reads.
	batchPageSize = 1024
	// maxReviewedBatches is the number of batches of entry version 1 that are read per processInterval.
	maxReviewedBatches = 4
)

// Ledger is the part of a ledger.Ledger that a Participant reads.
type Ledger interface {
	GetManifests() *cluster.ManifestChain
	GetKeyBatch(logformat.KeyBatchID) (*keybatch.State, error)
	FindKeySummary(logformat.KeyBatchID) *keybatch.State
	ListUnconfirmedBatches(operator cluster.Operator, after logformat.KeyBatchID, limit int) ([]logformat.KeyBatchID, error)
	ListRepairBatches(after logformat.KeyBatchID, limit int) ([]logformat.KeyBatchID, error)
}

// Config holds all that a Participant uses.
type Config struct {
	Self    cluster.Operator
	Shard   cluster.Shard
	Keyring *Keyring
	Ledger  Ledger
	Network peers.Network
	// GetCredentials returns those of the node, which may be ahead of Ledger.
	GetCredentials func() *secrets.Credentials
	// GetResponsiveOperators returns the operators of those ListPeerNodes that this node itself hears from.
	GetResponsiveOperators func() cluster.OperatorSet
	// ListPeerNodes returns the other nodes that may hold a replica of the shard.
	ListPeerNodes func() []cluster.NodeID
	// Random is a cryptographic source that is safe for concurrent use.
	Random io.Reader
	Alarms *alarm.List
	// ForwardedChecks is shared by all shards of the node.
	ForwardedChecks *CheckQueues
	// Background runs the cryptography, and Post schedules a call on the shard's event loop.
	Background *work.Queue[func()]
	Post       func(func())
	// ReleaseWhenApplied calls release, or never, once the replica has stored its commit index and sees no fork.
	ReleaseWhenApplied func(recipient cluster.Operator, release func())
	// PrepareSigning is called on a background worker with the group of each batch that is processed.
	PrepareSigning func(group.ID)
}

// task computes the messages of one step of one key batch, and sends them until the step changes.
type task struct {
	batchID logformat.KeyBatchID
	step    step
	// missingVerdicts holds the operators that have not accepted their shares.
	missingVerdicts cluster.OperatorSet
	// isFinal says that the batch is final.
	isFinal bool
	verdictWait
	// isStarted says that the messages are being computed or have been.
	isStarted bool
	messages  []logformat.KeyMessage
	// sendAt is when to send the messages. sentTo is the leader that got them last.
	sendAt, resendDelay time.Duration
	sentTo              cluster.NodeID
	sendCount           int
}

// getRank puts last the batches that three other operators have confirmed. An operator that was absent has
// many of those, and each new creation waits for its verdict.
func (t *task) getRank() int {
	if t.step.kind == 0 || t.step.kind == logformat.KeyConfirmation && t.step.helpers != 0 || t.step.kind == logformat.KeyAcceptance && t.isFinal {
		return 1
	}
	return 0
}

// Participant sends this operator's messages for one shard's key generation and share repair. It
// derives them from the ledger alone, so it needs no state of its own to survive a restart, and an
// operator that was down verifies its shares when it catches up. It runs on the shard's event loop.
type Participant struct {
	config Config
	// epoch is the key epoch for which the tasks were loaded.
	epoch api.KeyEpoch
	tasks map[logformat.KeyBatchID]*task
	// ordered holds the tasks by rank, then oldest first. One that is not in tasks any more is obsolete.
	ordered     []*task
	nextProcess time.Duration
	// reviewID is the batch that reviewOldBatches reads at nextReview, or zero when it has finished.
	reviewID   logformat.KeyBatchID
	nextReview time.Duration
	// preloadID is the next batch for PreloadShares, or zero when it has finished.
	preloadID                     logformat.KeyBatchID
	isPreloading, isPreloadPaused bool
	// nextForward is the earliest time at which another batch's dealings may be forwarded.
	nextForward time.Duration
	// forwardedCounts holds the number of each operator's forwarded dealings that wait to be checked.
	forwardedCounts [cluster.OperatorCount]int
}

// NewParticipant returns a Participant that has a task for each unfinished batch in config.Ledger.
func NewParticipant(config Config) (*Participant, error) {
	p := &Participant{config: config, reviewID: 1, preloadID: 1}
	return p, p.loadTasks()
}

// loadTasks replaces all tasks by those that the ledger's indexes list. The newest come first, because a creation may wait for them.
func (p *Participant) loadTasks() error {
	state := p.config.Ledger
	p.epoch, p.tasks, p.ordered = p.getManifest().Epoch, make(map[logformat.KeyBatchID]*task), nil
	listUnconfirmed := func(after logformat.KeyBatchID, limit int) ([]logformat.KeyBatchID, error) {
		return state.ListUnconfirmedBatches(p.config.Self, after, limit)
	}
	for _, list := range []func(logformat.KeyBatchID, int) ([]logformat.KeyBatchID, error){listUnconfirmed, state.ListRepairBatches} {
		for after := logformat.KeyBatchID(0); ; {
			ids, err := list(after, batchPageSize)
			if err != nil {
				return err
			}
			if len(ids) == 0 {
				break
			}
			for _, after = range ids {
				p.addTask(&task{batchID: after})
			}
		}
	}
	slices.Reverse(p.ordered)
	return nil
}

func (p *Participant) getManifest() *cluster.Manifest {
	return p.config.Ledger.GetManifests().GetNewest()
}

// getSender returns this operator in the manifest in force. Its file is nil if that is not loaded.
func (p *Participant) getSender() sender {
	manifest := p.getManifest()
	return sender{&p.config, manifest, p.config.Keyring.files.FindKeyFile(manifest)}
}

func (p *Participant) addTask(added *task) {
	p.tasks[added.batchID], p.ordered = added, append(p.ordered, added)
}

// HandleKeyBatch takes a key batch that the ledger has created or changed.
func (p *Participant) HandleKeyBatch(batch *keybatch.State) {
	if batch.IsRemoved {
		p.config.Keyring.cache.Remove(getSharingID(batch))
	}
	next, missingVerdicts := findStep(batch, p.config.Self, p.getManifest().Epoch), cluster.AllOperators&^batch.Accepted
	switch current := p.tasks[batch.ID]; {
	case next == step{}:
		delete(p.tasks, batch.ID)
	// The complaint of an operator that has since accepted is void, so the wait for the others starts again.
	case current == nil || current.step != next || current.complainant != 0 && batch.Accepted.Contains(current.complainant):
		p.addTask(&task{batchID: batch.ID, step: next, missingVerdicts: missingVerdicts, isFinal: batch.IsFinal()})
	default:
		current.missingVerdicts, current.isFinal = missingVerdicts, batch.IsFinal()
	}
	p.nextProcess = 0
}

// reviewOldBatches looks for tasks that no index of the ledger lists. Under entry version 1, a wrong
// repair could replace the one that this operator had confirmed. Those batches have the lowest IDs.
func (p *Participant) reviewOldBatches() {
	for range maxReviewedBatches {
		batch := p.config.Ledger.FindKeySummary(p.reviewID)
		if batch == nil || batch.CreationVersion.Has(rule.KeyAcceptances) {
			p.reviewID = 0
			return
		}
		p.HandleKeyBatch(batch)
		p.reviewID++
	}
}

// Process starts to compute the messages that are due, and sends them to the leader.
func (p *Participant) Process(now time.Duration, leader cluster.NodeID) error {
	if now < p.nextProcess || leader == 0 || p.getSender().file == nil {
		return nil
	}
	if p.epoch != p.getManifest().Epoch { // The switch has ended or restarted every batch, and reported none.
		if err := p.loadTasks(); err != nil {
			return err
		}
	}
	if p.reviewID != 0 && now >= p.nextReview {
		p.nextReview = now + processInterval
		p.reviewOldBatches()
	}
	p.nextProcess = now + processInterval
	p.ordered = slices.DeleteFunc(p.ordered, func(t *task) bool { return p.tasks[t.batchID] != t })
	if len(p.ordered) == 0 {
		return nil
	}
	slices.SortStableFunc(p.ordered, func(a, b *task) int { return a.getRank() - b.getRank() })
	activeCount, responsive := 0, p.config.GetResponsiveOperators()
	for _, t := range p.ordered {
		// A task that has stalled no longer holds up later ones.
		if t.isStarted && (t.messages == nil || t.step.kind == logformat.KeyDealing && t.sendCount == 1) {
			activeCount++
		}
	}
	for _, t := range p.ordered {
		switch {
		case !t.isStarted && activeCount < maxActiveTasks:
			isWaiting, err := p.awaitVerdicts(now, t, responsive)
			if !isWaiting {
				activeCount++
				err = p.startTask(now, t)
			}
			if err != nil {
				return err
			}
		case t.messages != nil && (now >= t.sendAt || t.sendCount > 0 && t.sentTo != leader):
			if t.sentTo != leader { // A new leader drops messages until it has applied its first entry.
				t.resendDelay = 0
			}
			t.sendCount, t.resendDelay = t.sendCount+1, min(t.resendDelay+resendTimeout, 4*resendTimeout)
			t.sendAt, t.sentTo = now+t.resendDelay, leader
			p.sendMessages(leader, t)
		}
	}
	return nil
}

func (p *Participant) sendMessages(leader cluster.NodeID, t *task) {
	send := func() {
		for _, message := range t.messages {
			p.config.Network.Send(leader, p.config.Shard, &peerproto.KeyProposal{KeyMessage: message})
		}
	}
	// The fifth acceptance removes the source, so no crash may make an acceptor's replica give up the dealings.
	//guard:reject K6 TestAcceptanceWaitsForADurableCommitIndex
	if t.step.needsDurableCommit {
		p.config.ReleaseWhenApplied(leader.Operator(), send)
	} else {
		send()
	}
}

func (p *Participant) startTask(now time.Duration, t *task) error {
	batch, err := p.config.Ledger.GetKeyBatch(t.batchID)
	if err != nil {
		return err
	}
	// A task from NewParticipant has no step yet. It may turn out to have nothing to do, or to have to wait.
	next := findStep(batch, p.config.Self, p.epoch)
	if next == (step{}) || next != t.step && next.kind == logformat.KeyTimeout {
		p.HandleKeyBatch(batch)
		return nil
	}
	t.step = next
	if next.ownAttempt > 0 && !next.isOwnRepairComplete {
		t.sendAt = now + repairTimeout
	}
	var sources map[logformat.KeyBatchID]source
	if !batch.IsDealt() {
		if sources, err = p.config.loadSources(batch); err != nil {
			return err
		}
	}
	self := p.getSender()
	t.isStarted = p.config.Background.Push(func() {
		messages := self.computeMessages(batch, next, sources)
		p.config.Post(func() {
			if t.messages, p.nextProcess = messages, 0; messages == nil && p.tasks[t.batchID] == t {
				delete(p.tasks, t.batchID)
			}
		})
	})
	return nil
}
