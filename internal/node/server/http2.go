package server

import (
	"crypto/tls"
	"math"
	"net"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/admission"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/http2server"
)

// maxHTTP2Calls bounds the memory of calls, as the limit on connections does for HTTP/1.1.
const maxHTTP2Calls = 65536

// initializeHTTP2 makes the HTTP/1.1 server hand over each connection whose client chose HTTP/2.
func (s *Server) initializeHTTP2() {
	for seconds := range s.http2Overloads {
		answer := s.newShedResponse(time.Duration(seconds) * time.Second)
		s.http2Overloads[seconds] = http2server.Rejection{Status: answer.status, Headers: s.listHeaders(&answer), Body: answer.body}
	}
	s.http2 = http2server.New(http2server.Config{
		Handler: s.serveHTTP2, Reject: s.rejectHTTP2, SetIdle: setIdle,
		MaxHeaderSize: maxHeaderSize, MaxCalls: maxHTTP2Calls, TransferTimeout: transferTimeout, IdleTimeout: idleTimeout,
	})
	s.http.NextProto(protocolHTTP2, func(connection net.Conn) error {
		s.http2.ServeConnection(s.stopping, connection)
		return nil
	})
}

func (s *Server) serveHTTP2(stream *http2server.Stream) {
	c := acquireCall()
	defer c.release()
	answer := largeHeaderResponse
	if !stream.IsHeaderTruncated {
		answer = s.handle(c, &httpRequest{
			method: stream.Method, target: stream.Target, contentLength: stream.ContentLength, body: stream.Body,
			key:             []byte(stream.GetHeader(api.HeaderKey)),
			timestamp:       []byte(stream.GetHeader(api.HeaderTimestamp)),
			signature:       []byte(stream.GetHeader(api.HeaderSignature)),
			bodyHash:        []byte(stream.GetHeader(api.HeaderBodyHash)),
			deadline:        []byte(stream.GetHeader(api.HeaderDeadline)),
			connection:      stream.Socket.(*tls.Conn).NetConn(),
			requiresReceipt: stream.GetHeader(api.HeaderRequireReceipt) == "true",
		})
	}
	stream.Respond(answer.status, s.listHeaders(&answer), answer.body)
}

func (s *Server) listHeaders(answer *response) []http2server.Header {
	headers := make([]http2server.Header, 0, 4)
	s.visitHeaders(answer, func(name, value string) { headers = append(headers, http2server.Header{Name: name, Value: value}) })
	return headers
}

// rejectHTTP2 sheds a payment before it has a goroutine. In an overload, most calls end here, and so do not
// stand in the Go scheduler's queue ahead of the payments that run. It checks no credentials.
func (s *Server) rejectHTTP2(stream *http2server.Stream, body []byte) *http2server.Rejection {
	if !s.queues.shedding.isRecent() {
		return nil
	}
	c := acquireCall()
	defer c.release()
	c.method, c.target, c.body = stream.Method, stream.Target, body
	if secure, isTLS := stream.Socket.(*tls.Conn); isTLS {
		c.sender = admission.Sender(connlimit.GetSender(secure.NetConn()))
	}
	if c.resolve(s.config.Manifest) != nil || c.hasLargeBody() || !s.tryShed(c) {
		return nil
	}
	s.metrics.record(c.routeIndex, overloadedResponse.status, 0)
	return &s.http2Overloads[int(math.Ceil(c.retryAfter.Seconds()))]
}
