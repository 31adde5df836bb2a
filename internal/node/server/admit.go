package server

import (
	"hash/maphash"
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
	// Each call starts in one of these four. calls and basePayments share the CPUs, and are separate so
	// that one chain's overload sheds no payment of the other. lists and heldPolls count calls.
	calls, basePayments, lists, heldPolls *admission.Queue
	// shedding says whether tryShed is worth a call.
	shedding *activity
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
	q.shedding = newActivity()
	getWindow := func() int {
		delay := max(pipelineDelay, writesPerPayment*backend.GetDiskLatency())
		return coreCount * int((delay + roundTripsPerPayment*backend.GetQuorumRoundTrip()).Microseconds())
	}
	retryInterval := time.Second / time.Duration(coreCount*retryRatePerCore)
	q.calls = admission.NewQueue(admission.Config{RetryInterval: retryInterval, TargetDelay: pipelineDelay, LendsIdleShare: true, GetWindow: func() int {
		return getWindow() + computeClearingCost(backend, api.ChainSolana, callCost, coreCount)
	}})
	q.basePayments = admission.NewQueue(admission.Config{RetryInterval: retryInterval, TargetDelay: pipelineDelay, GetWindow: func() int {
		window := getWindow() + computeClearingCost(backend, api.ChainBase, basePaymentCost, coreCount)
		return basePaymentCost * min(window/basePaymentCost, backend.GetPaymentLimit(api.ChainBase))
	}})
	q.edits = newFixedQueue(admission.TenantsPerWindow)
	q.pages = newFixedQueue(admission.TenantsPerWindow)
	q.creations = newFixedQueue(maxRunningKeyBatches)
	q.rotations = newFixedQueue(admission.TenantsPerWindow * rotationShare)
	q.lists = newFixedQueue(maxRunningLists)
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
		request.Member = maphash.String(tenantSeed, c.wallet)
	} else {
		request.Member = maphash.Bytes(tenantSeed, c.key[:])
	}
	return request
}

func (s *Server) chooseQueue(c *call) (queue *admission.Queue, cost int) {
	switch {
	case c.hold > 0 && c.getRoute().prepareRead != nil:
		return s.queues.heldPolls, 1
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
	var paymentHash uint64
	if c.routeIndex == paymentRoute {
		paymentHash = hashPayment(c)
		request.IsRetry = s.queues.acceptedPayments.Remove(paymentHash)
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
			ticket, isAdmitted = queue.Admit(admission.Request{Tenant: rolelessTenant, Member: request.Tenant, Cost: cost}, c.deadline)
		}
	}
	if !isAdmitted {
		s.queues.recordShed(c, queue)
		return errOverloaded
	}
	if c.ticket = ticket; c.routeIndex == paymentRoute && !request.IsRetry {
		s.queues.acceptedPayments.Add(paymentHash)
	}
	return nil
}

// tryShed sheds a payment for a shard that this node leads, if admit would do so at once. It does not block,
// so the goroutine that reads the payment can call it.
func (s *Server) tryShed(c *call) bool {
	if c.routeIndex != paymentRoute || !s.queues.shedding.isRecent() || s.queues.acceptedPayments.Contains(hashPayment(c)) {
		return false
	}
	queue, cost := s.chooseQueue(c)
	if !queue.TryShed(newAdmissionRequest(c, cost)) {
		return false
	}
	s.queues.recordShed(c, queue)
	return true
}

// recordShed postpones only the retries of payments, so that an admin's change is not kept waiting by their backlog.
func (q *queues) recordShed(c *call, queue *admission.Queue) {
	if q.shedding.recordEvent(); c.routeIndex == paymentRoute {
		c.retryAfter = queue.GetRetryDelay()
	}
}

// newShedResponse answers a call that this node has shed as its leader.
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
