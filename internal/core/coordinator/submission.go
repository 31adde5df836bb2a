package coordinator

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// ErrNotLeader means that this node does not lead the shard, or no longer waits for the result.
// The outcome of a request is unknown, and the caller should route it again.
var ErrNotLeader = errors.New("this node does not lead the shard")

const (
	// submissionTimeout bounds how long a coordinator keeps a caller's request.
	submissionTimeout = 15 * time.Second
	// maxWaitingSubmissions bounds the requests that a coordinator keeps.
	maxWaitingSubmissions = 1 << 17
)

// Receiver waits for the result of a client's command.
type Receiver interface {
	// HandleResult is called exactly once, from any goroutine, and must not block.
	HandleResult(ledger.Outcome, error)
}

// ReceiverFunc is a function as a Receiver.
type ReceiverFunc func(ledger.Outcome, error)

// HandleResult calls f.
func (f ReceiverFunc) HandleResult(outcome ledger.Outcome, err error) { f(outcome, err) }

// SubmittedRequest is a client's command on its way through a coordinator.
type SubmittedRequest struct {
	// Request has had its signature verified.
	Request  *logformat.Request
	Receiver Receiver
	// StageStartedAt is the monotonic time at which the request arrived, and later that of its current Stage.
	StageStartedAt time.Duration

	isFinished atomic.Bool
	deadline   time.Duration
	// arrivedAt and submittedAt are the start and the end of StageVerify.
	arrivedAt, submittedAt time.Duration
	// hasPassedBarrier says that a read barrier has passed since the request arrived.
	hasPassedBarrier bool
	// holdsGate says that the request counts in editGate.unsealedCount.
	holdsGate bool
	// hasReadDisk says that startDiskRead has found something to read.
	hasReadDisk bool
	// hasCreatedWallets says that the request is a creation that has taken effect.
	hasCreatedWallets bool
	// rejection is the answer that waits for the log to remember the request as rejected.
	rejection *api.Problem
	// confirmationDeadline is set once all those wallets have addresses.
	confirmationDeadline time.Duration
	// duplicates are submissions with the same signature that arrived while this one was proposed.
	duplicates []*SubmittedRequest
	// upload is set for a large change until its outcome.
	upload *upload
	// signatureHash and nextProposed belong to proposalTable.
	signatureHash hashtable.Hash
	nextProposed  *SubmittedRequest
	prepared      ledger.PreparedRequest
}

// GetPrepared returns the argument for ledger.Preparer.PrepareRequests, which should precede Coordinator.Submit.
func (s *SubmittedRequest) GetPrepared() *ledger.PreparedRequest {
	s.prepared.Request = s.Request
	return &s.prepared
}

func (s *SubmittedRequest) finish(outcome ledger.Outcome, err error) {
	if s.isFinished.CompareAndSwap(false, true) {
		s.Receiver.HandleResult(outcome, err)
	}
}

// Reject answers with ErrNotLeader, unless the request has an answer.
func (s *SubmittedRequest) Reject() { s.finish(ledger.Outcome{}, ErrNotLeader) }

func (s *SubmittedRequest) mayStartRound() bool {
	return s.Request.Kind == logformat.PutPayment && s.rejection == nil
}

// intake holds the submissions of one term.
type intake struct {
	// waiting holds, in order of arrival, every submission from the oldest unfinished one on.
	waiting   []*SubmittedRequest
	unchecked []*SubmittedRequest
	// proposed holds the submissions whose command is on its way to the log, by signature.
	proposed proposalTable
	// held holds the submissions whose command waits for entryClock.isHeld to end.
	held []*SubmittedRequest
	// awaitingKeys holds the creations whose wallets lack three confirmations.
	awaitingKeys []*SubmittedRequest
}

// SubmitAll calls Submit for each of submissions.
func (c *Coordinator) SubmitAll(submissions []*SubmittedRequest) {
	for window := range slices.Chunk(submissions, ledger.PrefetchWindow) {
		prefetchSubmissions(window)
		for _, submission := range window {
			c.Submit(submission)
		}
	}
}

