package server

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
)

// congestedPeers queues every message, and writes none.
type congestedPeers struct {
	queuedPeers
	queuedSize atomic.Int64
}

func (p *congestedPeers) Send(peer cluster.NodeID, message []byte) bool {
	return peer == leaderNode && p.queuedSize.Add(int64(len(message))) > 0
}

func (p *congestedPeers) CountQueuedBytes(cluster.NodeID) int { return int(p.queuedSize.Load()) }

func TestOneConnectionCannotFillTheLinkToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := new(congestedPeers)
		s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: entryNode, Backend: followerBackend{}, Peers: peers, Logger: slog.New(slog.DiscardHandler)})
		startPayment := func(connection uint32) {
			c := &call{method: http.MethodGet, source: intake.Source{Node: entryNode, Connection: connection}, body: make([]byte, api.MaxPaymentBodySize)}
			c.deadline = time.Now().Add(callTimeout)
			new(leaderSearch).start(s, c, make(responseChannel, 1), time.Now())
		}
		for range 1000 {
			startPayment(1)
		}
		queuedSize := peers.queuedSize.Load()
		if startPayment(2); queuedSize > maxLinkBacklog/4 || peers.queuedSize.Load() == queuedSize {
			t.Errorf("one connection queued %d bytes, and another then %d", queuedSize, peers.queuedSize.Load()-queuedSize)
		}
		time.Sleep(callTimeout / 2)
		peers.queuedSize.Store(0)
		if time.Sleep(2 * timerInterval); peers.queuedSize.Load() == 0 {
			t.Error("no waiting payment was sent after the link had emptied")
		}
		if time.Sleep(callTimeout); s.forwards.linkBudgets[leaderNode].getUsedSize() != 0 {
			t.Error("the link is still charged after all calls have ended")
		}
	})
}
