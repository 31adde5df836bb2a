package server

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// countingBackend counts the steps of all searches, each of which asks whether the node refuses calls.
type countingBackend struct {
	electingBackend
	stepCount atomic.Int64
}

func (b *countingBackend) IsRefusingCalls() bool { return b.stepCount.Add(1) < 0 }

func TestWaitingCallsAreNotWokenAtEachTick(t *testing.T) {
	const callCount = 1000
	for leader, maxStepsPerCall := range map[cluster.NodeID]int64{0: 40, leaderNode: 16} {
		synctest.Test(t, func(t *testing.T) {
			backend, answers := new(countingBackend), make(responseChannel, callCount)
			backend.leader.Store(uint32(leader))
			s := New(Config{Manifest: &cluster.Manifest{ShardCount: 1}, Self: entryNode, Backend: backend, Peers: new(silentPeers), Logger: slog.New(slog.DiscardHandler)})
			for range callCount {
				new(leaderSearch).start(s, &call{routeIndex: paymentRoute, deadline: time.Now().Add(callTimeout)}, answers, time.Now())
			}
			for range callTimeout/timerInterval + 1 {
				s.forwards.deliver(0, response{via: leaderNode}) // The leader answers other calls.
				s.HandleLeaderChange()                           // That of another shard has changed.
				time.Sleep(timerInterval)
			}
			synctest.Wait()
			if steps := backend.stepCount.Load() / callCount; steps > maxStepsPerCall || len(answers) != callCount {
				t.Errorf("with leader %v, %d calls ended after %d steps each, expected %d after at most %d", leader, len(answers), steps, callCount, maxStepsPerCall)
			}
		})
	}
}
