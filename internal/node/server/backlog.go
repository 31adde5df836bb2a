package server

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"net"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/node/admission"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

// maxBacklogTime is the cost of the payments, for each core and chain, that a node holds beyond its window. Those are
// the payments that wait for admission, for a leader or for its answer. Each has a goroutine, and Go's scheduler has
// no priorities, so a larger backlog delays every step of consensus and signing until the calls time out.
const maxBacklogTime = 600 * time.Millisecond

// authenticateConnection records that the key of c has a role. The sender's hashes are equal on all nodes, so
// that a leader sees one sender, whichever nodes forward its calls.
func authenticateConnection(connection net.Conn, c *call) {
	business, wallet := sha256.Sum256([]byte(c.business)), sha256.Sum256([]byte(c.wallet))
	connlimit.SetSender(connection, uint64(admission.NewSender(binary.BigEndian.Uint64(business[:]), binary.BigEndian.Uint16(wallet[:]))))
	connlimit.MarkAuthenticated(connection)
}

// countDenial updates the sender of connection if answer says that the payment c lacked a role or a valid signature.
// A concurrent update may be lost, which affects only the order of shedding until the next completed call.
func countDenial(connection net.Conn, c *call, answer *response) {
	const unrecordedDenial = ledger.UnrecordedRejectionPrefix + api.ProblemForbidden // A flood fills the table of rejections.
	if answer.status == http.StatusUnauthorized || answer.status == http.StatusForbidden ||
		answer.status == http.StatusTooManyRequests && bytes.Contains(answer.body, []byte(unrecordedDenial)) {
		connlimit.SetSender(connection, uint64(admission.Sender(connlimit.GetSender(connection)).AddDenial(newAdmissionRequest(c, 0).Tenant)))
	}
}

// chooseLimiter returns the limiter of a payment's chain, and the payment's request to it.
func (s *Server) chooseLimiter(c *call) (*admission.Limiter, admission.Request) {
	queue, cost := s.chooseQueue(c)
	request := newAdmissionRequest(c, cost)
	request.IsEssential = s.queues.acceptedPayments.Contains(request.Hash)
	if request.Sender = c.sender; c.sender == 0 { // Anyone can name a business, so these calls together get only one share.
		request.Tenant, request.Member = rolelessTenant, request.Tenant
	}
	if queue == s.queues.basePayments {
		return s.queues.baseBacklog, request
	}
	return s.queues.solanaBacklog, request
}

// runWithinBacklog returns the result of run, unless c is a payment that exceeds the node's backlog.
func (s *Server) runWithinBacklog(c *call, run func(*call) response) response {
	if c.routeIndex != paymentRoute {
		return run(c)
	}
	limiter, request := s.chooseLimiter(c)
	retryAfter, isAcquired := limiter.TryAcquire(request)
	if !isAcquired {
		s.queues.shedding.recordEvent()
		return s.newShedResponse(retryAfter)
	}
	defer limiter.Release(request)
	return run(c)
}

// tryShed sheds a payment if admit or runWithinBacklog would do so at once. It does not block, so the goroutine
// that reads the payment can call it.
func (s *Server) tryShed(c *call) (isShed bool) {
	if c.routeIndex != paymentRoute || !s.queues.shedding.isRecent() {
		return false
	}
	limiter, request := s.chooseLimiter(c)
	if request.IsEssential {
		return false
	}
	if queue, cost := s.chooseQueue(c); s.config.Backend.LocateLeader(c.shard) == s.config.Self && queue.TryShed(newAdmissionRequest(c, cost)) {
		s.queues.recordShed(c, queue)
		return true
	}
	if c.retryAfter, isShed = limiter.TryShed(request); isShed {
		s.queues.shedding.recordEvent()
	}
	return isShed
}
