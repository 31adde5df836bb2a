package history

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
)

// CheckOptions are the inputs of Check that the history does not hold.
type CheckOptions struct {
	// ListTransactions returns the bytes that were sent for a payment: one item, or more if the agent
	// sent new bytes after an approval. Check calls it for each signed payment, from any goroutine.
	ListTransactions func(PaymentID) [][]byte
	// ClockError bounds the difference between log time and client time.
	ClockError time.Duration
	// Parallelism is the number of goroutines. Below 2, Check starts none and is deterministic.
	Parallelism int
}

// Result is the verdict on a history.
type Result struct {
	// Violations lists at most MaxViolationsPerPromise for each promise, ordered by promise.
	Violations []Violation
	// ViolationCounts holds the number of violations, listed or not, of each broken promise.
	ViolationCounts map[Promise]int
	// StateCounts holds the number of payments in each state.
	StateCounts map[State]int
	// RefusalCounts holds the number of refused payments for each reason.
	RefusalCounts map[api.ReasonCode]int
	// WronglyRefused counts refusals and error responses that nothing in the history justifies.
	WronglyRefused int
}

type checker struct {
	*History
	options        CheckOptions
	found          *violationList
	wronglyRefused atomic.Int64
}

// Check holds the history against P1 to P5.
func (h *History) Check(options CheckOptions) Result {
	c := &checker{History: h, options: options, found: h.violations.clone()}
	result := Result{ViolationCounts: map[Promise]int{}, StateCounts: map[State]int{}, RefusalCounts: map[api.ReasonCode]int{}}

	byBusiness := make([][]*record, len(h.businesses))
	conflicts := map[PaymentID][]*record{}
	for id := PaymentID(1); id <= h.CountPayments(); id++ {
		r := h.payments.get(id)
		owner := h.wallets[r.wallet].business
		byBusiness[owner] = append(byBusiness[owner], r)
		result.StateCounts[r.state]++
		if r.state == StateRefused {
			result.RefusalCounts[h.getReason(r.reason)]++
		}
		if first := cmp.Or(r.conflictsWith, r.id); r.conflictsWith != 0 || r.state == StateConflict {
			if conflicts[first] == nil {
				conflicts[first] = []*record{h.payments.get(first)}
			}
			if first != r.id {
				conflicts[first] = append(conflicts[first], r)
			}
		}
	}

	c.checkWaits()
	c.checkProblems()
	for _, first := range slices.Sorted(maps.Keys(conflicts)) {
		c.checkConflict(conflicts[first])
	}
	const signaturesPerTask = 1024
	c.runTasks(len(byBusiness)+int(h.CountPayments())/signaturesPerTask+1, func(task int) {
		if task < len(byBusiness) {
			c.checkBusiness(BusinessID(task), byBusiness[task])
			return
		}
		first := PaymentID((task-len(byBusiness))*signaturesPerTask + 1)
		for id := first; id < first+signaturesPerTask && id <= h.CountPayments(); id++ {
			c.checkSignature(h.payments.get(id))
		}
	})

	result.WronglyRefused = int(c.wronglyRefused.Load())
	result.Violations = slices.SortedFunc(slices.Values(c.found.listed), func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), strings.Compare(a.Message, b.Message))
	})
	for _, violation := range result.Violations {
		result.ViolationCounts[violation.Promise] = c.found.counts[violation.Promise]
	}
	return result
}

func (c *checker) runTasks(count int, run func(task int)) {
	var next atomic.Int64
	runRemaining := func() {
		for task := int(next.Add(1)) - 1; task < count; task = int(next.Add(1)) - 1 {
			run(task)
		}
	}
	var workers sync.WaitGroup
	for range c.options.Parallelism - 1 {
		workers.Go(runRemaining)
	}
	runRemaining()
	workers.Wait()
}

func (c *checker) report(promise Promise, r *record, format string, arguments ...any) {
	c.found.add(promise, "%s "+format, append([]any{c.labelPayment(r)}, arguments...)...)
}

func (c *checker) reportWrongRefusal(r *record, format string, arguments ...any) {
	c.wronglyRefused.Add(1)
	c.report(P5, r, format, arguments...)
}

func (c *checker) checkSignature(r *record) {
	if r.state != StateSigned {
		return
	}
	address := c.wallets[r.wallet].address
	for _, transaction := range c.options.ListTransactions(r.id) {
		if mockchain.VerifySignature(address, transaction, r.getSignature()) {
			return
		}
	}
	c.report(P1, r, "has signature %x, which is not valid for its transaction and address %s", r.getSignature(), address)
}

