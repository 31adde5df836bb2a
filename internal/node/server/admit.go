package server

import (
	"hash/maphash"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/node/admission"
)

const (
	// The window of queues.calls or queues.basePayments keeps every core busy for pipelineDelay, which
	// batching needs for the peak rate, plus the time that a payment spends on the network.
	pipelineDelay        = 100 * time.Millisecond
	roundTripsPerPayment = 4
	// minPipelineDelay replaces pipelineDelay in an overload of Base while Solana is in use. Admitted payments wait
	// in the queues of the workers and the links, where they delay both chains.
	minPipelineDelay = pipelineDelay / 8
	// writesPerPayment log writes replace pipelineDelay if they take longer. That includes a margin for the followers.
	writesPerPayment = 6
	maxHeldPolls     = 32768
	// retryRatePerCore is about the rate of payments that a leader signs. More retries would only be shed again.
	retryRatePerCore = 2000
	// maxRunningLists bounds the calls that hold a snapshot or wait for one.
	maxRunningLists = 256
	// rolelessTenant is the one tenant of all keys that have no role in the business that they name.
	rolelessTenant = 0
	// roleLifetime bounds how long a removed key still waits in its business's backlog. The ledger rejects its calls at once.
	roleLifetime = 10 * time.Second
)

var (
	errOverloaded = api.NewProblem(api.ProblemOverloaded, "the shard's leader is overloaded: retry with the same request ID")
	tenantSeed    = maphash.MakeSeed()
)

// queues holds a fair queue for each resource that the calls on a leader compete for.
type queues struct {
	// Each call starts in one of these five. calls and basePayments share the CPUs, and are separate so
	// that one chain's overload sheds no payment of the other. The others count calls.
	calls, basePayments, lists, feedReads, heldPolls *admission.Queue
	// solanaBacklog and baseBacklog hold all of the node's payments, including those of shards that it does not lead.
	solanaBacklog, baseBacklog *admission.Limiter
	// rolelessBacklog holds the waiting calls of rolelessTenant, so that they cannot fill those two.
	rolelessBacklog *admission.Limiter
	// shedding says whether tryShed is worth a call.
	shedding *activity
	// solanaPayments says whether the node has recently admitted one.
	solanaPayments *activity
	// edits counts the large bodies that are being parsed, and pages the large responses being built.
	edits, pages *admission.Queue
	// creations counts the key batches of running wallet creations, and rotations the cost of running agent rotations.
	creations, rotations *admission.Queue
	// acceptedPayments holds the payments whose next call counts as a retry.
	acceptedPayments admission.RecentSet
	// knownRoles holds the results of hashRole for which the ledger has found a role.
	knownRoles admission.RecentSet
}

func (q *queues) initialize(backend Backend, coreCount int) {
	q.shedding, q.solanaPayments = newActivity(time.Second), newActivity(time.Minute)
	computeWindow := func(workTime time.Duration) int {
		delay := max(workTime, writesPerPayment*backend.GetDiskLatency())
		return coreCount * int((delay + roundTripsPerPayment*backend.GetQuorumRoundTrip()).Microseconds())
	}
	retryInterval := time.Second / time.Duration(coreCount*retryRatePerCore)
	q.calls = admission.NewQueue(admission.Config{RetryInterval: retryInterval, TargetDelay: pipelineDelay, LendsIdleShare: true, GetWindow: func() int {
		return computeWindow(pipelineDelay) + computeClearingCost(backend, api.ChainSolana, callCost, coreCount)
	}})
	computeBaseWindow := func(workTime time.Duration) int {
		window := computeWindow(workTime) + computeClearingCost(backend, api.ChainBase, basePaymentCost, coreCount)
		return basePaymentCost * min(window/basePaymentCost, backend.GetPaymentLimit(api.ChainBase))
	}
	q.basePayments = admission.NewQueue(admission.Config{
		RetryInterval: retryInterval, TargetDelay: pipelineDelay,
		GetWindow: func() int { return computeBaseWindow(pipelineDelay) },
		GetMinWindow: func() int {
			if !q.solanaPayments.isRecent() {
				return math.MaxInt
			}
			return computeBaseWindow(minPipelineDelay)
		},
	})
	getBacklogLimit := func() int { return computeWindow(pipelineDelay) + coreCount*int(maxBacklogTime.Microseconds()) }
	q.solanaBacklog, q.baseBacklog = admission.NewLimiter(getBacklogLimit, retryInterval), admission.NewLimiter(getBacklogLimit, retryInterval)
	q.rolelessBacklog = admission.NewLimiter(func() int { return computeWindow(pipelineDelay) }, retryInterval)
	q.edits = newFixedQueue(admission.TenantsPerWindow)
	q.pages = newFixedQueue(admission.TenantsPerWindow)
	q.creations = newFixedQueue(maxRunningKeyBatches)
	q.rotations = newFixedQueue(admission.TenantsPerWindow * rotationShare)
	q.lists = newFixedQueue(maxRunningLists)
	q.feedReads = newFixedQueue(maxHeldPolls)
	q.heldPolls = newFixedQueue(maxHeldPolls)
}

// computeClearingCost returns the cost of the running payments that only wait for slow operators. The window
// grows by it, or else those payments would fill it and an idle node would shed calls. The bound is what the
// cores can sign during one such wait, so payments that never open cannot accumulate.
func computeClearingCost(backend Backend, chain api.Chain, paymentCost, coreCount int) int {
	return min(paymentCost*backend.CountClearingPayments(chain), coreCount*int(fork.Timeout.Microseconds()))
}

