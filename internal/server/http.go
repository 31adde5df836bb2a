package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"

	"github.com/cuvane/cuvane/api"
)

type httpServer = http.Server

func (s *Server) initializeHTTP() {
	s.http.Handler = http.HandlerFunc(s.serveHTTP)
	s.http.ReadTimeout, s.http.IdleTimeout = transferTimeout, idleTimeout
	s.http.WriteTimeout = transferTimeout + api.MaxWait
	s.http.MaxHeaderBytes = maxHeaderSize
	s.http.ErrorLog = slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug)
}

// Serve accepts TLS connections until Shutdown, and then returns nil.
func (s *Server) Serve(listener net.Listener, tlsConfig *tls.Config) error {
	if err := s.http.Serve(tls.NewListener(listener, tlsConfig)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown ends long polls, stops accepting connections, and waits for running calls until ctx ends.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stop()
	return s.http.Shutdown(ctx)
}

func (s *Server) serveHTTP(writer http.ResponseWriter, request *http.Request) {
	c := acquireCall()
	defer c.release()
	answer := s.handle(c, &httpRequest{
		method: request.Method, target: request.RequestURI,
		key:           []byte(request.Header.Get(api.HeaderKey)),
		timestamp:     []byte(request.Header.Get(api.HeaderTimestamp)),
		signature:     []byte(request.Header.Get(api.HeaderSignature)),
		contentLength: int(request.ContentLength), body: request.Body,
	})
	answer.visitHeaders(writer.Header().Set)
	if leaderURL := s.findLeaderURL(&answer); leaderURL != "" {
		writer.Header().Set(api.HeaderLeader, leaderURL)
	}
	writer.WriteHeader(answer.status)
	_, _ = writer.Write(answer.body)
}
