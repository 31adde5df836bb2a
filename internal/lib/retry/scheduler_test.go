package retry

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"pgregory.net/rapid"
)

// origin is the Time of a vector's millisecond 0.
const origin = time.Hour

// A vector runs on five nodes, of which node 0 leads shard 0. The hedge delay is 400 ms, an answer permits four
// retries, a wallet's second call is excess, and each random draw is 0.
type vector struct {
	Name        string `json:"name"`
	NodeCount   int    `json:"node_count"`
	MaxInFlight int    `json:"max_in_flight"`
	MaxQueued   int    `json:"max_queued"`
	Steps       []step `json:"steps"`
}

// A step ticks until its time, and then gives an input for each of its calls. Expected has the outputs of both.
type step struct {
	At       time.Duration `json:"at_ms"`
	Action   string        `json:"action"`
	Calls    []string      `json:"calls"`
	Expected []string      `json:"expected"`

	Shard           int           `json:"shard"`
	Wallet          string        `json:"wallet"`
	Class           Class         `json:"class"`
	Timeout         time.Duration `json:"timeout_ms"`
	Allowance       time.Duration `json:"allowance_ms"`
	RandomCopyCount int           `json:"random_copy_count"`
	EndsWhenShed    bool          `json:"ends_when_shed"`

	Node           int           `json:"node"`
	Size           int           `json:"size"`
	Status         Status        `json:"status"`
	MayHaveApplied bool          `json:"may_have_applied"`
	Leader         int           `json:"leader"`
	RetryAfter     time.Duration `json:"retry_after_ms"`
}

// vectorRunner is the Output of its scheduler.
type vectorRunner struct {
	*Scheduler
	callsByName map[string]*Call
	names       map[*Call]string
	outputs     []string
}

func newVectorRunner(v vector) *vectorRunner {
	r := &vectorRunner{callsByName: map[string]*Call{}, names: map[*Call]string{}}
	r.Scheduler = NewScheduler(Config{
		HedgeDelay: 400 * time.Millisecond, MaxInFlight: cmp.Or(v.MaxInFlight, 100), MaxQueued: cmp.Or(v.MaxQueued, 100),
		MaxCallsPerWallet: 1, RetriesPerAnswer: 4, DrawIndex: func(int) int { return 0 },
	}, r)
	for range cmp.Or(v.NodeCount, 5) {
		r.AddNode()
	}
	r.SetLeader(0, 0)
	return r
}

func (r *vectorRunner) record(now Time, format string, arguments ...any) {
	r.outputs = append(r.outputs, fmt.Sprint((now-origin).Milliseconds(), " ", fmt.Sprintf(format, arguments...)))
}

func (r *vectorRunner) StartAttempt(call *Call, node int) {
	r.record(r.now, "attempt %s %d", r.names[call], node)
}

func (r *vectorRunner) StartProbe(node int) { r.record(r.now, "probe %d", node) }

func (r *vectorRunner) EndCall(call *Call, outcome Outcome) {
	r.record(r.now, "end %s %s", r.names[call], outcome)
}

// runStep returns the step's outputs.
func (r *vectorRunner) runStep(s step) []string {
	now := origin + s.At
	for r.outputs = nil; r.GetWakeTime() <= now; {
		r.Tick(r.GetWakeTime())
	}
	switch s.Action {
	case "activity":
		r.RecordActivity(s.Node, now)
	case "probe_answer":
		r.RecordProbeAnswer(s.Node, now)
	}
	for _, name := range s.Calls {
		switch call := r.callsByName[name]; s.Action {
		case "submit":
			call = &Call{Request: Request{
				Shard: s.Shard, Wallet: [2]string{s.Wallet}, Class: cmp.Or(s.Class, ClassPayment), Timeout: cmp.Or(s.Timeout, 30*time.Second),
				Allowance: s.Allowance, RandomCopyCount: s.RandomCopyCount, EndsWhenShed: s.EndsWhenShed,
			}}
			r.callsByName[name], r.names[call] = call, name
			r.Submit(call, now)
		case "finish":
			r.Finish(call, s.Node, Result{Status: s.Status, MayHaveApplied: s.MayHaveApplied, Leader: s.Leader, RetryAfter: s.RetryAfter}, now)
		case "cancel":
			r.Cancel(call, now)
		case "progress":
			if !r.RecordProgress(call, s.Node, s.Size, now) {
				r.record(now, "stop %s %d", name, s.Node)
			}
		}
	}
	return r.outputs
}