func newFixedQueue(window int) *admission.Queue {
	return admission.NewQueue(admission.Config{GetWindow: func() int { return window }})
}

// newAdmissionRequest lets payments compete by wallet. Other calls compete by key, so that an agent
// cannot delay its admin.
func newAdmissionRequest(c *call, cost int) admission.Request {
	request := admission.Request{Tenant: maphash.String(tenantSeed, c.business), Cost: cost}
	if c.routeIndex == paymentRoute {
		request.Member, request.Hash = maphash.String(tenantSeed, c.wallet), hashPayment(c)
	} else {
		request.Member = maphash.Bytes(tenantSeed, c.key[:])
	}
	return request
}

func (s *Server) chooseQueue(c *call) (queue *admission.Queue, cost int) {
	switch {
	case c.hold > 0 && c.getRoute().prepareRead != nil:
		return s.queues.heldPolls, 1
	case c.getRoute().isFeed:
		return s.queues.feedReads, 1
	case c.getRoute().isList:
		return s.queues.lists, 1
	case c.routeIndex == paymentRoute && hasBasePayee(c.body):
		return s.queues.basePayments, basePaymentCost + estimateBodyCost(c)
	default:
		return s.queues.calls, callCost + estimateBodyCost(c)
	}
}

// admit sets c.ticket, or returns why the call does not run.
//
// Only a call that must wait is authenticated first. So shedding verifies nothing, and a sender who
// merely names a business cannot add to its backlog. Such a sender's calls start only while the business
// has no backlog, and fail in their first step.
func (s *Server) admit(c *call) error {
	queue, cost := s.chooseQueue(c)
	request := newAdmissionRequest(c, cost)
	if c.routeIndex == paymentRoute {
		request.IsRetry = s.queues.acceptedPayments.Remove(request.Hash)
	}
	// A business must be able to freeze, approve and cancel while its own payments overload it.
	request.IsEssential = request.IsRetry || c.routeIndex != paymentRoute && c.getRoute().prepareRead == nil
	ticket, decision := queue.TryAdmit(request)
	isAdmitted := decision == admission.Admitted
	if decision == admission.MustWait {
		switch hasRole, err := s.authenticate(c); {
		case err != nil:
			return err
		case hasRole:
			ticket, isAdmitted = queue.Wait(request, c.deadline)
		default:
			ticket, isAdmitted = s.queues.admitRoleless(queue, request, c.deadline)
		}
	}
	if !isAdmitted {
		s.queues.recordShed(c, queue)
		return errOverloaded
	}
	if c.ticket = ticket; c.routeIndex == paymentRoute && !request.IsRetry {
		s.queues.acceptedPayments.Add(request.Hash)
	}
	if c.routeIndex == paymentRoute && queue == s.queues.calls {
		s.queues.solanaPayments.recordEvent()
	}
	return nil
}

// admitRoleless admits a call whose key has no role in the business of request.
func (q *queues) admitRoleless(queue *admission.Queue, request admission.Request, deadline time.Time) (_ admission.Ticket, isAdmitted bool) {
	request = admission.Request{Tenant: rolelessTenant, Member: request.Tenant, Hash: request.Hash, Cost: request.Cost}
	if _, isAcquired := q.rolelessBacklog.TryAcquire(request); !isAcquired {
		return admission.Ticket{}, false
	}
	defer q.rolelessBacklog.Release(request)
	return queue.Admit(request, deadline)
}

// recordShed postpones only the retries of payments, so that an admin's change is not kept waiting by their backlog.
func (q *queues) recordShed(c *call, queue *admission.Queue) {
	if q.shedding.recordEvent(); c.routeIndex == paymentRoute {
		c.retryAfter = queue.GetRetryDelay()
	}
}

// newShedResponse answers a call that this node has shed.
func (s *Server) newShedResponse(retryAfter time.Duration) response {
	answer := s.markAsOwn(overloadedResponse)
	answer.retryAfter = retryAfter
	return answer
}

func hashPayment(c *call) uint64 { return maphash.String(tenantSeed, c.target) }

// authenticate verifies the call's signature and looks up its key. It needs no read barrier, because
// hasRole only selects a tenant.
func (s *Server) authenticate(c *call) (hasRole bool, err error) {
	if !s.verifyInBatch(c) {
		return false, ErrBadSignature
	}
	if slices.Contains(s.config.Manifest.PlatformKeys, [32]byte(c.key)) {
		return true, nil
	}
	now, _ := s.config.Backend.GetClusterTime()
	roleHash := hashRole(c, now)
	if s.queues.knownRoles.Contains(roleHash) {
		return true, nil
	}
	// The read may outlast the call, so it must not refer to c.
	caller, business, wallet := c.key, c.business, c.wallet
	var isKnown atomic.Bool
	err = s.config.Backend.ReadReplica(s.deadlines.getContext(c.deadline), c.shard, func(l *ledger.Ledger) {
		isKnown.Store(l.CheckAnyRole(caller, business, wallet, now) == nil)
	})
	if hasRole = isKnown.Load(); hasRole {
		s.queues.knownRoles.Add(roleHash)
	}
	return hasRole, err
}

// hashRole identifies a call's key, business and wallet. The result changes once in each roleLifetime, at a
// different time for each of them. now is in milliseconds.
func hashRole(c *call, now int64) uint64 {
	type role struct {
		key              api.Key
		business, wallet string
	}
	hash, lifetime := maphash.Comparable(tenantSeed, role{c.key, c.business, c.wallet}), uint64(roleLifetime.Milliseconds())
	return maphash.Comparable(tenantSeed, [2]uint64{hash, (uint64(now) + hash%lifetime) / lifetime})
}
