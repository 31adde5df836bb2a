package httppool

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	// SilenceTimeout ends a connection that has delivered nothing at all since a call was sent.
	SilenceTimeout = 2500 * time.Millisecond
	// itemTimeout leaves a margin over the 2 s within which a node answers or says 503.
	itemTimeout = 5 * time.Second
	// streamIdleTimeout ends a stream without payments. It is below the timeouts of proxies.
	streamIdleTimeout   = 5 * time.Second
	streamCheckInterval = 250 * time.Millisecond
	// These bound the time between two streams that delivered no answer.
	minReopenDelay, maxReopenDelay = time.Second, time.Minute
	// A write waits writeDelayPerItem for each unanswered item, up to maxWriteDelay after the previous write. Each write
	// costs both sides a system call and a wake-up, and a client with many items in flight will soon have another.
	writeDelayPerItem, maxWriteDelay = 250 * time.Microsecond, 4 * time.Millisecond
)

// PaymentReceiver gets the result of one item.
type PaymentReceiver interface {
	// ReceiveAnswer is called once, with either an answer that is valid during the call or an error. It must not block.
	ReceiveAnswer(answer *api.StreamAnswer, err error)
}

// Multiplexer sends payments to one node on a stream of api.PaymentStreamPath. It opens the stream in the background
// once payments follow each other, so no payment waits for a stream that a proxy or the node does not support.
// It is safe for concurrent use.
type Multiplexer struct {
	// SendsRecoveryTimes makes nodes check an api.StreamRequest.RecoveryTime of zero too. It is set before the first use.
	SendsRecoveryTimes bool

	pool           *Pool
	reportActivity func()

	mutex sync.Mutex
	// current is the stream that is being opened or takes items, or nil.
	current          *stream
	usedAt, reopenAt time.Time
	reopenDelay      time.Duration
}

// A stream is one call. It is the body of its own request. Its fields are guarded by the owner's mutex.
type stream struct {
	owner      *Multiplexer
	abort      context.CancelCauseFunc
	connection *connection
	// isOpen says that the node's first frame has arrived.
	isOpen, hasAnswer bool
	startedAt, readAt time.Time
	items             map[uint64]item
	lastID            uint64
	output            bytes.Buffer
	// changed signals output, or that the stream is no longer current.
	changed sync.Cond
}

type item struct {
	receiver PaymentReceiver
	sentAt   time.Time
}

// NewMultiplexer returns a multiplexer on the connections of pool. It calls reportActivity whenever frames show
// that the node completes payments.
func NewMultiplexer(pool *Pool, reportActivity func()) *Multiplexer {
	return &Multiplexer{pool: pool, reportActivity: reportActivity}
}

// TrySend sets request.ID and sends request if a stream is open. Otherwise the caller must make a single call.
func (m *Multiplexer) TrySend(request *api.StreamRequest, receiver PaymentReceiver) bool {
	now := time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.usedAt) < streamIdleTimeout {
		m.openLocked(now)
	}
	s := m.current
	if m.usedAt = now; s == nil || !s.isOpen {
		return false
	}
	s.lastID++
	request.ID, s.items[s.lastID] = s.lastID, item{receiver, now}
	s.output.Write(request.AppendFrame(s.output.AvailableBuffer()))
	s.changed.Signal()
	return true
}

// Open begins to open a stream ahead of the payments.
func (m *Multiplexer) Open() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedAt = time.Now()
	m.openLocked(m.usedAt)
}

func (m *Multiplexer) openLocked(now time.Time) {
	if m.current != nil || now.Before(m.reopenAt) {
		return
	}
	ctx, abort := context.WithCancelCause(context.Background())
	s := &stream{owner: m, abort: abort, startedAt: now, items: map[uint64]item{}}
	s.changed.L, m.current = &m.mutex, s
	go s.enforceTimeouts(ctx)
	go func() {
		abort(s.run(ctx))
		s.failItems(fmt.Errorf("payment stream: %w", context.Cause(ctx)))
	}()
}

// CloseIdle ends the stream once its items are answered, and closes the pool's connections that carry no call.
func (m *Multiplexer) CloseIdle() {
	var idle *connection
	m.mutex.Lock()
	s := m.current
	if s != nil && len(s.items) == 0 {
		idle = s.connection
	}
	m.mutex.Unlock()
	if idle != nil && idle.InFlight() == 1 {
		_ = idle.Close()
	}
	if s != nil {
		_ = s.Close()
	}
	m.pool.CloseIdle()
}

