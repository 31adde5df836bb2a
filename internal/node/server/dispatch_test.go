package server_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/watchdog"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// A call gives up after 1.8 s, so each 200 below also shows that the fault took less than that.
func TestForwardingSurvivesFaults(t *testing.T) {
	slowtest.SkipIfShort(t)
	const entryIndex = 1
	changeLeaderSoon := func(f *fixture, leader *servertest.Node) {
		time.AfterFunc(200*time.Millisecond, func() { f.SetLeader(leader) })
	}
	for name, injectFault := range map[string]func(f *fixture){
		"link to the leader is down":   func(f *fixture) { f.SetLinks(servertest.LinkDown, f.entry, f.Nodes[0], f.Nodes[2]) },
		"link to the leader is silent": func(f *fixture) { f.SetLinks(servertest.LinkSilent, f.entry, f.Nodes[0]) },
		"only others know the leader":  func(f *fixture) { f.SetLeader(nil, f.entry) },
		"the known leader is outdated": func(f *fixture) { f.SetLeader(f.Nodes[3], f.entry) },
		"the leader dies": func(f *fixture) {
			f.SetLinks(servertest.LinkDown, f.Nodes[0], f.Nodes[1:]...)
			changeLeaderSoon(f, f.Nodes[2])
		},
		"the leader pauses": func(f *fixture) {
			f.SetLinks(servertest.LinkSilent, f.Nodes[0], f.Nodes[1:]...)
			changeLeaderSoon(f, f.Nodes[2])
		},
		"the entry node wins an election": func(f *fixture) {
			f.SetLeader(nil)
			changeLeaderSoon(f, f.entry)
		},
		"the leader steps down after applying": func(f *fixture) {
			var hasSteppedDown atomic.Bool
			f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
				return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
					outcome, err := submit(ctx, request)
					if !hasSteppedDown.Swap(true) {
						f.SetLeader(f.Nodes[4])
						return ledger.Outcome{}, coordinator.ErrNotLeader
					}
					return outcome, err
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			injectFault(f)
			f.pay(200, "order", api.Dollar)
			f.expect(200, agent, "GET", walletPath, nil, `"signed":"1.000000"`)
		})
	}
}

func TestUnansweredCommandIsOfferedAtEveryFollower(t *testing.T) {
	f := newFixture(t, 1)
	waitForOffer := func(ctx context.Context, node *servertest.Node) *watchdog.Call {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			if offered := node.OfferedCall.Load(); offered != nil && offered.Request.RequestID == "order" {
				return offered
			}
		}
		return nil
	}
	var relayOnce sync.Once
	f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			for _, node := range f.Nodes[1:] {
				offered := waitForOffer(ctx, node)
				if offered == nil {
					return ledger.Outcome{}, ctx.Err()
				}
				relayOnce.Do(func() { offered.Relay([]cluster.NodeID{f.Nodes[2].ID, f.Nodes[3].ID, f.Nodes[4].ID}) })
				if mayRelay := offered.Relay != nil; mayRelay != (node == f.entry) {
					t.Errorf("node %v may relay the call: %t", node.ID, mayRelay)
				}
			}
			return submit(ctx, request)
		}
	})
	f.pay(200, "order", api.Dollar)
}

func TestUnavailableWithoutQuorum(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 1)
	f.WrapSubmit(func(servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, _ *logformat.Request) (ledger.Outcome, error) {
			<-ctx.Done()
			return ledger.Outcome{}, ctx.Err()
		}
	})
	f.pay(503, "order", api.Dollar, "unavailable")

	f.SetLeader(nil)
	f.expect(503, nil, "GET", "/readyz", nil)
	var calls sync.WaitGroup
	calls.Go(func() { f.pay(503, "order", api.Dollar) })
	calls.Go(func() { f.expect(503, admin, "GET", businessPath+"/events?after=99&wait=60s", nil) })
	calls.Wait()
}

func TestIsolatedNodeEndsWaitingAndNewCalls(t *testing.T) {
	f := newFixture(t, 1)
	f.SetLeader(nil)
	time.AfterFunc(50*time.Millisecond, f.entry.MarkIsolated)
	f.pay(503, "order", api.Dollar, "retry at another node")
	f.pay(503, "order", api.Dollar, "retry at another node")
}

