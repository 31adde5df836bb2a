package intake

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/work"
)

const (
	modelStep, modelTick, modelTimeout = time.Millisecond, 20 * time.Millisecond, 1800 * time.Millisecond
	modelShardCount                    = 6
)

var unauthorizedKey, forgedSignature = api.Key{1}, [64]byte{1}

// storedRequestID marks a retry of a final payment, whose answer needs no peer.
const storedRequestID = "stored"

// model runs an Intake in simulated time, in front of one first-in, first-out CPU and a network.
type model struct {
	*Intake
	random *rand.Rand
	now    time.Duration
	events map[time.Duration][]func()

	// capacity is in Solana payments a second. A Base payment costs 2.5 times as much.
	capacity              int
	networkDelay          time.Duration
	busyUntil, stallUntil time.Duration
	// roundTrip is what the node measures. It does not show a later change of networkDelay.
	roundTrip time.Duration
	// roundTripInputCount is the number of input delays that the measured round trip includes.
	roundTripInputCount int
	// A measured log write takes writeDelay and writeInputCount input delays. networkDelay must include its effect.
	writeDelay      time.Duration
	writeInputCount int
	// workerUtilization is what the nodes report. It does not follow the load.
	workerUtilization float64
	// isShardStuck makes shard 0 complete nothing.
	isShardStuck bool
	baseLimit    int
	blocks       [][]*coordinator.SubmittedRequest
	// Each call takes arrivalCost of the CPU, and verificationCost more unless it is shed on arrival. Both are parts of
	// 1/capacity. With a verificationCost, a block waits for the CPU as any input does.
	arrivalCost, verificationCost float64
	// noise is the standard deviation of the logarithm of the measured input delay's error.
	noise float64
	// problem, if set, is the outcome of each command whose key has a role.
	problem *api.Problem
}

func newModel(capacity int, networkDelay time.Duration) *model {
	m := &model{random: rand.New(rand.NewPCG(1, 2)), events: map[time.Duration][]func(){}, capacity: capacity, networkDelay: networkDelay, baseLimit: math.MaxInt}
	m.roundTrip = networkDelay / 4
	m.Intake = New(Config{
		GetMonotonicTime: func() time.Duration { return m.now }, SubmitBlock: m.runBlock,
		GetPaymentLimit: func(chain api.Chain) int {
			return map[api.Chain]int{api.ChainSolana: math.MaxInt, api.ChainBase: m.baseLimit}[chain]
		},
		VerifyRequests: func(requests []*logformat.Request) (isValid []bool) {
			m.useCPU(m.verificationCost * float64(len(requests)))
			for _, request := range requests {
				isValid = append(isValid, request.Signature != forgedSignature)
			}
			return isValid
		},
		HasRole: func(_ cluster.Shard, request *logformat.Request) bool { return request.Key != unauthorizedKey },
		ScheduleBlock: func(interval time.Duration) {
			delay := interval - m.now%max(interval, 1)
			if m.verificationCost > 0 {
				delay += 3 * m.getInputDelay()
			}
			m.schedule(delay, m.CutBlock)
		},
		Notify: func() {
			m.schedule(0, func() {
				for _, queue := range []work.Runner{m.Verifications, m.RoleLookups} {
					for process, count := queue.Take(1); count > 0; process, count = queue.Take(1) {
						process()
					}
				}
			})
		},
	})
	return m
}

func (m *model) schedule(delay time.Duration, event func()) {
	at := (m.now + delay).Truncate(modelStep)
	m.events[at] = append(m.events[at], event)
}

func (m *model) getInputDelay() time.Duration {
	const inputsPerPayment = 20
	return max(m.busyUntil-max(m.now, m.stallUntil), 4*time.Millisecond) / inputsPerPayment
}

// useCPU queues work of paymentCount Solana payments.
func (m *model) useCPU(paymentCount float64) {
	if paymentCount > 0 {
		m.busyUntil = max(m.busyUntil, m.stallUntil, m.now) + time.Duration(paymentCount*float64(time.Second))/time.Duration(m.capacity)
	}
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now + duration; m.now < end; m.now += modelStep {
		if m.now%modelTick == 0 {
			input := m.getInputDelay()
			if m.noise > 0 {
				input = time.Duration(float64(input) * math.Exp(m.noise*m.random.NormFloat64()))
			}
			write := SubtractInputDelay(m.writeDelay+time.Duration(m.writeInputCount)*input, input)
			m.Tick(Delays{RoundTrip: m.roundTrip + time.Duration(m.roundTripInputCount)*input, Queue: input, Write: write, WorkerUtilization: m.workerUtilization})
		}
		for i := 0; i < len(m.events[m.now]); i++ {
			m.events[m.now][i]()
		}
		delete(m.events, m.now)
	}
}

