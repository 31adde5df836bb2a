package server_test

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

type testStream struct {
	*fixture
	requests *io.PipeWriter
	answers  *api.StreamReader
}

func (f *fixture) newHTTP2Transport() *http.Transport {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.RootCAs}, ForceAttemptHTTP2: true}
	f.t.Cleanup(transport.CloseIdleConnections)
	return transport
}

func (f *fixture) openStream(transport http.RoundTripper, baseURL string) *testStream {
	body, requests := io.Pipe()
	response := must(transport.RoundTrip(must(http.NewRequestWithContext(f.t.Context(), "POST", baseURL+api.PaymentStreamPath, body)))) //nolint:bodyclose // The context ends.
	f.t.Cleanup(func() { _ = requests.Close() })
	s := &testStream{f, requests, api.NewStreamReader(response.Body)}
	if first := s.readFrame(); response.Header.Get("Content-Type") != api.StreamContentType || first.Status != api.StreamKeepAlive {
		f.t.Fatalf("the response starts with %v and %+v", response.Header, first)
	}
	f.successfulRoutes.Store("POST "+api.PaymentStreamPath, true)
	return s
}

func (s *testStream) signItem(id uint64, target, body string) *api.StreamRequest {
	item := &api.StreamRequest{ID: id, Key: listPublicKeys(agent)[0], Target: []byte(target), Body: []byte(body)}
	s.signItemAt(item, time.Now().UnixMilli())
	return item
}

func (s *testStream) signItemAt(item *api.StreamRequest, timestamp int64) {
	item.Timestamp = timestamp
	item.Signature = [64]byte(ed25519.Sign(agent, api.AppendSigningText(nil, s.ID, "PUT", string(item.Target), timestamp, item.Body)))
}

func (s *testStream) signPayment(id uint64, amount api.Amount) *api.StreamRequest {
	requestID := fmt.Sprint("item-", id)
	return s.signItem(id, walletPath+"/payments/"+requestID, string(must(api.Encode(s.newPayment(requestID, amount)))))
}

func (s *testStream) writeItem(item *api.StreamRequest) {
	must(s.requests.Write(item.AppendFrame(nil)))
}

func (s *testStream) readFrame() (frame api.StreamAnswer) {
	must(0, frame.Decode(must(s.answers.ReadFrame())))
	return frame
}

func (s *testStream) expectFrame(id uint64, status uint16, fragment string) api.StreamAnswer {
	s.t.Helper()
	frame := s.readFrame()
	for frame.Status == api.StreamKeepAlive {
		frame = s.readFrame()
	}
	if frame.ID != id || frame.Status != status || !strings.Contains(string(frame.Body), fragment) {
		s.t.Errorf("item %d got %d %s, expected item %d with %d and %q", frame.ID, frame.Status, frame.Body, id, status, fragment)
	}
	return frame
}

func (s *testStream) expectEnd() {
	s.t.Helper()
	if _, err := s.answers.ReadFrame(); !errors.Is(err, io.EOF) {
		s.t.Errorf("ReadFrame returned %v, expected the response's end", err)
	}
}

func (s *testStream) exercisePayments() {
	s.writeItem(s.signPayment(1, api.Dollar))
	signed := s.expectFrame(1, 200, `"signed"`)
	if single := s.pay(200, "item-1", api.Dollar); single.body != string(signed.Body) || single.header.Get(api.HeaderLeader) != string(signed.Leader) {
		s.t.Errorf("the item got %+v, and the single call %+v", signed, single)
	}
	retry := s.signPayment(1, api.Dollar)
	retry.RequiresReceipt = true
	for status, item := range map[uint16]*api.StreamRequest{200: retry, 422: s.signPayment(2, 501*api.Dollar)} {
		if s.writeItem(item); len(s.expectFrame(item.ID, status, "").Receipt) == 0 {
			s.t.Errorf("item %d has no receipt", item.ID)
		}
	}
}

func TestStreamOnLeaderFollowerAndReverseProxy(t *testing.T) {
	for entryIndex, name := range []string{"leader", "follower", "proxy"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			transport, baseURL := http.RoundTripper(f.newHTTP2Transport()), f.entry.URL
			if name == "proxy" {
				handler := httputil.NewSingleHostReverseProxy(must(url.Parse(baseURL)))
				proxy := httptest.NewUnstartedServer(handler)
				handler.Transport, proxy.EnableHTTP2 = transport, true
				proxy.StartTLS()
				t.Cleanup(proxy.Close)
				transport, baseURL = proxy.Client().Transport, proxy.URL
			}
			f.openStream(transport, baseURL).exercisePayments()
		})
	}
}

