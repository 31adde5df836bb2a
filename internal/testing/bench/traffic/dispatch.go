package traffic

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/workergroup"
	"github.com/cuvane/cuvane/internal/testing/bench/faults"
	"github.com/cuvane/cuvane/internal/testing/bench/loadclient"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// recentCount is the number of latest payments from which a quarter of retries and conflicts are
// drawn, so that they also race with payments in flight.
const recentCount = 32

// minDispatchInterval bounds the wake-ups of a dispatcher. The delay counts as latency.
const minDispatchInterval = time.Millisecond

// dispatcher turns arrivals into goroutines. It waits only while as many payments are in flight as the
// client can have connections. Further goroutines would merely queue, and their stacks and timers
// would take the CPU that the backlog needs. Latency still runs from the schedule.
type dispatcher struct {
	*Generator
	start time.Time
	// isHot selects the arrivals of the hot wallets instead of those of the background traffic.
	isHot bool
	// payments runs each arrival until its first answer.
	payments *workergroup.Group
	// inFlight holds one token for each of them.
	inFlight chan struct{}
	// earlier lists the payments of the background traffic at key 0, and those of each hot wallet at its number.
	earlier        map[int][]history.PaymentID
	conflictCounts map[history.PaymentID]api.Amount
	// due holds the payments that are ready to start.
	due []func()
}

// Run sends the workload's arrivals, counted from start, and returns once the phases have ended and
// each payment has had its first answer or has timed out.
func (g *Generator) Run(ctx context.Context, start time.Time) error {
	g.Samples = newSamples(g.workload.GetDuration())
	// Hot wallets are other clients, so their backlog must not delay the background's arrivals.
	background, hot := g.newDispatcher(start, false), g.newDispatcher(start, true)
	defer logPeriodically(progressInterval, func() { g.logProgress(start, len(background.inFlight)+len(hot.inFlight)) })()
	var group errgroup.Group
	group.Go(func() error { return background.run(ctx) })
	if len(g.Population.HotWallets) > 0 {
		group.Go(func() error { return hot.run(ctx) })
	}
	return group.Wait()
}

func (g *Generator) newDispatcher(start time.Time, isHot bool) *dispatcher {
	return &dispatcher{
		Generator: g, start: start, isHot: isHot, payments: workergroup.New(), inFlight: make(chan struct{}, g.Client.GetMaxConnectionCount()),
		earlier: map[int][]history.PaymentID{}, conflictCounts: map[history.PaymentID]api.Amount{},
	}
}

func (d *dispatcher) run(ctx context.Context) error {
	g, start := d.Generator, d.start
	defer d.payments.Wait()
	defer d.startDue()
	var elapsed time.Duration
	for arrival := range g.Population.Schedule() {
		if isHot := g.Population.Wallets[arrival.Wallet].HotNumber != 0; isHot != d.isHot {
			continue
		}
		if len(d.due) >= maxDueCount || elapsed < arrival.Offset || len(d.inFlight) == cap(d.inFlight) {
			d.startDue()
		}
		if elapsed < arrival.Offset || ctx.Err() != nil {
			if err := faults.SleepUntil(ctx, start.Add(max(arrival.Offset, elapsed+minDispatchInterval))); err != nil {
				return err
			}
			elapsed = time.Since(start)
		}
		g.wallets[arrival.Wallet].isUsed = true
		if arrival.Kind == workload.KindEdit {
			g.scheduleEdit(ctx, arrival, start.Add(arrival.Offset))
		} else {
			d.dispatchPayment(ctx, arrival)
		}
	}
	d.startDue()
	return faults.SleepUntil(ctx, start.Add(g.workload.GetDuration()))
}

// Drain waits for the approvals, policy edits and hedged attempts that outlive Run.
func (g *Generator) Drain() {
	g.followUps.Wait()
	g.Client.WaitForAttempts()
}

func (g *Generator) logProgress(start time.Time, inFlightCount int) {
	counts := g.Samples.getCounts()
	g.Logger.Info("running", "second", int(time.Since(start).Seconds()), "signed", counts[outcomeSigned], "refused", counts[outcomeRefused],
		"shed", counts[outcomeShed], "rejected", counts[outcomeRejected], "unanswered", counts[outcomeUnanswered], "in_flight", inFlightCount)
}