// Submit queues a command for the next Process.
func (c *Coordinator) Submit(submission *SubmittedRequest) {
	if len(c.intake.waiting) >= maxWaitingSubmissions {
		c.intake.waiting = slices.DeleteFunc(c.intake.waiting, func(s *SubmittedRequest) bool { return s.isFinished.Load() })
	}
	//guard:reject I7 TestCoordinatorBoundsWaitingCalls
	if len(c.intake.waiting) >= maxWaitingSubmissions {
		problem := api.NewProblem(api.ProblemOverloaded, "shard %d has %d requests in progress", c.config.Shard, len(c.intake.waiting))
		submission.finish(ledger.Outcome{Problem: problem}, nil)
		return
	}
	submission.deadline = c.now + submissionTimeout
	submission.arrivedAt, submission.submittedAt = submission.StageStartedAt, c.now
	if submission.mayStartRound() {
		c.endStage(StageVerify, &submission.StageStartedAt)
	}
	c.intake.waiting = append(c.intake.waiting, submission)
	c.intake.unchecked = append(c.intake.unchecked, submission)
}

func (c *Coordinator) expireSubmissions() {
	waiting := c.intake.waiting
	for len(waiting) > 0 && (waiting[0].isFinished.Load() || c.now >= waiting[0].deadline) {
		if oldest := waiting[0]; !oldest.isFinished.Load() && c.isUploading(oldest) {
			oldest.deadline, waiting = c.now+submissionTimeout, append(waiting, oldest)
		} else {
			oldest.finish(ledger.Outcome{}, ErrNotLeader)
		}
		waiting[0], waiting = nil, waiting[1:]
	}
	c.intake.waiting = waiting
}

// precheckSubmissions answers what needs no log entry, and sends the rest toward the log.
func (c *Coordinator) precheckSubmissions() error {
	clusterTime, hasClockQuorum := c.service.config.Peers.GetClusterTime()
	if !hasClockQuorum {
		clusterTime = 0
	}
	for i, submission := range c.intake.unchecked {
		if i%ledger.PrefetchWindow == 0 {
			c.prefetchRequests(c.intake.unchecked[i:])
		}
		if submission.isFinished.Load() {
			continue
		}
		if submission.hasCreatedWallets {
			if err := c.answerCreation(submission); err != nil {
				return err
			}
			continue
		}
		if hasClockQuorum && ledger.IsFromFuture(submission.Request, clusterTime) {
			c.deliver(submission, c.config.Ledger.RejectFutureRequest(submission.Request, clusterTime))
			continue
		}
		if c.startDiskRead(submission, clusterTime) {
			continue
		}
		outcome, isDone, err := c.config.Ledger.PrecheckPrepared(submission.GetPrepared(), clusterTime)
		switch pending, isPending := errors.AsType[disk.PendingRead](err); {
		case isPending:
			c.recheckAfterLoad(submission, pending)
		case err != nil:
			return err
		case !isDone:
			c.admit(submission)
		case outcome.Problem != nil && outcome.Problem.Code == api.ProblemOverloaded:
			// That answer promises nothing, and a barrier would wait for the sealed payments that may be its cause.
			c.deliver(submission, outcome)
		//guard:require I5 sim.TestDeposedLeaderDoesNotAnswerFromItsOldState
		case submission.hasPassedBarrier || outcome.Open != nil || outcome.Payment != nil && outcome.Payment.Status.IsFinal():
			// A final payment never changes, so even a deposed leader may return it.
			c.deliver(submission, outcome)
		default:
			c.recheckAfterBarrier(submission)
		}
	}
	clear(c.intake.unchecked)
	c.intake.unchecked = c.intake.unchecked[:0]
	return nil
}

// recheckAfterBarrier repeats the precheck once the ledger is known to be current.
func (c *Coordinator) recheckAfterBarrier(submission *SubmittedRequest) {
	c.queueRead(submission.Request.Business, func(err error) {
		if err == nil {
			submission.hasPassedBarrier = true
			c.intake.unchecked = append(c.intake.unchecked, submission)
		} else {
			submission.finish(ledger.Outcome{}, err)
		}
	})
}