func TestNoFinalAnswerRestsOnOneClock(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 1)
	f.expect(200, admin, "GET", businessPath+"/budget", nil)
	for _, node := range f.Nodes {
		node.LoseClockQuorum(24 * time.Hour)
	}
	f.pay(503, "order", api.Dollar, "unavailable")
	for _, node := range f.Nodes {
		node.LoseClockQuorum(time.Minute) // The timestamps pass, but the clock could be beyond midnight.
	}
	f.expect(503, admin, "GET", businessPath+"/budget", nil)
}

func TestWalletCreationOutlastsCallTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t, 1)
	f.WrapSubmit(func(submit servertest.SubmitFunc) servertest.SubmitFunc {
		return func(ctx context.Context, request *logformat.Request) (ledger.Outcome, error) {
			select {
			case <-ctx.Done():
				return ledger.Outcome{}, ctx.Err()
			case <-time.After(2100 * time.Millisecond):
				return submit(ctx, request)
			}
		}
	})
	wallets := api.CreateWalletsRequest{Wallets: []api.NewWallet{{ID: "slow", Chain: api.ChainSolana, Policy: newWalletPolicy(1)}}}
	f.expect(200, admin, "POST", businessPath+"/wallets", wallets)
}

func TestLongPoll(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, test := range map[string]struct {
		entryIndex  int
		injectFault func(f *fixture)
	}{
		"on the leader":      {0, func(*fixture) {}},
		"through a follower": {1, func(*fixture) {}},
		"through a relay":    {1, func(f *fixture) { f.SetLinks(servertest.LinkDown, f.entry, f.Nodes[0]) }},
		"leadership moves":   {0, func(f *fixture) { f.SetLeader(f.Nodes[2]) }},
		"the leader pauses": {1, func(f *fixture) {
			f.SetLinks(servertest.LinkSilent, f.Nodes[0], f.Nodes[1:]...)
			f.SetLeader(f.Nodes[2])
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.entryIndex)
			f.pay(202, "order", 200*api.Dollar)
			f.expect(200, agent, "GET", walletPath+"/payments/order?wait=50ms", nil, "pending_approval")
			cursor := decode[api.Page[api.Event]](f.expect(200, admin, "GET", businessPath+"/events", nil)).NextCursor

			var polls sync.WaitGroup
			polls.Go(func() { f.expect(200, agent, "GET", walletPath+"/payments/order?wait=30s", nil, `"status":"approved"`) })
			polls.Go(func() {
				f.expect(200, admin, "GET", businessPath+"/events?wait=30s&after="+cursor, nil, `"status":"approved"`)
			})
			time.Sleep(100 * time.Millisecond)
			test.injectFault(f)
			time.Sleep(2100 * time.Millisecond) // The polls must outlast the timeout of an ordinary call.
			decision := api.DecisionRequest{Decision: api.DecisionApprove, Intent: newIntent(200 * api.Dollar)}
			f.expect(200, approver, "POST", walletPath+"/payments/order/approvals", decision)
			polls.Wait()
		})
	}
}

func TestShutdownAnswersLongPolls(t *testing.T) {
	f := newFixture(t, 1)
	var poll sync.WaitGroup
	poll.Go(func() { f.expect(200, admin, "GET", businessPath+"/events?after=99&wait=60s", nil, `"items":[]`) })
	waitUntil(t, "the leader holds the poll", func() bool { return f.Nodes[0].Server.CountHeldPolls() == 1 })
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second) // A hold ends by itself after 10 s.
	defer cancel()
	if err := f.entry.Server.Shutdown(ctx); err != nil {
		t.Errorf("Shutdown = %v", err)
	}
	poll.Wait()
}

// FuzzHandlePeerMessage checks that no message crashes a leader or a follower.
func FuzzHandlePeerMessage(f *testing.F) {
	nodes := servertest.Start(f).Nodes
	for _, seed := range server.ListSeedMessages() {
		f.Add(seed)
	}
	f.Fuzz(func(_ *testing.T, message []byte) {
		nodes[0].Server.HandlePeerMessage(nodes[2].ID, message)
		nodes[1].Server.HandlePeerMessage(nodes[2].ID, message)
	})
}
