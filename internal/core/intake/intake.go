// Package intake is a node's flow control: one bounded fair queue in front of all the shards that it leads.
//
// A command first counts against its connection. Once its signature is verified, it counts against its shard, its business
// and its wallet, which take turns, and a wallet's commands start in the order of their signed timestamps. Each chain has a
// window of running payments whose size follows the queueing delay, and all other commands have a window of their own. A
// command that could not finish in time is shed on arrival, and one that has waited long passes the later ones. Reads and costly changes also take turns for a Resource.
//
// Commands leave the queue in blocks. A block spans the shards, so that its entries share one sync and one write to each peer.
package intake

import (
	"errors"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/work"
)

// The reasons for which a command does not start.
var (
	ErrBadSignature = errors.New("the request's signature is invalid")
	ErrOverloaded   = errors.New("the request would not finish in time")
	ErrTimeout      = errors.New("the request did not start within its timeout")
)

// Source identifies a client's connection, and the node that accepted it. That node chooses Connection.
type Source struct {
	Node       cluster.NodeID
	Connection uint32
}

// GetID returns a number that differs for each source.
func (s Source) GetID() uint64 { return uint64(s.Node)<<32 | uint64(s.Connection) }

// Command is a client's request whose signature may be invalid.
type Command struct {
	Request *logformat.Request
	Shard   cluster.Shard
	Source  Source
	// Timeout is the time after which the command must not start.
	Timeout time.Duration
	// Age is the time that the command has already spent on its way from a client, as at an earlier leader.
	Age time.Duration
	// Receiver gets an outcome, coordinator.ErrNotLeader or an error of this package.
	Receiver coordinator.Receiver
}

// A QueueTimeRecorder is a Command.Receiver that learns, before its result, how long the command has waited for its start.
type QueueTimeRecorder interface{ RecordQueueTime(time.Duration) }

// submission is a Command that an Intake has accepted.
type submission struct {
	coordinator.SubmittedRequest
	item                                       Item[*submission]
	intake                                     *Intake
	class                                      *class
	receiver                                   coordinator.Receiver
	shard                                      cluster.Shard
	caller                                     Caller
	path                                       Path
	receivedAt, arrivedAt, deadline, startedAt time.Duration
	// paymentHash identifies a signed payment and its copies.
	paymentHash uint64
	// unverifiedItem is set while the command is in class.unverified.
	unverifiedItem *Item[*submission]
	// startIndex is the class.startedCount at which the command would start if no other passed it.
	startIndex int
	// isKnown says that the caller is known to have a role, isWaiting that the command is in class.queue, and isTracked that it
	// has been added to class.byAge.
	isKnown, isAuthentic, isWaiting, isTracked, holdsWindow bool
}

// Config holds all that an Intake uses. Its functions are called from any goroutine, and must not block.
type Config struct {
	// Seed is RoleCache.Seed.
	Seed             uint64
	GetMonotonicTime func() time.Duration
	VerifyRequests   func([]*logformat.Request) []bool
	// HasRole reports whether the shard's ledger gives the key of a request a role. Only workers call it, and it may read the disk.
	HasRole func(cluster.Shard, *logformat.Request) bool
	// GetPaymentLimit estimates an upper bound for a chain's window, or returns math.MaxInt.
	GetPaymentLimit func(api.Chain) int
	// GetPaymentCeiling, if set, returns a bound for a chain's window that no probe may pass, or math.MaxInt.
	GetPaymentCeiling func(api.Chain) int
	// ScheduleBlock asks for one call of Intake.CutBlock, at the next multiple of interval or at once if that is zero.
	ScheduleBlock func(interval time.Duration)
	// SubmitBlock takes one shard's part of a block.
	SubmitBlock func(cluster.Shard, []*coordinator.SubmittedRequest)
	// Notify is called when Intake.Verifications or Intake.RoleLookups stops being empty.
	Notify func()
}

