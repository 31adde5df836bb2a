package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/http2server"
)

// maxHTTP2Calls bounds the memory of calls, as the limit on connections does for HTTP/1.1.
const maxHTTP2Calls = 65536

// initializeHTTP2 makes the HTTP/1.1 server hand over each connection whose client chose HTTP/2.
func (s *Server) initializeHTTP2() {
	s.http2 = http2server.New(http2server.Config{
		Handler: s.serveHTTP2, Start: s.startPayment, Open: s.openStream, SetIdle: setIdle,
		IsAuthenticated: func(socket net.Conn) bool { return connlimit.IsAuthenticated(socket.(*tls.Conn).NetConn()) },
		MaxHeaderSize:   maxHeaderSize, MaxCalls: maxHTTP2Calls, TransferTimeout: transferTimeout, IdleTimeout: idleTimeout,
	})
	s.http.NextProto(protocolHTTP2, func(connection net.Conn) error {
		s.http2.ServeConnection(s.stopping, connection)
		return nil
	})
}

func getConnection(stream *http2server.Stream) net.Conn { return stream.Socket.(*tls.Conn).NetConn() }

func convertRequest(stream *http2server.Stream) httpRequest {
	return httpRequest{
		method: stream.Method, target: stream.Target, contentLength: stream.ContentLength, body: stream.Body,
		key:             []byte(stream.GetHeader(api.HeaderKey)),
		timestamp:       []byte(stream.GetHeader(api.HeaderTimestamp)),
		signature:       []byte(stream.GetHeader(api.HeaderSignature)),
		bodyHash:        []byte(stream.GetHeader(api.HeaderBodyHash)),
		passkeyProof:    []byte(stream.GetHeader(api.HeaderPasskey)),
		deadline:        []byte(stream.GetHeader(api.HeaderDeadline)),
		recoveryTime:    []byte(stream.GetHeader(api.HeaderRecoveryTime)),
		traceparent:     []byte(stream.GetHeader(api.HeaderTraceparent)),
		connection:      getConnection(stream),
		requiresReceipt: stream.GetHeader(api.HeaderRequireReceipt) == "true",
	}
}

func (s *Server) serveHTTP2(stream *http2server.Stream) {
	c := new(call)
	defer c.release()
	answer := largeHeaderResponse
	if !stream.IsHeaderTruncated {
		request := convertRequest(stream)
		request.watchClient = func(cancel func()) func() {
			stream.SetCloseHandler(cancel)
			return func() { stream.SetCloseHandler(nil) }
		}
		answer = s.handle(c, &request)
	}
	stream.Respond(answer.status, s.listHeaders(&answer), answer.body)
}

// startPayment takes over a call if it is a payment.
func (s *Server) startPayment(stream *http2server.Stream, body []byte) bool {
	if stream.Method != http.MethodPut {
		return false
	}
	p := s.newClientPayment(getConnection(stream), &singleCall{s, stream}, 0, time.Now())
	p.method, p.target, p.body = stream.Method, stream.Target, body
	idErr := p.resolve(s.config.Manifest)
	if p.routeIndex != paymentRoute {
		return false
	}
	if problem := s.parseHeaders(&p.call, new(convertRequest(stream))); problem != nil {
		p.respond(newProblemResponse(problem))
	} else {
		p.start(idErr)
	}
	return true
}

// singleCall is the paymentWriter of a payment that has its own HTTP/2 stream.
type singleCall struct {
	server *Server
	stream *http2server.Stream
}

func (c *singleCall) writeAnswer(_ uint64, answer response) {
	c.stream.Send(answer.status, c.server.listHeaders(&answer), answer.body)
}

func (s *Server) listHeaders(answer *response) []http2server.Header {
	headers := make([]http2server.Header, 0, 4)
	s.visitHeaders(answer, func(name, value string) { headers = append(headers, http2server.Header{Name: name, Value: value}) })
	return headers
}
