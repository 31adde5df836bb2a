package server

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// poll runs a read. A long poll alternates between a plain read, which finds the leader or fails
// within callTimeout, and a hold on the path that this read took.
func (s *Server) poll(c *call, request *httpRequest) response {
	start := time.Now()
	answer := s.dispatch(c)
	if answer.wait == 0 {
		return answer
	}
	ctx, cancel := context.WithCancel(s.stopping)
	defer cancel()
	defer request.watchClient(cancel)()
	for c.holdContext = ctx; ; answer = s.dispatch(c) {
		remaining := answer.wait - time.Since(start)
		if remaining <= 0 {
			return answer
		}
		c.hold = min(remaining, maxHold-rand.N(maxHoldJitter))
		c.deadline = time.Now().Add(c.hold + callTimeout)
		var held response
		if answer.via == s.config.Self {
			held = s.executeAsLeader(c)
		} else {
			held = (&leaderSearch{fixedPeer: answer.via, mayRelay: answer.via != answer.leader}).run(s, c, time.Now())
		}
		isAnswer := held.status != statusNotLeader && held.status != statusUnavailable
		if isAnswer && held.wait <= time.Since(start) {
			return held
		}
		if ctx.Err() != nil {
			return answer
		}
		c.hold = 0
		time.Sleep(rereadInterval)
	}
}

// isHoldCanceled reports whether c is a hold whose client has left, or whose node stops.
func (c *call) isHoldCanceled() bool { return c.hold > 0 && c.holdContext.Err() != nil }

// watchSocket calls handleInput once a client of HTTP/1.1 closes connection, or sends its next request. Nothing may read
// connection until stop has returned.
func watchSocket(connection net.Conn, handleInput func()) (stop func()) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return func() {}
	}
	_ = connection.SetReadDeadline(time.Time{})
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Read(func(descriptor uintptr) bool { // It fails at stop, or if the listener closes connection.
				_, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
				return err != syscall.EAGAIN
			})
			handleInput()
		}
	})
	return func() {
		_ = connection.SetReadDeadline(time.Unix(1, 0))
		watcher.Wait()
		_ = connection.SetReadDeadline(time.Now().Add(transferTimeout))
	}
}

// peerHolds has the cancel function of each hold that this node runs or relays for another.
type peerHolds struct{ cancels sync.Map }

type peerCallID struct {
	sender cluster.NodeID
	id     uint64
}

func (h *peerHolds) openHold(parent context.Context, id peerCallID) context.Context {
	ctx, cancel := context.WithCancel(parent)
	if previous, isDuplicate := h.cancels.Swap(id, cancel); isDuplicate {
		previous.(context.CancelFunc)()
	}
	return ctx
}

func (h *peerHolds) cancelHold(id peerCallID) {
	if cancel, isOpen := h.cancels.LoadAndDelete(id); isOpen {
		cancel.(context.CancelFunc)()
	}
}
