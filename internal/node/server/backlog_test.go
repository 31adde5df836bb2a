package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// electingBackend knows no leader until a test sets one, and sheds every command.
type electingBackend struct {
	followerBackend
	leader      atomic.Uint32
	submitCount atomic.Int64
}

func (b *electingBackend) LocateLeader(cluster.Shard) cluster.NodeID {
	return cluster.NodeID(b.leader.Load())
}

func (b *electingBackend) Submit(intake.Command) error {
	b.submitCount.Add(1)
	return intake.ErrOverloaded
}

// silentPeers counts the messages to all peers, and loses them.
type silentPeers struct {
	queuedPeers
	count atomic.Int64
}

func (p *silentPeers) Send(cluster.NodeID, []byte) bool { return p.count.Add(1) > 0 }

// newLeaderlessServer also returns a function that starts a call with a maximal body, and reports whether it waits.
func newLeaderlessServer(backend *electingBackend, peers *silentPeers) (_ *Server, isHeld func(routeIndex int, connection uint32) bool) {
	s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: entryNode, Backend: backend, Peers: peers, Logger: slog.New(slog.DiscardHandler)})
	body := make([]byte, api.MaxPaymentBodySize)
	return s, func(routeIndex int, connection uint32) bool {
		answers := make(responseChannel, 1)
		new(leaderSearch).start(s, &call{routeIndex: routeIndex, source: intake.Source{Node: entryNode, Connection: connection}, body: body, deadline: time.Now().Add(callTimeout)}, answers, time.Now())
		return len(answers) == 0 || (<-answers).status != http.StatusTooManyRequests
	}
}

func TestNodeWithoutALeaderHoldsABoundedBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount, approvalRoute = memoryWindow / api.MaxPaymentBodySize, streamRoute + 1
		peers, goroutineCount := new(silentPeers), runtime.NumGoroutine()
		s, isHeld := newLeaderlessServer(new(electingBackend), peers)
		var heldCount int
		for heldCount <= maxCount && isHeld(paymentRoute, 1) {
			heldCount++
		}
		if added := runtime.NumGoroutine() - goroutineCount; heldCount > maxCount || heldCount < maxCount*4/10 || added > heldCount/10 {
			t.Errorf("the node holds %d payments with %d goroutines, expected 40%% to 100%% of %d with none", heldCount, added, maxCount)
		}
		if !isHeld(paymentRoute, 2) || !isHeld(approvalRoute, 1) {
			t.Error("another connection's payment or an approval was shed")
		}
		time.Sleep(callTimeout + 2*timerInterval)
		if size, count := s.memory.payments.getUsedSize(), peers.count.Load(); size != 0 || count > maxLeaderlessRelays*int64(callTimeout/timerInterval) {
			t.Errorf("after the timeout, %d bytes are charged and %d copies were relayed", size, count)
		}
	})
}

// Each burst takes half of what the earlier ones have left.
func TestSuccessiveBurstsOfManyConnectionsShedNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionCount = 20
		_, isHeld := newLeaderlessServer(new(electingBackend), new(silentPeers))
		for connection := uint32(0); connection < connectionCount; {
			if !isHeld(paymentRoute, connection) {
				connection++
			}
		}
		if !isHeld(paymentRoute, connectionCount) {
			t.Error("another connection's first payment was shed")
		}
	})
}

// The connections use up the reserve for those that hold less than reservedConnectionSize.
func TestBurstsOfAThousandConnectionsShedNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	synctest.Test(t, func(t *testing.T) {
		const connectionCount = 1000
		s, isHeld := newLeaderlessServer(new(electingBackend), new(silentPeers))
		for _, routeIndex := range []int{paymentRoute, streamRoute + 1} {
			for connection := uint32(0); connection < connectionCount; {
				if !isHeld(routeIndex, connection) {
					connection++
				}
			}
			if !isHeld(routeIndex, connectionCount) || isHeld(routeIndex, connectionCount) {
				t.Errorf("route %d: expected room for another connection's first call, and none for its second", routeIndex)
			}
		}
		time.Sleep(callTimeout + 2*timerInterval)
		if m := &s.memory; m.payments.getUsedSize() != 0 || m.otherCalls.getUsedSize() != 0 || m.firstCalls.getUsedSize() != 0 {
			t.Error("bytes are charged after the timeout")
		}
	})
}

func TestWaitingPaymentStartsAtTheLeaderChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := new(electingBackend)
		s, isHeld := newLeaderlessServer(backend, new(silentPeers))
		isHeld(paymentRoute, 1)
		backend.leader.Store(uint32(entryNode))
		s.HandleLeaderChange()
		if synctest.Wait(); backend.submitCount.Load() != 1 {
			t.Errorf("the payment was submitted %d times before any time passed, expected once", backend.submitCount.Load())
		}
	})
}

// holdingBackend leads every shard, and answers no command.
type holdingBackend struct {
	followerBackend
	receivers []coordinator.Receiver
}

func (b *holdingBackend) Submit(command intake.Command) error {
	b.receivers = append(b.receivers, command.Receiver)
	return nil
}

func TestForwardedBurstShedsNoOtherConnection(t *testing.T) {
	const maxCount = memoryWindow / api.MaxPaymentBodySize
	backend := new(holdingBackend)
	s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: leaderNode, Backend: backend, Peers: new(silentPeers), Logger: slog.New(slog.DiscardHandler)})
	body := fmt.Appendf(nil, "%*s", api.MaxPaymentBodySize, `{"intent":{"asset":"USDC","payee":"11111111111111111111111111111112","amount":"1.00"},"transaction":"AA=="}`)
	isHeld := func(peer cluster.NodeID, connection uint32) bool {
		c := &call{method: http.MethodPut, target: "/v1/businesses/acme/wallets/travel/payments/order", body: body, source: intake.Source{Connection: connection}}
		previousCount := len(backend.receivers)
		s.HandlePeerMessage(peer, appendCall(nil, 1, false, callTimeout, c))
		return len(backend.receivers) > previousCount
	}
	for connection := range uint32(8) {
		if !isHeld(entryNode, connection) {
			t.Fatalf("after the bursts of %d connections, another's first payment was shed", connection)
		}
		for range maxCount >> connection {
			isHeld(entryNode, connection)
		}
	}
	for connection := range uint32(maxCount) { // A dishonest peer can name any number of connections.
		isHeld(entryNode, connection)
	}
	if len(backend.receivers) > maxCount || !isHeld(relayNode, 0) {
		t.Errorf("the leader holds %d payments of one peer, expected at most %d and room for another peer", len(backend.receivers), maxCount)
	}
	for _, receiver := range backend.receivers {
		receiver.HandleResult(ledger.Outcome{}, intake.ErrOverloaded)
	}
	if size := s.memory.payments.getUsedSize(); size != 0 {
		t.Errorf("%d bytes are charged after the answers, expected 0", size)
	}
}

func (*electingBackend) GetClusterTime() (int64, bool) { return 0, true }

func (*holdingBackend) GetClusterTime() (int64, bool) { return 0, true }