// Intake is the queue of one node. Its methods are safe for concurrent use.
type Intake struct {
	// Verifications holds the batches of the block that is being verified.
	Verifications *work.Queue[func()]
	// RoleLookups holds the commands for which class.needsRoleLookup is true.
	RoleLookups *work.Queue[roleLookup]

	config Config
	roles  RoleCache

	mutex      sync.Mutex
	unverified Queue[*submission]
	classes    [3]class
	claims     [len(resourceWindows)]Queue[*Claim]
	penalties  []penalty
	savedTurns savedTurns
	pacer      pacer
	// isBlockPending is set from Config.ScheduleBlock until that block has been submitted.
	isBlockPending bool
	// hasChanged says that a waiting command may be able to start.
	hasChanged bool
	shedCounts [ShedStageCount]uint64
	// These count the copies of each running payment, and of each in class.byAge, by submission.paymentHash.
	copyCounts, waitingCounts map[uint64]int
}

// New returns an empty Intake.
func New(config Config) *Intake {
	in := &Intake{
		config: config, copyCounts: make(map[uint64]int), waitingCounts: make(map[uint64]int),
		roles: RoleCache{Seed: config.Seed}, Verifications: work.NewTaskQueue(maxBlockSize/batchSize, config.Notify),
		classes: [...]class{
			{window: newWindow(controlWindow), limit: newPaymentLimit()},
			{chain: api.ChainSolana, window: newWindow(128), limit: newPaymentLimit()},
			{chain: api.ChainBase, window: newBaseWindow(), limit: newPaymentLimit()},
		},
	}
	in.RoleLookups = work.NewQueue(maxRoleLookupCount, config.Notify, in.lookUpRoles)
	return in
}

// Submit queues a command, or returns ErrOverloaded and never calls its Receiver.
func (in *Intake) Submit(command Command) error {
	request, now := command.Request, in.config.GetMonotonicTime()
	caller := in.hashCaller(request)
	path, isKnown := in.selectPath(&command, caller)

	in.mutex.Lock()
	defer in.unlockAndSchedule()
	if !isKnown && in.findClass(request).needsRoleLookup(path) && in.RoleLookups.Push(roleLookup{command, caller, now}) {
		return nil
	}
	return in.admitCommand(&command, caller, path, isKnown, now, now)
}

// admitCommand queues command for its verification, or sheds it. The caller holds mutex.
func (in *Intake) admitCommand(command *Command, caller Caller, path Path, isKnown bool, arrivedAt, now time.Duration) error {
	request := command.Request
	class, sourcePath := in.findClass(request), Path{uint64(command.Source.Node), uint64(command.Source.Connection), uint64(request.Kind)}
	paymentHash := caller.Role ^ xxhash.Sum64(request.Signature[:])
	call := arrival{path: path, source: command.Source, age: command.Age + now - arrivedAt}
	call.isCopy = class.queue.root.hasBacklog(class.serviceTime) && in.isCopy(paymentHash)
	class.rates.recordArrival()
	unverifiedCount, _ := in.unverified.GetCosts()
	if unverifiedCount > batchSize {
		_, _, call.unverifiedCount = in.unverified.countAhead(sourcePath, 0)
	}
	//guard:reject I7 TestWaitingCommandsAreBounded TestUnverifiedCommandsAreBoundedByConnection
	if class.shouldShed(&call, 1) || unverifiedCount >= maxWaitingCount/2 && call.unverifiedCount >= maxWaitingCount-unverifiedCount {
		in.recordShedding(class, ShedOnArrival, now)
		return ErrOverloaded
	}
	s := &submission{
		intake: in, class: class, receiver: command.Receiver, shard: command.Shard, caller: caller, isKnown: isKnown, path: path,
		arrivedAt: arrivedAt, deadline: arrivedAt + command.Timeout,
	}
	class.countUnverified(s, &call)
	s.Request, s.Receiver, s.StageStartedAt = request, s, arrivedAt
	s.receivedAt, s.paymentHash = arrivedAt-command.Age, paymentHash
	s.item = Item[*submission]{Value: s, Path: sourcePath, Cost: 1}
	in.unverified.Push(&s.item, now)
	return nil
}

