package admission

import (
	"sync"
	"time"
)

// heldToFreeRatio is how many times the free part of a limit one tenant may hold. The same ratio holds between
// a member and what its tenant may still take. The heaviest senders thus stop first, and leave room for the others.
const heldToFreeRatio = 16

// limitToReserveRatio gives the cost that light tenants may add once the limit is exceeded. Essential calls are never
// shed, so one sender's could otherwise shed all other calls.
const limitToReserveRatio = 8

// Sender identifies the tenant and the member as which the source of a call has last authenticated, and has a bitmap
// of the tenants for which the source's calls were denied since then. Zero means none.
type Sender uint64

// DenialBucketCount is the size of a Sender's bitmap. Once all its bits are set, which takes 50 distinct tenants
// on average, the tenants that the Sender names are presumed to be false.
const DenialBucketCount = 15

const senderMemberBits, senderDenialMask = 16, 1<<DenialBucketCount - 1

// NewSender returns a Sender that is not zero, from hashes of a tenant and of its member.
func NewSender(tenant uint64, member uint16) Sender {
	return Sender((tenant|1)<<senderMemberBits|uint64(member)) << DenialBucketCount
}

// AddDenial returns s after a call that lacked a role or a valid signature. tenant is the hash of the tenant that it named.
func (s Sender) AddDenial(tenant uint64) Sender {
	if s == 0 {
		return s
	}
	return s | 1<<(tenant%DenialBucketCount)
}

func (s Sender) hasMaxDenials() bool { return s&senderDenialMask == senderDenialMask }

func (s Sender) getMember() uint64 { return uint64(s >> DenialBucketCount) }

func (s Sender) getTenant() uint64 { return s.getMember() >> senderMemberBits }

// Limiter bounds the total cost of the calls that a process holds, whatever they wait for. It never makes a call
// wait, and its decisions depend only on the calls that it holds now. Its methods are safe for concurrent use.
type Limiter struct {
	getLimit      func() int
	retryInterval time.Duration

	mutex   sync.Mutex
	retries *retrySchedule
	cost    int
	// tenantCosts and memberCosts have no zero values.
	tenantCosts, memberCosts map[uint64]int
	// senderTenantCosts and senderCosts are their counterparts for the calls that have a Sender.
	senderTenantCosts, senderCosts map[uint64]int
	// reserveCosts holds the part of each tenant's cost that is charged to the reserve, and totalReserveCost their sum.
	reserveCosts     map[uint64]int
	totalReserveCost int
}

// NewLimiter returns an empty Limiter. getLimit must be quick, and retryInterval is as in Config.
func NewLimiter(getLimit func() int, retryInterval time.Duration) *Limiter {
	return &Limiter{
		getLimit: getLimit, retryInterval: retryInterval, retries: newRetrySchedule(),
		tenantCosts: make(map[uint64]int), memberCosts: make(map[uint64]int), reserveCosts: make(map[uint64]int),
		senderTenantCosts: make(map[uint64]int), senderCosts: make(map[uint64]int),
	}
}

// TryShed sheds the call if TryAcquire would, and otherwise does nothing with it.
func (l *Limiter) TryShed(request Request) (retryDelay time.Duration, isShed bool) {
	request.Cost = 0
	retryDelay, isAcquired := l.TryAcquire(request)
	return retryDelay, !isAcquired
}

// TryAcquire holds request.Cost until Release, or returns how long the shed call's sender should wait.
// It never sheds a call with request.IsEssential.
func (l *Limiter) TryAcquire(request Request) (retryDelay time.Duration, isAcquired bool) {
	limit := l.getLimit()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tenantAllowance := heldToFreeRatio*(limit-l.cost) - l.tenantCosts[request.Tenant]
	// Of the senders that name one member, the heaviest stops first, and leaves room for the others.
	senderCost := (l.senderTenantCosts[request.Sender.getTenant()] + l.senderCosts[request.Sender.getMember()]) / 2
	if !request.Sender.hasMaxDenials() { // One sender may serve a heavy tenant and many light ones.
		senderCost = min(senderCost, l.tenantCosts[request.Tenant])
	}
	if request.IsEssential || l.memberCosts[request.hashMember()]+senderCost < tenantAllowance {
		l.addCost(&request, request.Cost)
		return 0, true
	}
	if l.cost > limit && l.tenantCosts[request.Tenant] < limit/limitToReserveRatio-l.totalReserveCost {
		l.addCost(&request, request.Cost)
		l.addReserveCost(request.Tenant, request.Cost)
		return 0, true
	}
	now := time.Now()
	l.retries.addRetry(now, l.retryInterval)
	return l.retries.getDelay(now), false
}

// Release ends a call that TryAcquire has accepted.
func (l *Limiter) Release(request Request) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addCost(&request, -request.Cost)
	if difference := l.tenantCosts[request.Tenant] - l.reserveCosts[request.Tenant]; difference < 0 {
		l.addReserveCost(request.Tenant, difference)
	}
}

func (l *Limiter) addReserveCost(tenant uint64, cost int) {
	l.totalReserveCost += cost
	addMapCost(l.reserveCosts, tenant, cost)
}

func (l *Limiter) addCost(request *Request, cost int) {
	l.cost += cost
	addMapCost(l.tenantCosts, request.Tenant, cost)
	addMapCost(l.memberCosts, request.hashMember(), cost)
	if request.Sender != 0 {
		addMapCost(l.senderTenantCosts, request.Sender.getTenant(), cost)
		addMapCost(l.senderCosts, request.Sender.getMember(), cost)
	}
}

func addMapCost(costs map[uint64]int, key uint64, cost int) {
	if sum := costs[key] + cost; sum == 0 {
		delete(costs, key)
	} else {
		costs[key] = sum
	}
}
