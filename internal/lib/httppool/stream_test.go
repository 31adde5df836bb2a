package httppool

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// serverStream is the node's end of a stream. The response ends when ended is closed.
type serverStream struct {
	writer   http.ResponseWriter
	requests *api.StreamReader
	ended    chan struct{}
}

func (s serverStream) writeFrame(id uint64, status uint16) {
	_, _ = s.writer.Write((&api.StreamAnswer{ID: id, Status: status}).AppendFrame(nil))
	_ = http.NewResponseController(s.writer).Flush()
}

// streamFixture receives each item's status, or 0 after an error.
type streamFixture struct {
	*Multiplexer
	streams       chan serverStream
	statuses      chan uint16
	activityCount atomic.Int32
}

func newStreamFixture(t *testing.T, hasHTTP2 bool) *streamFixture {
	t.Parallel()
	f := &streamFixture{streams: make(chan serverStream, 8), statuses: make(chan uint16, 8)}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s := serverStream{writer, api.NewStreamReader(request.Body), make(chan struct{})}
		writer.Header().Set("Content-Type", api.StreamContentType)
		s.writeFrame(0, api.StreamKeepAlive)
		f.streams <- s
		select {
		case <-s.ended:
		case <-t.Context().Done():
		}
	}))
	server.EnableHTTP2 = hasHTTP2
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	f.Multiplexer = NewMultiplexer(New(&url.URL{Host: server.Listener.Addr().String()}, &tls.Config{RootCAs: roots}), func() { f.activityCount.Add(1) })
	return f
}

func (f *streamFixture) ReceiveAnswer(answer *api.StreamAnswer, err error) {
	if err != nil {
		answer = new(api.StreamAnswer)
	}
	f.statuses <- answer.Status
}

// sendFirstItem returns the new stream that has taken item 1.
func (f *streamFixture) sendFirstItem(t *testing.T) serverStream {
	for !f.TrySend(new(api.StreamRequest), f) {
		time.Sleep(time.Millisecond)
	}
	s := <-f.streams
	if _, err := s.requests.ReadFrame(); err != nil {
		t.Fatal(err)
	}
	return s
}

func (f *streamFixture) expectStatus(t *testing.T, expected uint16) {
	t.Helper()
	if actual := <-f.statuses; actual != expected {
		t.Fatalf("the item has status %d, expected %d", actual, expected)
	}
}

func (f *streamFixture) getState() (hasStream bool, reopenDelay time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.current != nil, f.reopenDelay
}

func TestOnePaymentOpensNoStream(t *testing.T) {
	f := newStreamFixture(t, true)
	isSent := f.TrySend(new(api.StreamRequest), f)
	if hasStream, _ := f.getState(); isSent || hasStream {
		t.Errorf("isSent = %t and hasStream = %t, expected neither", isSent, hasStream)
	}
}

func TestHTTP1ConnectionGetsNoStream(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newStreamFixture(t, false)
	for delay := time.Duration(0); delay < 2*minReopenDelay; _, delay = f.getState() {
		if time.Sleep(time.Millisecond); f.TrySend(new(api.StreamRequest), f) || len(f.streams) > 0 {
			t.Fatal("the multiplexer has requested a stream")
		}
	}
}

func TestClosingStreamAnswersItsItemsAndIsReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newStreamFixture(t, true)
	first := f.sendFirstItem(t)
	first.writeFrame(0, api.StreamClosing)
	if frame, err := first.requests.ReadFrame(); err == nil {
		t.Fatalf("the client sent the frame %x, expected the end of its request", frame)
	}
	second := f.sendFirstItem(t)
	first.writeFrame(1, http.StatusOK)
	f.expectStatus(t, http.StatusOK)
	close(second.ended)
	f.expectStatus(t, 0)
}

func TestOnlyCompletedPaymentsShowActivity(t *testing.T) {
	for name, test := range map[string]struct {
		id            uint64
		status        uint16
		expectedCount int32
	}{"busy": {1, api.StreamKeepAlive, 1}, "stalled": {0, api.StreamKeepAlive, 0}, "429": {2, 429, 1}, "503": {2, 503, 0}} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, true)
			s := f.sendFirstItem(t)
			s.writeFrame(test.id, test.status)
			close(s.ended)
			if f.expectStatus(t, 0); f.activityCount.Load() != test.expectedCount {
				t.Errorf("activity was reported %d times, expected %d", f.activityCount.Load(), test.expectedCount)
			}
		})
	}
}

func TestKeepAliveFramesDoNotProlongAnItem(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newStreamFixture(t, true)
	for s := f.sendFirstItem(t); len(f.statuses) == 0; time.Sleep(api.StreamKeepAliveInterval) {
		s.writeFrame(1, api.StreamKeepAlive)
	}
	f.expectStatus(t, 0)
}

func TestSilentOrClosedStreamLeavesNoConnection(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, isAnswered := range map[string]bool{"silent": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			f := newStreamFixture(t, true)
			if s := f.sendFirstItem(t); isAnswered {
				s.writeFrame(1, http.StatusOK)
				f.expectStatus(t, http.StatusOK)
				f.CloseIdle()
			} else {
				f.expectStatus(t, 0)
			}
			if count := f.pool.CountConnections(); count != 0 {
				t.Errorf("the pool has %d connections, expected none", count)
			}
		})
	}
}