func (in *Intake) hashCaller(request *logformat.Request) Caller {
	wallet := ""
	if request.Kind == logformat.PutPayment { // An admin's or approver's role holds for all wallets.
		wallet = request.Wallet
	}
	return in.roles.HashCaller(request.Key, request.Business, wallet)
}

// selectPath returns the flows that command counts against, and whether caller is known to have a role. The kind
// separates a freeze from the other commands of its sender.
func (in *Intake) selectPath(command *Command, caller Caller) (_ Path, isKnown bool) {
	shard, kind := uint64(command.Shard), uint64(command.Request.Kind)
	switch connection := kind<<48 | command.Source.GetID(); {
	case in.roles.isDenied(caller): // A removed agent must not delay the first payments of its business's other wallets.
		return Path{^shard, connection, 0}, false
	case !in.roles.Contains(caller):
		return Path{^shard, connection, caller.Business}, false
	case command.Request.Kind == logformat.PutPayment:
		return Path{shard, caller.Business, caller.Wallet}, true
	}
	return Path{shard, caller.Business, caller.Role + kind}, true
}

// HandleResult implements coordinator.Receiver.
func (s *submission) HandleResult(outcome ledger.Outcome, err error) {
	in := s.intake
	now := in.config.GetMonotonicTime()
	in.mutex.Lock()
	if s.class.release(s); s.class.chain != 0 {
		delete(in.copyCounts, s.paymentHash)
	}
	if in.hasChanged = true; err == nil {
		s.class.recordCompletion(s, now)
	}
	in.unlockAndSchedule()
	if err == nil && (outcome.Problem == nil || mayDenyRole(outcome.Problem.Code)) {
		in.roles.Update(s.caller, outcome.Problem == nil)
	}
	s.reportResult(outcome, err, s.startedAt)
}

func (s *submission) reportResult(outcome ledger.Outcome, err error, dequeuedAt time.Duration) {
	if recorder, isRecorder := s.receiver.(QueueTimeRecorder); isRecorder {
		recorder.RecordQueueTime(dequeuedAt - s.arrivedAt)
	}
	s.receiver.HandleResult(outcome, err)
}

// mayDenyRole is false for the problems that a caller with a role gets in ordinary use.
func mayDenyRole(code api.ProblemCode) bool {
	return code != api.ProblemRequestIDConflict && code != api.ProblemVersionConflict && code != api.ProblemOverloaded
}

// Tick resizes the windows and ends the commands that have waited for too long.
func (in *Intake) Tick(delays Delays) {
	now := in.config.GetMonotonicTime()
	var late []*Item[*submission]
	var hasBacklog bool
	in.mutex.Lock()
	for i := range in.classes {
		c := &in.classes[i]
		if c.chain != 0 {
			waitingCount, _ := c.queue.GetCosts()
			estimate := in.config.GetPaymentLimit(c.chain)
			c.updateMinLatency(estimate, now)
			c.limit.update(estimate, delays, &c.window, waitingCount > 0)
			if in.config.GetPaymentCeiling != nil {
				c.limit.setCeiling(in.config.GetPaymentCeiling(c.chain), &c.window)
			}
			c.window.resize(delays.Queue)
			hasBacklog = hasBacklog || waitingCount > 0
		}
		c.window.endTick()
		c.rates.decay()
		c.updateBacklog()
		c.releaseAbandoned(now)
		c.allowProbes(now)
		for _, item := range c.removeLate(now) {
			if late = append(late, item); now < item.Value.deadline {
				in.recordShedding(c, ShedFromQueue, now)
			}
		}
	}
	in.tickClaims(now)
	in.pacer.update(delays, hasBacklog)
	in.hasChanged = true
	in.unlockAndSchedule()
	for _, item := range late {
		item.Value.reject(now)
	}
}

// reject ends a command that has not started.
func (s *submission) reject(now time.Duration) {
	if now >= s.deadline {
		s.reportResult(ledger.Outcome{}, ErrTimeout, now)
	} else {
		s.reportResult(ledger.Outcome{}, ErrOverloaded, now)
	}
}
