package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/connlimit"
)

// This file serves HTTP/1.1. journal/http.md compares its library with net/http.

// The names of the protocols in the TLS handshake.
const protocolHTTP1, protocolHTTP2 = "http/1.1", "h2"

type httpServer = fasthttp.Server

func (s *Server) initializeHTTP() {
	s.http = fasthttp.Server{
		Handler:      s.serveHTTP,
		ErrorHandler: s.serveMalformedRequest,
		ConnState:    handleConnectionState,
		Logger:       slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),

		ReadBufferSize: maxHeaderSize,
		ReadTimeout:    transferTimeout,
		WriteTimeout:   transferTimeout,
		IdleTimeout:    idleTimeout,
		// The library buffers at most 8 KiB of a streamed body, and readBody limits the rest.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,

		CloseOnShutdown:       true,
		NoDefaultServerHeader: true,
		SecureErrorLogMessage: true,
	}
}

func handleConnectionState(socket net.Conn, state fasthttp.ConnState) {
	if setIdle(socket, state == fasthttp.StateIdle); state == fasthttp.StateActive {
		renewWriteDeadline(socket)
	}
}

// renewWriteDeadline must precede "100 Continue" and the answer to a malformed request. The library renews
// the deadline only after a handler.
func renewWriteDeadline(socket net.Conn) {
	_ = socket.SetWriteDeadline(time.Now().Add(transferTimeout))
}

func setIdle(socket net.Conn, isIdle bool) {
	if secure, isTLS := socket.(*tls.Conn); isTLS {
		connlimit.SetIdle(secure.NetConn(), isIdle)
	}
}

// Serve accepts HTTP/1.1 and HTTP/2 over TLS until Shutdown, and then returns nil. The listener should come from
// connlimit.Listen, because Serve sets no limit on connections and ends at the first error of Accept.
func (s *Server) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	// The library's own shutdown misses a listener that it is given afterwards.
	defer context.AfterFunc(s.stopping, func() { _ = listener.Close() })()
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{protocolHTTP2, protocolHTTP1}
	connlimit.LimitHandshakes(tlsConfig)
	return s.http.Serve(tls.NewListener(listener, tlsConfig))
}

// Shutdown ends long polls, stops accepting connections, and waits for running calls, including forwarded
// ones, until ctx ends. It then still waits for the calls that hold a snapshot, so that the store can be closed.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop()
	defer func() { <-s.snapshots.close() }()
	if err := s.http.ShutdownWithContext(ctx); err != nil && !errors.Is(err, net.ErrClosed) {
		return err
	}
	s.http2.Close()
	select {
	case <-s.peerCalls.close():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Server) serveHTTP(exchange *fasthttp.RequestCtx) {
	c := new(call)
	header := &exchange.Request.Header
	request := httpRequest{
		method: string(header.Method()), target: string(header.RequestURI()),
		key: header.Peek(api.HeaderKey), timestamp: header.Peek(api.HeaderTimestamp), signature: header.Peek(api.HeaderSignature),
		bodyHash: header.Peek(api.HeaderBodyHash), passkeyProof: header.Peek(api.HeaderPasskey), connection: exchange.Conn().(*tls.Conn).NetConn(),
		requiresReceipt: string(header.Peek(api.HeaderRequireReceipt)) == "true", deadline: header.Peek(api.HeaderDeadline),
		recoveryTime: header.Peek(api.HeaderRecoveryTime), traceparent: header.Peek(api.HeaderTraceparent),
	}
	request.watchClient = func(cancel func()) func() { return watchSocket(request.connection, cancel) }
	if request.body = exchange.RequestBodyStream(); request.body != nil {
		request.contentLength = header.ContentLength()
	}
	answer := s.handle(c, &request)
	if request.contentLength != len(c.body) {
		// Closing a connection with unread input resets it, and the client would lose the answer.
		_, _ = io.CopyN(io.Discard, request.body, 2*api.MaxBodySize)
	}
	s.writeHeader(&exchange.Response, &answer)
	if len(answer.body) > api.MaxPaymentBodySize { // A copy would stay in the connection's buffer.
		exchange.Response.SetBodyStream(largeResponse{bytes.NewReader(answer.body), c}, len(answer.body))
		return
	}
	exchange.Response.SetBody(answer.body)
	c.release()
}

// largeResponse keeps its call's memory charged until the library has written it, or has failed to.
type largeResponse struct {
	*bytes.Reader
	call *call
}

func (r largeResponse) Close() error {
	r.call.release()
	return nil
}

func (s *Server) serveMalformedRequest(exchange *fasthttp.RequestCtx, err error) {
	renewWriteDeadline(exchange.Conn())
	answer := newProblemResponse(api.NewProblem(api.ProblemIncompleteRequest,
		"the request is cut off, is not well-formed HTTP/1.1, or took more than %v to arrive", transferTimeout))
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		answer = largeHeaderResponse
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		// A client may be sending its first request on this idle connection just now, and takes this as the answer.
		answer = newProblemResponse(api.NewProblem(api.ProblemUnavailable, "the connection carried no request within %v: retry", transferTimeout))
	}
	s.writeHeader(&exchange.Response, &answer)
	exchange.Response.SetBody(answer.body)
}

func (s *Server) writeHeader(destination *fasthttp.Response, answer *response) {
	destination.SetStatusCode(answer.status)
	s.visitHeaders(answer, destination.Header.Set)
}
