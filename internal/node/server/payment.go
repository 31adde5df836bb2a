package server

import (
	"cmp"
	"net"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
)

// A payment on HTTP/2 has no goroutine and no timer. The reader of its connection starts it, and the core answers it.

// maxPaymentAnswerSize leaves room in a frame for a receipt and a leader's URL. Only a dishonest leader exceeds it.
const maxPaymentAnswerSize = api.MaxStreamFrameSize - 2*maxReceiptSize

// A paymentWriter sends the answer to a client's payment, without blocking.
type paymentWriter interface {
	writeAnswer(itemID uint64, answer response)
}

// clientPayment is a payment on the node that has received it.
type clientPayment struct {
	call
	search     leaderSearch
	server     *Server
	connection net.Conn
	writer     paymentWriter
	itemID     uint64
	startedAt  time.Time
}

func (s *Server) newClientPayment(connection net.Conn, writer paymentWriter, itemID uint64, now time.Time) *clientPayment {
	p := &clientPayment{server: s, connection: connection, writer: writer, itemID: itemID, startedAt: now}
	s.setSource(&p.call, connection)
	return p
}

// start runs a payment whose credentials and body are set. idErr is the result of call.resolve.
func (p *clientPayment) start(idErr error) {
	if err := p.server.validateCall(&p.call, idErr); err != nil {
		p.rejectInvalid(err)
		return
	}
	p.deadline = p.startedAt.Add(callTimeout)
	p.search.start(p.server, &p.call, p, p.startedAt)
}

// rejectInvalid answers with err only if the signature is valid, because 401 precedes 400.
func (p *clientPayment) rejectInvalid(err error) {
	s, c := p.server, &p.call
	if !s.memory.reserveCall(c, s.config.Self) {
		p.respond(overloadedResponse)
		return
	}
	s.startVerification(c, nil, func(signatureErr error) {
		s.memory.releaseCall(c)
		p.respond(s.newErrorResponse(c, cmp.Or(signatureErr, err)))
	})
}

func (p *clientPayment) respond(answer response) {
	if len(answer.body) > maxPaymentAnswerSize {
		answer = unavailableResponse
	}
	p.server.recordAnswer(&p.call, p.connection, &answer, p.startedAt)
	p.writer.writeAnswer(p.itemID, answer)
}

// leaderPayment is one copy of a payment on its leader. It does not change call.
type leaderPayment struct {
	server    *Server
	call      *call
	responder responder
	arrivedAt time.Time
	queueTime time.Duration
}

func (p *leaderPayment) respond(answer response) {
	answer.timing = timing{leader: time.Since(p.arrivedAt), queue: p.queueTime}
	p.responder.respond(p.server.markAsOwn(answer))
}

// RecordQueueTime implements intake.QueueTimeRecorder.
func (p *leaderPayment) RecordQueueTime(queueTime time.Duration) { p.queueTime = queueTime }

// HandleResult implements coordinator.Receiver.
func (p *leaderPayment) HandleResult(outcome ledger.Outcome, err error) {
	s, c := p.server, p.call
	if err != nil {
		p.respond(s.newErrorResponse(c, err))
		return
	}
	answer := s.describeOutcome(c, &outcome)
	if verdict, isRequired := findVerdict(c, &outcome, answer.status); isRequired {
		s.config.Backend.CollectReceipt(c.shard, verdict, func(collected *api.Receipt, err error) {
			p.respond(addReceipt(answer, collected, err))
		})
	} else {
		p.respond(answer)
	}
}