// run returns the error that ended the stream, which may be io.EOF.
func (s *stream) run(ctx context.Context) error {
	m := s.owner
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, m.pool.origin+api.PaymentStreamPath, s)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", api.StreamContentType)
	if m.SendsRecoveryTimes {
		request.Header.Set(api.HeaderRecoveryTime, "0")
	}
	reserved, err := m.pool.acquireConnection(ctx)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	s.connection = reserved
	m.mutex.Unlock()
	if !reserved.isHTTP2 {
		_ = s.Close()
		reserved.Release()
		return errors.New("the connection has no HTTP/2")
	}
	response, err := reserved.RoundTrip(request)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() }) // While Read blocks, net/http does not watch ctx.
	if contentType := response.Header.Get("Content-Type"); response.StatusCode != http.StatusOK || contentType != api.StreamContentType {
		return fmt.Errorf("the response has status %d and content type %.80q", response.StatusCode, contentType)
	}
	return s.readAnswers(api.NewStreamReader(response.Body))
}

func (s *stream) readAnswers(frames *api.StreamReader) error {
	var answer api.StreamAnswer
	for isActive := false; ; {
		frame, err := frames.ReadFrame()
		if err == nil {
			err = answer.Decode(frame)
		}
		if err != nil {
			return err
		}
		if receiver := s.handleFrame(&answer); receiver != nil {
			receiver.ReceiveAnswer(&answer, nil)
		}
		if isActive = isActive || answer.ID != 0 && answer.Status < http.StatusInternalServerError; isActive && !frames.HasFrame() {
			s.owner.reportActivity()
			isActive = false
		}
	}
}

// handleFrame returns the receiver of the item that answer completes, or nil.
func (s *stream) handleFrame(answer *api.StreamAnswer) PaymentReceiver {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	switch s.isOpen = true; answer.Status {
	case api.StreamKeepAlive:
		return nil
	case api.StreamClosing:
		s.endLocked()
		return nil
	}
	answered := s.items[answer.ID]
	delete(s.items, answer.ID)
	s.hasAnswer, s.owner.reopenDelay = true, 0
	return answered.receiver
}

// Read implements the request's body.
func (s *stream) Read(buffer []byte) (int, error) {
	m := s.owner
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for s.output.Len() == 0 {
		if m.current != s {
			return 0, io.EOF
		}
		s.changed.Wait()
	}
	delay := min(time.Duration(len(s.items)-1)*writeDelayPerItem, maxWriteDelay) - time.Since(s.readAt)
	if delay > 0 && s.output.Len() < len(buffer) {
		m.mutex.Unlock()
		time.Sleep(delay)
		m.mutex.Lock()
	}
	if s.output.Len() <= len(buffer) {
		s.readAt = time.Now()
	}
	s.connection.socket.expectInput(time.Now().Add(SilenceTimeout))
	return s.output.Read(buffer)
}

// Close implements the request's body.
func (s *stream) Close() error {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.endLocked()
	return nil
}

// endLocked ends the request's body after the items that the stream has taken. It delays the next stream if this
// one had a connection and delivered no answer.
func (s *stream) endLocked() {
	m := s.owner
	if m.current != s {
		return
	}
	if m.current = nil; s.connection != nil && !s.hasAnswer {
		m.reopenDelay = min(max(2*m.reopenDelay, minReopenDelay), maxReopenDelay)
		m.reopenAt = time.Now().Add(m.reopenDelay)
	}
	s.changed.Signal()
}

func (s *stream) enforceTimeouts(ctx context.Context) {
	for ticks := time.Tick(streamCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case now := <-ticks:
			s.checkTimeouts(now)
		}
	}
}

func (s *stream) checkTimeouts(now time.Time) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	for _, waiting := range s.items {
		if now.Sub(waiting.sentAt) > itemTimeout {
			s.abort(fmt.Errorf("an item got no answer within %s", itemTimeout))
			return
		}
	}
	switch {
	case !s.isOpen && now.Sub(s.startedAt) > SilenceTimeout:
		s.abort(fmt.Errorf("no frame arrived within %s", SilenceTimeout))
	case s.owner.current != s && len(s.items) == 0:
		s.abort(errors.New("the node has not ended its response"))
	case now.Sub(s.owner.usedAt) > streamIdleTimeout:
		s.endLocked()
	}
}

func (s *stream) failItems(err error) {
	m := s.owner
	m.mutex.Lock()
	s.endLocked()
	items := s.items
	s.items = nil
	m.mutex.Unlock()
	for _, failed := range items {
		failed.receiver.ReceiveAnswer(nil, err)
	}
}
