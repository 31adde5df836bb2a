package server

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/http2server"
)

// progressTimeout is how long after a payment's answer the keep-alive frames report progress.
const progressTimeout = 2 * api.StreamKeepAliveInterval

// The second header makes nginx pass each frame on at once.
var streamHeaders = []http2server.Header{{Name: "Content-Type", Value: api.StreamContentType}, {Name: "X-Accel-Buffering", Value: "no"}}

// paymentStream serves one call of api.PaymentStreamPath.
type paymentStream struct {
	server     *Server
	stream     *http2server.Stream
	connection net.Conn
	// hasRecoveryTimes says that the call has api.HeaderRecoveryTime.
	hasRecoveryTimes bool
	// Only Receive uses these.
	splitter    api.StreamSplitter
	isMalformed bool

	// mutex guards the fields below.
	mutex           sync.Mutex
	unansweredCount int
	// isClosing says that the response ends with the last answer.
	isClosing bool
	// keepAlive runs while isTimerSet.
	keepAlive  *time.Timer
	isTimerSet bool
	writtenAt  time.Time
	frame      []byte
}

func (s *Server) openStream(stream *http2server.Stream) {
	if stream.Target != api.PaymentStreamPath {
		return
	}
	p := &paymentStream{server: s, stream: stream, connection: getConnection(stream), hasRecoveryTimes: stream.GetHeader(api.HeaderRecoveryTime) != ""}
	stream.StartDuplex(p, http.StatusOK, streamHeaders)
	s.metrics.record(streamRoute, http.StatusOK, 0)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keepAlive, p.isTimerSet = time.AfterFunc(api.StreamKeepAliveInterval, p.handleTimer), true
	p.writeKeepAliveLocked()
}

// rejectStream answers a call of api.PaymentStreamPath that openStream has not taken.
func (s *Server) rejectStream(*call) response {
	return newProblemResponse(api.NewProblem(api.ProblemInvalidRequest, "%s needs HTTP/2 up to the node, and takes no query", api.PaymentStreamPath))
}

// Receive implements http2server.Duplex.
func (p *paymentStream) Receive(data []byte, isLast bool) (bufferSize int) {
	for now := time.Now(); !p.isMalformed; {
		frame, remainder, err := p.splitter.CutFrame(data)
		if data, p.isMalformed = remainder, err != nil && !errors.Is(err, api.ErrStreamFrameTooLarge); frame == nil {
			break
		}
		p.startItem(frame, err, now)
	}
	if isLast || p.isMalformed {
		p.Drain()
	}
	return p.splitter.GetBufferSize()
}

func (p *paymentStream) startItem(frame []byte, sizeErr error, now time.Time) {
	var item api.StreamRequest
	s, decodeErr := p.server, item.Decode(frame)
	payment := s.newClientPayment(p.connection, p, item.ID, now)
	c := &payment.call
	c.method, c.target, c.body, c.key, c.signature = http.MethodPut, string(item.Target), bytes.Clone(item.Body), item.Key, item.Signature
	c.timestamp, c.clientDeadline, c.requiresReceipt = item.Timestamp, item.Deadline, item.RequiresReceipt
	c.recoveryTime, c.hasRecoveryTime = item.RecoveryTime, p.hasRecoveryTimes || item.RecoveryTime != 0
	idErr, problem := c.resolve(s.config.Manifest), (*api.Problem)(nil)
	switch {
	case !p.addItem():
		problem = api.NewProblem(api.ProblemUnavailable, "the stream is closing: retry on another with the same request ID")
	case sizeErr != nil:
		problem = api.NewProblem(api.ProblemTooLarge, "%v", sizeErr)
	case decodeErr != nil: // A 400 would promise that no copy takes effect, and the framing is not signed.
		problem = api.NewProblem(api.ProblemIncompleteRequest, "%v", decodeErr)
	case c.routeIndex != paymentRoute:
		problem = api.NewProblem(api.ProblemIncompleteRequest, "a stream carries only payments, and %.200q is not the path of one", c.target)
	case len(c.body) > api.MaxPaymentBodySize:
		problem = newBodySizeProblem(len(c.body), api.MaxPaymentBodySize)
	default:
		problem = s.checkTimestamp(c)
	}
	if c.routeIndex = paymentRoute; problem != nil {
		payment.respond(newProblemResponse(problem))
	} else {
		payment.start(idErr)
	}
}

// addItem counts an item that needs an answer, and reports whether it may run.
func (p *paymentStream) addItem() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredCount++; !p.isTimerSet {
		p.isTimerSet = true
		p.keepAlive.Reset(api.StreamKeepAliveInterval)
	}
	return !p.isClosing
}

func (p *paymentStream) writeAnswer(itemID uint64, answer response) {
	frame := api.StreamAnswer{
		ID: itemID, Status: uint16(answer.status), RetryAfterSeconds: uint32(answer.getRetryAfterSeconds()),
		Leader: []byte(p.server.findLeaderURL(&answer)), Receipt: answer.receipt, Body: answer.body,
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writeFrameLocked(&frame)
	if p.unansweredCount--; p.isClosing && p.unansweredCount == 0 {
		p.stream.End()
	}
}

func (p *paymentStream) writeFrameLocked(frame *api.StreamAnswer) {
	p.frame, p.writtenAt = frame.AppendFrame(p.frame[:0]), time.Now()
	p.stream.Append(p.frame)
}

func (p *paymentStream) writeKeepAliveLocked() {
	frame := api.StreamAnswer{Status: api.StreamKeepAlive}
	if time.Since(p.server.forwards.createdAt) < time.Duration(p.server.progressDeadline.Load()) {
		frame.ID = 1
	}
	p.writeFrameLocked(&frame)
}

func (p *paymentStream) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isTimerSet = p.unansweredCount > 0; p.isTimerSet {
		if time.Since(p.writtenAt) >= api.StreamKeepAliveInterval {
			p.writeKeepAliveLocked()
		}
		p.keepAlive.Reset(api.StreamKeepAliveInterval - time.Since(p.writtenAt))
	}
}

// Drain implements http2server.Duplex.
func (p *paymentStream) Drain() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isClosing {
		p.writeFrameLocked(&api.StreamAnswer{Status: api.StreamClosing})
	}
	if p.isClosing = true; p.unansweredCount == 0 {
		p.stream.End()
	}
}
