package server

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// model is a leader in simulated time: one first-in, first-out queue that serves capacity payments a
// second, followed by a fixed delay. Times are in milliseconds, and functions take the current one.
type model struct {
	duration        int
	capacity, delay func(now int) int
	// backgroundRate is spread over 1,000 businesses, and hotRate goes to one wallet.
	backgroundRate, hotRate func(now int) int
	// hotConnections, if set, bounds the hot wallet's calls in flight.
	hotConnections int
	isCPUBound     bool
}

// outcome is what happened to one arrival. Its latency is zero if it was shed.
type outcome struct {
	arrivedAt, latency int
	isHot              bool
}

type modelCall struct {
	outcome
	ticket ticket
}

const modelTimeout = int(callTimeout / time.Millisecond)

func constant(value int) func(int) int { return func(int) int { return value } }

// during returns inside from start to end, and outside at other times.
func during(start, end, inside, outside int) func(int) int {
	return func(now int) int {
		if now >= start && now < end {
			return inside
		}
		return outside
	}
}

func (m model) run() (outcomes []outcome) {
	var queue []*modelCall
	endings, now, hotCount, credit := make(map[int][]*modelCall), 0, 0, 0
	measureDelay := func() time.Duration { // The CPUs are saturated while they work on a queue.
		if m.isCPUBound && len(queue) > 50 && m.capacity(now) > 0 {
			return 2 * saturatedDelay
		}
		return 0
	}
	random := rand.New(rand.NewPCG(1, 2))
	g := &gate{limit: classLimits[classPayment], controller: &controller{measureSchedulerDelay: measureDelay, runaway: newRunawayLimiter(8)}}
	for ; now < m.duration; now++ {
		clock := time.Unix(1e9, 0).Add(time.Duration(now) * time.Millisecond)
		hotRate := m.hotRate(now)
		totalRate := hotRate + m.backgroundRate(now)
		for elapsed := random.ExpFloat64(); elapsed < float64(totalRate)/1000; elapsed += random.ExpFloat64() {
			arrival, f := outcome{arrivedAt: now, isHot: random.IntN(totalRate) < hotRate}, flow{}
			if !arrival.isHot {
				f = flow{uint16(1 + random.IntN(1000)), uint16(1 + random.IntN(10000))}
			} else if m.hotConnections > 0 && hotCount >= m.hotConnections {
				continue
			}
			admission, isAdmitted := g.admit(f, clock)
			if !isAdmitted {
				outcomes = append(outcomes, arrival)
				continue
			}
			call := &modelCall{arrival, admission}
			queue, endings[now+modelTimeout] = append(queue, call), append(endings[now+modelTimeout], call)
			hotCount = int(g.members[0])
		}
		for credit = min(credit, 999) + m.capacity(now); credit >= 1000 && len(queue) > 0; credit -= 1000 {
			end := now + m.delay(now)
			queue, endings[end] = queue[1:], append(endings[end], queue[0])
		}
		for _, call := range endings[now] {
			if call.latency == 0 {
				call.latency = now - call.arrivedAt
				call.ticket.release(call.latency < modelTimeout, clock)
				outcomes, hotCount = append(outcomes, call.outcome), int(g.members[0])
			}
		}
		delete(endings, now)
	}
	return outcomes
}

// summary describes the arrivals of a period. p99 covers the background's admitted payments.
type summary struct{ signedPerSecond, shed, backgroundShed, timeouts, p99 int }

func summarize(outcomes []outcome, start, end int) (s summary) {
	latencies := []int{0}
	for _, o := range outcomes {
		switch {
		case o.arrivedAt < start || o.arrivedAt >= end:
			continue
		case o.latency == 0 && !o.isHot:
			s.shed, s.backgroundShed = s.shed+1, s.backgroundShed+1
		case o.latency == 0:
			s.shed++
		case o.latency == modelTimeout:
			s.timeouts++
		default:
			s.signedPerSecond++
		}
		if !o.isHot && o.latency > 0 {
			latencies = append(latencies, o.latency)
		}
	}
	slices.Sort(latencies)
	s.signedPerSecond, s.p99 = s.signedPerSecond*1000/(end-start), latencies[len(latencies)*99/100]
	return s
}

func TestGateShedsNothingWithoutOverload(t *testing.T) {
	none := constant(0)
	for name, m := range map[string]model{
		"pause of a second":             {8000, during(2000, 3000, 0, 20000), constant(10), constant(3000), constant(300), 0, true},
		"pause with a slow recovery":    {9000, during(2000, 3000, 0, 4500), constant(10), constant(3000), constant(300), 0, false},
		"pause with a few completions":  {8000, during(2000, 3000, 300, 20000), constant(10), constant(3000), constant(300), 0, false},
		"wide area":                     {6000, constant(20000), constant(300), constant(3000), constant(3000), 0, false},
		"round trip rises to 70 ms":     {8000, constant(20000), during(0, 2000, 10, 300), constant(3000), constant(300), 0, false},
		"rising load, wide area":        {6000, constant(20000), constant(300), func(now int) int { return 200 << min(max(now-1000, 0)/200, 6) }, none, 0, false},
		"slow machine":                  {8000, constant(150), constant(700), constant(100), none, 0, false},
		"burst on a slow machine":       {8000, constant(1000), constant(50), during(1000, 1100, 15000, 10), none, 0, false},
		"one wallet at 10,000 a second": {6000, during(2000, 2200, 0, 15000), constant(60), constant(100), constant(10000), 0, false},
		"95% of capacity":               {6000, constant(20000), constant(50), constant(19000), none, 0, false},
	} {
		if actual := summarize(m.run(), 0, m.duration); actual.shed > 0 || actual.timeouts > 0 {
			t.Errorf("%s: %+v, expected nothing shed and no timeout", name, actual)
		}
	}
}