// checkConflict checks the payments that share one request ID: the cluster holds at most one of them,
// and a conflict needs another that could have arrived first.
func (c *checker) checkConflict(payments []*record) {
	holder := slices.IndexFunc(payments, (*record).isAccepted)
	for i, r := range payments {
		if r.isAccepted() && i != holder {
			c.report(P3, r, "is %s, but payment %d has the same request ID and is %s", r.state, payments[holder].id, payments[holder].state)
		}
		couldHoldID := func(other *record) bool {
			return (other.isAccepted() || other.state == StateUnknown) && other.sent <= r.finalizedBy
		}
		if r.state == StateConflict && !slices.ContainsFunc(payments, couldHoldID) {
			c.reportWrongRefusal(r, "had a request ID conflict, but no other content can hold its request ID")
		}
	}
}

// checkBusiness runs the checks that depend on policies and on other payments.
func (c *checker) checkBusiness(id BusinessID, payments []*record) {
	c.checkLogTimes(payments)
	payments = slices.DeleteFunc(payments, func(r *record) bool {
		return r.state == StateAbsent || r.state == StateConflict || !c.checkVerdict(r)
	})
	owner := &c.businesses[id]
	c.checkSharedCaps(owner, payments)
	c.checkFinalBudget("business "+owner.name, owner.budget, payments)

	byWallet := groupBy(payments, func(r *record) WalletID { return r.wallet })
	for _, walletID := range owner.wallets {
		w := &c.wallets[walletID]
		c.checkWalletLimits(w, byWallet[walletID])
		c.checkFinalBudget(c.describeWallet(walletID), w.budget, byWallet[walletID])
	}
}

func groupBy[Key comparable](payments []*record, getKey func(*record) Key) map[Key][]*record {
	groups := map[Key][]*record{}
	for _, r := range payments {
		groups[getKey(r)] = append(groups[getKey(r)], r)
	}
	return groups
}

// checkLogTimes verifies that the log times of one business's payments lie near client time and agree
// with the order of calls. The cap checks rely on both.
func (c *checker) checkLogTimes(payments []*record) {
	type observation struct{ received, logTime Time }
	observations := make([]observation, 0, len(payments))
	for _, r := range payments {
		if r.isAccepted() && r.state.IsFinal() {
			observations = append(observations, observation{r.finalizedBy, r.decidedAt})
		}
	}
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.received, b.received) })
	for i := 1; i < len(observations); i++ {
		observations[i].logTime = max(observations[i].logTime, observations[i-1].logTime)
	}
	for _, r := range payments {
		if !r.isAccepted() {
			continue
		}
		earliest := c.getEarliestLogTime(r.sent)
		count, _ := slices.BinarySearchFunc(observations, r.sent, func(o observation, t Time) int { return cmp.Compare(o.received, t) })
		if count > 0 {
			earliest = max(earliest, observations[count-1].logTime)
		}
		if latest := r.acceptedBy.Add(c.options.ClockError); r.createdAt < earliest || r.createdAt > latest {
			c.report(P2, r, "has created_at %s, outside the possible log times %s to %s", r.createdAt, earliest, latest)
		}
		earliest = max(r.createdAt, c.getEarliestLogTime(r.awaitingAt))
		if latest := r.finalizedBy.Add(c.options.ClockError); r.state.IsFinal() && (r.decidedAt < earliest || r.decidedAt > latest) {
			c.report(P2, r, "has decided_at %s, outside the possible log times %s to %s", r.decidedAt, earliest, latest)
		}
	}
}

// getEarliestLogTime returns a lower bound on log time, which has whole milliseconds, at a client time.
func (c *checker) getEarliestLogTime(clientTime Time) Time {
	return clientTime.Add(-c.options.ClockError - time.Millisecond)
}

// checkFinalBudget compares a budget that the cluster reported at the end with the payments.
func (c *checker) checkFinalBudget(owner string, budget *api.Budget, payments []*record) {
	if budget == nil {
		return
	}
	day, err := time.Parse(time.DateOnly, budget.Day)
	if err != nil {
		c.found.add(P2, "%s has a budget with day %q, which is not a date", owner, budget.Day)
		return
	}
	var signed, unresolved api.Amount
	for _, r := range payments {
		switch {
		case r.isCharged() && getNextDay(r.decidedAt) == getNextDay(convertTime(day)):
			signed += r.amount
		case !r.state.IsFinal() && r.defect == 0:
			unresolved += r.amount
		}
	}
	if budget.Signed < signed || budget.Signed+budget.Reserved > signed+unresolved {
		c.found.add(P2, "%s ends day %s with %s signed and %s reserved, but the history has %s signed and %s unresolved",
			owner, budget.Day, budget.Signed, budget.Reserved, signed, unresolved)
	}
}