func TestBadItemFailsAlone(t *testing.T) {
	f := newFixture(t, 1)
	s := f.openStream(f.newHTTP2Transport(), f.entry.URL)
	for index, test := range []struct {
		change   func(*api.StreamRequest)
		status   uint16
		fragment string
	}{
		{func(item *api.StreamRequest) { item.Signature[0]++ }, 401, "is not the signature"},
		{func(item *api.StreamRequest) { item.Timestamp = 1 }, 401, "is not the signature"},
		{func(item *api.StreamRequest) { s.signItemAt(item, 1) }, 401, "cluster_time"},
		{func(item *api.StreamRequest) { item.Body = []byte("{") }, 401, "is not the signature"},
		{func(item *api.StreamRequest) { *item = *s.signItem(item.ID, string(item.Target), "{") }, 400, "JSON"},
		{func(item *api.StreamRequest) { *item = *s.signItem(item.ID, walletPath+"/payments/-", "{}") }, 400, "request_id"},
		{func(item *api.StreamRequest) { item.Deadline = 1 }, 408, "cluster_time"},
		{func(item *api.StreamRequest) { item.Target = []byte(walletPath + "/policy") }, 408, "only payments"},
		{func(item *api.StreamRequest) { item.Body = make([]byte, api.MaxPaymentBodySize+1) }, 413, "body has"},
		{func(item *api.StreamRequest) { item.Body = make([]byte, 1<<20) }, 413, "frame exceeds"},
	} {
		item := s.signPayment(uint64(100+index), api.Dollar)
		test.change(item)
		s.writeItem(item)
		s.expectFrame(item.ID, test.status, test.fragment)
	}
	must(s.requests.Write([]byte{3: 8, 11: 7}))
	s.expectFrame(7, 408, "fixed fields")
	s.exercisePayments()
}

func TestStreamAnswersItsItemsBeforeItEnds(t *testing.T) {
	for name, end := range map[string]func(*testStream){
		"end of the request":  func(s *testStream) { _ = s.requests.Close() },
		"frame without an ID": func(s *testStream) { must(s.requests.Write(make([]byte, 4))) },
		"shutdown":            func(s *testStream) { go func() { _ = s.entry.Server.Shutdown(context.Background()) }() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 0)
			count, resume := blockSubmissions(f, func(request *logformat.Request) bool { return request.RequestID == "item-1" })
			s := f.openStream(f.newHTTP2Transport(), f.entry.URL)
			s.writeItem(s.signPayment(1, api.Dollar))
			s.writeItem(s.signPayment(2, api.Dollar))
			s.expectFrame(2, 200, "")
			if frame := s.readFrame(); frame.Status != api.StreamKeepAlive {
				t.Errorf("got %+v, expected a keep-alive frame", frame)
			}
			waitUntil(t, "the first item runs", func() bool { return count.Load() == 1 })
			end(s)
			s.expectFrame(0, api.StreamClosing, "")
			resume()
			s.expectFrame(1, 200, "")
			s.expectEnd()
		})
	}
}

func TestStreamNeedsHTTP2(t *testing.T) {
	newFixture(t, 0).expect(400, nil, "POST", api.PaymentStreamPath, nil, "needs HTTP/2")
}

// A 503 is the answer to an item that a slow machine did not finish in time.
func TestEachItemGetsItsOwnAnswerOnceAcrossLeaderChanges(t *testing.T) {
	const itemCount = 60
	f, random := newFixture(t, 0), rand.New(rand.NewPCG(1, 2))
	s := f.openStream(f.newHTTP2Transport(), f.entry.URL)
	var data []byte
	expectedStatuses := map[uint64]uint16{}
	for id := uint64(1); id <= itemCount; id++ {
		item := s.signPayment(id, api.Dollar)
		switch expectedStatuses[id] = [...]uint16{200, 401, 422}[id%3]; expectedStatuses[id] {
		case 401:
			item.Signature[0]++
		case 422:
			item = s.signPayment(id, 501*api.Dollar)
		}
		data = item.AppendFrame(data)
	}
	for len(data) > 0 {
		if data = data[must(s.requests.Write(data[:min(len(data), 1+random.IntN(2000))])):]; random.IntN(8) == 0 {
			f.SetLeader(f.Nodes[random.IntN(len(f.Nodes))])
		}
	}
	_ = s.requests.Close()
	for isClosing := false; len(expectedStatuses) > 0 || !isClosing; {
		frame := s.readFrame()
		if isClosing = isClosing || frame.Status == api.StreamClosing; frame.Status <= api.StreamClosing {
			continue
		}
		expected, isUnanswered := expectedStatuses[frame.ID]
		isOwn := frame.Status == expected && regexp.MustCompile(fmt.Sprintf(`item-%d\b`, frame.ID)).Match(frame.Body)
		if delete(expectedStatuses, frame.ID); !isUnanswered || !isOwn && frame.Status != 503 {
			t.Errorf("item %d got %d %s, expected one answer with %d", frame.ID, frame.Status, frame.Body, expected)
		}
	}
	s.expectEnd()
}

// Unlike an HTTP request, a frame can carry any bytes in its target.
func TestItemWithControlBytesInItsQueryStaysReadable(t *testing.T) {
	f := newFixture(t, 1)
	s := f.openStream(f.newHTTP2Transport(), f.entry.URL)
	s.writeItem(s.signItem(1, walletPath+"/payments/order?\n\x00\xff", string(must(api.Encode(s.newPayment("order", api.Dollar))))))
	s.expectFrame(1, 200, `"signed"`)
	f.expect(200, admin, "GET", businessPath+"/events", nil, `"order"`)
}