func TestVectors(t *testing.T) {
	var vectors []vector
	milliseconds := json.UnmarshalFunc(func(digits []byte, duration *time.Duration) (err error) {
		*duration, err = time.ParseDuration(string(digits) + "ms")
		return err
	})
	data, err := os.ReadFile("testdata/vectors.json")
	if err = cmp.Or(err, json.Unmarshal(data, &vectors, json.RejectUnknownMembers(true), json.WithUnmarshalers(milliseconds))); err != nil {
		t.Fatal(err)
	}
	for _, v := range vectors {
		t.Run(v.Name, func(t *testing.T) {
			runner := newVectorRunner(v)
			for index, s := range v.Steps {
				if actual := runner.runStep(s); !slices.Equal(actual, s.Expected) {
					t.Fatalf("steps[%d] has the outputs %q, expected %q", index, actual, s.Expected)
				}
			}
		})
	}
}

func drawStep(t *rapid.T, r *vectorRunner) step {
	if len(r.calls) == 0 || rapid.IntRange(0, 3).Draw(t, "kind") == 0 {
		return step{
			Action: "submit", Calls: []string{fmt.Sprint(len(r.names))}, Timeout: 5 * time.Second,
			Wallet:          rapid.SampledFrom([]string{"", "travel"}).Draw(t, "wallet"),
			Class:           rapid.SampledFrom([]Class{ClassPayment, ClassPoll, ClassPublic}).Draw(t, "class"),
			Allowance:       time.Duration(rapid.IntRange(0, 1).Draw(t, "allowance")) * time.Second,
			RandomCopyCount: rapid.IntRange(0, 2).Draw(t, "copies"), EndsWhenShed: rapid.Bool().Draw(t, "endsWhenShed"),
		}
	}
	call := r.calls[rapid.IntRange(0, len(r.calls)-1).Draw(t, "call")]
	if len(call.running) == 0 {
		return step{Action: rapid.SampledFrom([]string{"wait", "cancel"}).Draw(t, "action"), Calls: []string{r.names[call]}}
	}
	statuses := []Status{StatusFailed, StatusUnavailable, StatusOverloaded, StatusCopyRejected, StatusRejected, StatusAnswered}
	return step{
		Action: rapid.SampledFrom([]string{"finish", "finish", "progress", "activity"}).Draw(t, "action"), Calls: []string{r.names[call]},
		Node: rapid.SampledFrom(call.running).Draw(t, "attempt").node, Status: rapid.SampledFrom(statuses).Draw(t, "status"),
	}
}

func checkLanes(t *rapid.T, s *Scheduler) {
	inFlightCounts := map[*lane]int{}
	for _, call := range s.calls {
		if count := len(call.running); count > MaxConcurrentAttempts || count == 0 && call.queue == nil {
			t.Fatalf("call %d has %d running attempts and the queue %p", call.sequence, count, call.queue)
		}
		inFlightCounts[call.lane] += min(len(call.running), 1)
	}
	for _, l := range s.lanes {
		if count := inFlightCounts[l]; count != l.inFlightCount || count > l.maxInFlight || count < l.maxInFlight && len(l.ready) > 0 {
			t.Fatalf("%d calls are in flight in the lane %+v", count, *l)
		}
		if len(l.suspended) > 0 && s.GetWakeTime() > s.now+retryInterval {
			t.Fatalf("the next tick is in %s, although calls are suspended", s.GetWakeTime()-s.now)
		}
	}
}

func TestLimitsHoldAndEveryCallEnds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		runner := newVectorRunner(vector{NodeCount: rapid.IntRange(1, 5).Draw(t, "nodes"), MaxInFlight: 3, MaxQueued: 4})
		var now time.Duration
		for range 150 {
			next := drawStep(t, runner)
			now += time.Duration(rapid.IntRange(0, 300).Draw(t, "delay")) * time.Millisecond
			next.At = now
			runner.runStep(next)
			checkLanes(t, runner.Scheduler)
		}
		if runner.runStep(step{At: now + 6*time.Second}); len(runner.calls)+len(runner.walletCallCounts) > 0 || runner.GetWakeTime() != Never {
			t.Fatalf("%d calls remain after their timeout, and the wake time is %s", len(runner.calls), runner.GetWakeTime())
		}
	})
}