func (d *dispatcher) dispatchPayment(ctx context.Context, arrival workload.Arrival) {
	hotNumber := d.Population.Wallets[arrival.Wallet].HotNumber
	task := &paymentTask{Generator: d.Generator, start: d.start, offset: arrival.Offset, hotNumber: hotNumber, chain: d.wallets[arrival.Wallet].address.Chain}
	if due := d.start.Add(arrival.Offset); time.Since(due) > callTimeout {
		task.lag = time.Since(due)
		d.countUnknownOutcome("the generator was too far behind to send it")
		task.finish(outcomeUnanswered, due)
		return
	}
	d.inFlight <- struct{}{}
	earlier := d.drawEarlier(hotNumber, arrival)
	switch {
	case earlier != 0 && arrival.Kind == workload.KindRetry:
		task.id, task.route, task.isRetry = earlier, loadclient.RouteAnyNode, true
	case earlier != 0:
		d.conflictCounts[earlier]++
		request := d.History.GetRequest(earlier)
		request.Amount, request.ConflictsWith, request.Sent = request.Amount+d.conflictCounts[earlier], earlier, d.getTime()
		task.id, task.route = d.History.AddPayment(request), loadclient.RouteAnyNode
	default:
		task.id = d.History.AddPayment(d.buildRequest(arrival))
		d.earlier[hotNumber] = append(d.earlier[hotNumber], task.id)
		if arrival.Kind == workload.KindConcurrentDuplicate {
			task.route = loadclient.RouteTwoNodes
		}
	}
	if earlier != 0 {
		task.chain = d.wallets[d.History.GetRequest(earlier).Wallet].address.Chain
	}
	d.due = append(d.due, func() {
		task.run(ctx)
		<-d.inFlight
	})
}

// maxDueCount bounds the payments that start together.
const maxDueCount = 32

// startDue starts the due payments from another goroutine. Starting one can wake a thread, which takes
// tens of microseconds in a virtual machine and would cap a single dispatcher near 10,000 a second.
func (d *dispatcher) startDue() {
	if due := d.due; len(due) > 0 {
		d.due = nil
		d.payments.Go(func() {
			for _, payment := range due[1:] {
				d.payments.Go(payment)
			}
			due[0]()
		})
	}
}

// drawEarlier returns the payment that a retry or a conflict refers to: an earlier one of the same
// traffic that was not shed. It returns 0 if the arrival is, or has to become, a new payment.
func (d *dispatcher) drawEarlier(hotNumber int, arrival workload.Arrival) history.PaymentID {
	if arrival.Kind != workload.KindRetry && arrival.Kind != workload.KindConflict || len(d.earlier[hotNumber]) == 0 {
		return 0
	}
	candidates := d.earlier[hotNumber]
	if arrival.Draw%4 == 0 {
		candidates = candidates[max(0, len(candidates)-recentCount):]
	}
	if id := candidates[arrival.Draw/4%uint64(len(candidates))]; !d.shed.contains(id) {
		return id
	}
	return 0
}

// paymentSet is a bit set that is safe for concurrent use.
type paymentSet struct {
	mutex sync.Mutex
	bits  []uint64
}

func (s *paymentSet) add(id history.PaymentID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for int(id/64) >= len(s.bits) {
		s.bits = append(s.bits, 0)
	}
	s.bits[id/64] |= 1 << (id % 64)
}

func (s *paymentSet) contains(id history.PaymentID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int(id/64) < len(s.bits) && s.bits[id/64]&(1<<(id%64)) != 0
}

func (d *dispatcher) buildRequest(arrival workload.Arrival) history.Request {
	w := &d.wallets[arrival.Wallet]
	request := history.Request{Wallet: history.WalletID(arrival.Wallet), Agent: w.agent.Public, Amount: arrival.Amount, Sent: d.getTime()}
	own := w.firstPolicy.Payees
	if index := int(arrival.Draw % uint64(len(own)+d.workload.Rules.SharedPayees)); index < len(own) {
		request.Payee = own[index]
	} else {
		chainStart := slices.Index(d.workload.ListChains(), w.address.Chain) * d.workload.Rules.SharedPayees
		request.Payee = w.business.firstPolicy.PayeeLists[sharedListName][chainStart+index-len(own)]
	}
	switch arrival.Kind {
	case workload.KindForgedPayee:
		request.Defect = api.ReasonTransactionMismatch
	case workload.KindUnlistedPayee:
		request.Payee = d.deriveUnlistedPayee(request.Wallet)
	}
	return request
}
