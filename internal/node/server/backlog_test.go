package server

import (
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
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
func newLeaderlessServer(backend *electingBackend, peers *silentPeers) (_ *Server, isHeld func(routeIndex int, connection uint64) bool) {
	s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: entryNode, Backend: backend, Peers: peers, Logger: slog.New(slog.DiscardHandler)})
	body := make([]byte, api.MaxPaymentBodySize)
	return s, func(routeIndex int, connection uint64) bool {
		answers := make(responseChannel, 1)
		new(leaderSearch).start(s, &call{routeIndex: routeIndex, owner: connection, body: body, deadline: time.Now().Add(callTimeout)}, answers, time.Now())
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
		if added := runtime.NumGoroutine() - goroutineCount; heldCount > maxCount || heldCount < maxCount*8/10 || added > heldCount/10 {
			t.Errorf("the node holds %d payments with %d goroutines, expected most of %d with none", heldCount, added, maxCount)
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