func TestGateKeepsThroughputAndRecovers(t *testing.T) {
	for name, test := range map[string]struct{ capacity, delay, overloadRate int }{
		"three times capacity":     {20000, 10, 60000},
		"ten times capacity":       {5000, 10, 50000},
		"a fifth above capacity":   {10000, 10, 12000},
		"three times, wide area":   {10000, 300, 30000},
		"three times, slow leader": {500, 30, 1500},
	} {
		const start, end = 2000, 12000
		load := during(start, end, test.overloadRate, test.capacity/2)
		outcomes := model{end + 5000, constant(test.capacity), constant(test.delay), load, constant(0), 0, false}.run()
		whole, settled, after := summarize(outcomes, start, end), summarize(outcomes, end-3000, end), summarize(outcomes, end+1000, end+4000)
		t.Logf("%s: whole overload %+v, settled %+v, afterwards %+v", name, whole, settled, after)
		if settled.signedPerSecond < test.capacity*95/100 || settled.timeouts > 0 || settled.p99 > 700 {
			t.Errorf("%s: %+v, expected 95%% of %d a second within 700 ms", name, settled, test.capacity)
		}
		if after.shed > 0 || after.p99 > test.delay+20 {
			t.Errorf("%s: %+v a second after the overload, expected nothing shed and no queue", name, after)
		}
	}
}

func TestGateLimitsRunawayWallet(t *testing.T) {
	const capacity, delay = 20000, 15
	for name, connections := range map[string]int{"open loop": 0, "4,000 connections": 4000} {
		outcomes := model{10000, constant(capacity), constant(delay), constant(3000), during(2000, 10000, 3*capacity, 0), connections, false}.run()
		before, whole, settled := summarize(outcomes, 0, 2000), summarize(outcomes, 2000, 9000), summarize(outcomes, 5000, 9000)
		t.Logf("%s: before %+v, whole overload %+v, settled %+v", name, before, whole, settled)
		if whole.backgroundShed > 0 || settled.p99 > 2*before.p99 || settled.signedPerSecond < capacity*8/10 {
			t.Errorf("%s: before %+v, whole overload %+v, settled %+v", name, before, whole, settled)
		}
	}
}

// With 300 connections the queue neither grows nor reaches minOverloadQueue.
func TestGateShedsBehindFewConnectionsOnlyIfStarved(t *testing.T) {
	for _, isCPUBound := range []bool{false, true} {
		outcomes := model{4000, constant(1000), constant(20), constant(0), during(1000, 4000, 3000, 500), 300, isCPUBound}.run()
		if actual := summarize(outcomes, 2000, 3500); (actual.shed > 0) != isCPUBound || actual.signedPerSecond < 800 {
			t.Errorf("isCPUBound = %t: %+v", isCPUBound, actual)
		}
	}
}

func TestControllerIgnoresQuickCallsAndBusyNeighborsInWideArea(t *testing.T) {
	c := &controller{measureSchedulerDelay: func() time.Duration { return 2 * saturatedDelay }}
	inFlight := 0
	for tick := range 3000 {
		now := time.Unix(1e9, 0).Add(time.Duration(tick) * time.Millisecond)
		c.recordArrival(now, inFlight, 1, false)
		switch {
		case tick%10 == 0:
			c.recordCompletion(now, inFlight, time.Millisecond) // A retry of a signed payment.
		case tick < 300:
			inFlight++
		default:
			c.recordCompletion(now, inFlight, 300*time.Millisecond)
		}
		if c.isOverloaded {
			t.Fatalf("overloaded after %d ms, with base latency %v", tick, c.getBaseLatency())
		}
	}
}

func TestGateSharesFairly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g := &gate{limit: rapid.IntRange(200, 500).Draw(t, "limit")}
		walletCounts := rapid.SliceOfN(rapid.IntRange(1, 8), 1, 6).Draw(t, "wallets of each business")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var tickets []ticket
		for step := range 60 * g.limit {
			business := random.IntN(len(walletCounts))
			if admission, ok := g.admit(flow{uint16(business), uint16(8*business + random.IntN(walletCounts[business]))}, time.Time{}); ok {
				tickets = append(tickets, admission)
			}
			if step%20 == 19 {
				tickets[0].release(true, time.Time{})
				tickets = tickets[1:]
			}
		}
		shares := g.businesses[:len(walletCounts)]
		if g.inFlight > g.limit || g.inFlight < g.limit*7/10 || slices.Max(shares) > 2*slices.Min(shares) {
			t.Fatalf("limit %d is shared as %v", g.limit, shares)
		}
		if _, isAdmitted := g.admit(flow{100, 100}, time.Time{}); !isAdmitted {
			t.Fatalf("a new business finds no room beside %v of %d", shares, g.limit)
		}
	})
}
