package server

import (
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/intake"
)

// pausedPeers blocks each reply until resumed is closed, as if the node had no CPU for it.
type pausedPeers struct {
	queuedPeers
	resumed chan struct{}
}

func (p pausedPeers) Send(peer cluster.NodeID, message []byte) bool {
	<-p.resumed
	return p.queuedPeers.Send(peer, message)
}

type movableBackend struct {
	followerBackend
	hasMoved atomic.Bool
}

func (b *movableBackend) LocateLeader(cluster.Shard) cluster.NodeID {
	if b.hasMoved.Load() {
		return relayNode
	}
	return leaderNode
}

func TestForwardedReadsWaitInAFairQueueBeforeTheirVerification(t *testing.T) {
	const floodCount, otherID = 5000, 1 << 20
	for name, test := range map[string]struct {
		injectFault    func(*movableBackend)
		expectedStatus int
	}{
		"no fault":        {func(*movableBackend) {}, http.StatusUnauthorized},
		"the shard moves": {func(b *movableBackend) { b.hasMoved.Store(true) }, statusNotLeader},
		"the calls wait":  {func(*movableBackend) { time.Sleep(callTimeout * 2 / 3) }, http.StatusTooManyRequests},
	} {
		t.Run(name, func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
			synctest.Test(t, func(t *testing.T) {
				backend, peers := new(movableBackend), pausedPeers{make(queuedPeers, floodCount+1), make(chan struct{})}
				s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: leaderNode, Backend: backend, Peers: peers, Logger: slog.New(slog.DiscardHandler)})
				sendRead := func(id uint64, connection uint32) {
					c := &call{method: http.MethodGet, target: "/v1/businesses/acme/budget", source: intake.Source{Connection: connection}}
					s.HandlePeerMessage(entryNode, appendCall(nil, id, false, callTimeout, c))
				}
				goroutineCount := runtime.NumGoroutine()
				for id := range uint64(floodCount) {
					sendRead(id, 1)
				}
				sendRead(otherID, 2)
				if synctest.Wait(); runtime.NumGoroutine()-goroutineCount > floodCount/10 {
					t.Errorf("%d unverified reads have %d goroutines", floodCount, runtime.NumGoroutine()-goroutineCount)
				}
				test.injectFault(backend)
				close(peers.resumed)
				matchCount := 0
				for index := range floodCount + 1 {
					decoder := codec.NewDecoder(<-peers.queuedPeers)
					_, id := readMessageHeader(&decoder)
					status := readReply(&decoder).status
					if id == otherID && status != http.StatusTooManyRequests && index > 200 {
						t.Errorf("the other connection's read was answered after %d others", index)
					}
					if status == test.expectedStatus {
						matchCount++
					}
				}
				if matchCount < floodCount-100 {
					t.Errorf("%d of %d reads got status %d", matchCount, floodCount, test.expectedStatus)
				}
			})
		})
	}
}