func (m *model) runBlock(shard cluster.Shard, block []*coordinator.SubmittedRequest) {
	if m.blocks = append(m.blocks, block); shard == 0 && m.isShardStuck {
		return
	}
	for _, s := range block {
		cost, outcome := 1.0, ledger.Outcome{Problem: m.problem}
		if s.Request.Intent.Payee.Chain == api.ChainBase {
			cost = 2.5
		}
		if s.Request.Key == unauthorizedKey {
			outcome.Problem = api.NewProblem(api.ProblemForbidden, "no role")
		}
		m.useCPU(cost * (1 - m.arrivalCost - m.verificationCost))
		delay := m.busyUntil - m.now
		if s.Request.RequestID != storedRequestID {
			delay += m.networkDelay
		}
		m.schedule(delay, func() { s.Receiver.HandleResult(outcome, nil) })
	}
}

// results describes the commands of one call of send.
type results struct {
	latencies                              []time.Duration
	shedCount, lateShedCount, timeoutCount int
	// maxShedLatency is the longest time until a call was shed.
	maxShedLatency time.Duration
}

func (r *results) countFailures() int { return r.shedCount + r.lateShedCount + r.timeoutCount }

func (r *results) getPercentile(percent int) time.Duration {
	if len(r.latencies) == 0 {
		return math.MaxInt64
	}
	return slices.Sorted(slices.Values(r.latencies))[(len(r.latencies)-1)*percent/100]
}

func (r *results) String() string {
	return fmt.Sprintf("%d completed (p50 %v, p99 %v, max %v), %d shed on arrival, %d after up to %v, %d timed out",
		len(r.latencies), r.getPercentile(50), r.getPercentile(99), r.getPercentile(100), r.shedCount, r.lateShedCount, r.maxShedLatency, r.timeoutCount)
}

// send schedules count commands at random times within duration.
func (m *model) send(count int, duration time.Duration, draw func() Command) *results {
	r := new(results)
	for range count {
		m.schedule(time.Duration(m.random.Int64N(int64(duration))), func() {
			command, start := draw(), m.now
			if signature := &command.Request.Signature; signature[0] == 0 {
				binary.BigEndian.PutUint64(signature[1:], m.random.Uint64())
			}
			command.Timeout, command.Receiver = modelTimeout, coordinator.ReceiverFunc(func(_ ledger.Outcome, err error) {
				if errors.Is(err, ErrOverloaded) {
					r.lateShedCount, r.maxShedLatency = r.lateShedCount+1, max(r.maxShedLatency, m.now-start)
				} else if m.now-start >= modelTimeout {
					r.timeoutCount++
				} else {
					r.latencies = append(r.latencies, m.now-start)
				}
			})
			if m.useCPU(m.arrivalCost); m.Submit(command) != nil {
				r.shedCount++
			}
		})
	}
	return r
}

// runLoad sends skewed payments at percent of the capacity for seconds.
func (m *model) runLoad(percent, seconds int) *results {
	defer m.runFor(time.Duration(seconds) * time.Second)
	return m.send(m.capacity*percent*seconds/100, time.Duration(seconds)*time.Second, m.drawPayment)
}

func newPayment(business, wallet int) Command {
	return Command{Shard: cluster.Shard(business % modelShardCount), Request: &logformat.Request{
		Kind: logformat.PutPayment, Business: fmt.Sprint(business), Wallet: fmt.Sprint(wallet), Intent: api.Intent{Payee: api.Address{Chain: api.ChainSolana}},
	}}
}

// drawPayment gives businesses 1 to 200 a Zipf distribution.
func (m *model) drawPayment() Command {
	business := int(math.Pow(200, m.random.Float64()))
	return newPayment(business, m.random.IntN(1+200/business))
}

func (m *model) drawBasePayment() Command {
	command := m.drawPayment()
	command.Request.Intent.Payee.Chain = api.ChainBase
	return command
}