// proposeRequest appends a submission's command, unless the same signed request is already on its way.
func (c *Coordinator) proposeRequest(submission *SubmittedRequest) {
	request := submission.Request
	if original := c.intake.proposed.get(&request.Signature); original != nil && submission.upload == nil {
		original.duplicates = append(original.duplicates, submission)
		return
	}
	//guard:reject I4 sim.TestLateRecordCountsOnTheDayOfItsAnswer
	if c.entryClock.isHeld {
		c.intake.held = append(c.intake.held, submission)
		return
	}
	if submission.upload != nil {
		c.proposer.addChunkedChange(submission.upload)
		return
	}
	c.intake.proposed.insert(submission)
	if submission.rejection != nil {
		c.proposer.add(logformat.AppendRejection(c.proposer.commands, request, submission.rejection.Code))
		return
	}
	if request.Kind == logformat.PutPayment {
		c.gates.setHold(submission, true)
		proposed := proposedPayment{SubmittedRequest: submission, ordinal: uint32(len(c.proposer.payments))}
		//guard:effect I7 sim.TestApprovedPaymentDelaysNoOtherPaymentOfItsEntry
		proposed.isInDoubt = submission.prepared.ResumesPayment || c.gates.followsUnappliedEdit(request)
		c.proposer.payments = append(c.proposer.payments, proposed)
	} else {
		c.gates.countUnappliedEdit(request, 1)
	}
	c.proposer.add(c.config.Ledger.AppendPrepared(c.proposer.commands, &c.proposer.encoder, submission.GetPrepared()))
}

// releaseHeldRequests proposes the requests that have waited for log time, once that may advance.
func (c *Coordinator) releaseHeldRequests() {
	c.intake.held = slices.DeleteFunc(c.intake.held, func(submission *SubmittedRequest) bool {
		isAbandoned := submission.isFinished.Load() && submission.upload == nil
		if !isAbandoned && !c.entryClock.isHeld {
			c.proposeRequest(submission)
		}
		return isAbandoned || !c.entryClock.isHeld
	})
}

// AwaitsRequest reports whether a caller waits for the outcome of the command with this signature.
func (c *Coordinator) AwaitsRequest(signature *[64]byte) bool {
	return c.intake.proposed.get(signature) != nil
}

// HandleOutcome takes the result of applying a command for which AwaitsRequest is true.
func (c *Coordinator) HandleOutcome(signature *[64]byte, outcome ledger.Outcome) {
	submission := c.intake.proposed.get(signature)
	c.intake.proposed.remove(submission)
	isUpload := submission.upload != nil
	submission.upload = nil
	if submission.mayStartRound() {
		c.gates.setHold(submission, false)
		c.endStage(StageReserve, &submission.StageStartedAt)
	} else if submission.rejection == nil && !isUpload {
		c.gates.countUnappliedEdit(submission.Request, -1)
	}
	if submission.rejection != nil && outcome.Problem != nil && outcome.Problem.Code == submission.rejection.Code {
		outcome.Problem = submission.rejection // The log does not carry its detail.
	}
	if open := outcome.Open; open != nil && open.Evaluation.Request.Signature == *signature {
		c.track(open).verified = submission.Request
	}
	c.deliver(submission, outcome)
	for _, duplicate := range submission.duplicates {
		c.deliver(duplicate, outcome)
	}
}

// deliver finishes a submission, or lets it wait for a signature or for new keys.
func (c *Coordinator) deliver(submission *SubmittedRequest, outcome ledger.Outcome) {
	switch {
	case outcome.IsProvisional:
		submission.rejection = outcome.Problem
		c.proposeRequest(submission)
	case outcome.Open != nil:
		c.track(outcome.Open).addWaiter(submission)
	case outcome.AwaitsKeys:
		submission.hasPassedBarrier, submission.hasCreatedWallets = true, true
		c.intake.awaitingKeys = append(c.intake.awaitingKeys, submission)
	//guard:reject I8 sim.TestCancellationOfASealedPaymentShowsItsSignature
	case outcome.Payment != nil && outcome.Payment.Status == api.StatusSigning && !submission.hasPassedBarrier:
		// The decision or cancellation arrived too late. A client may already hold the signature although the
		// log has not recorded it, so the answer waits for that record.
		c.recheckAfterBarrier(submission)
	case outcome.Payment != nil:
		c.queueAnswer(submission, outcome)
	default:
		submission.finish(outcome, nil)
	}
}
