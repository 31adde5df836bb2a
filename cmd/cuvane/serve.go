package main

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/internal/node/connlimit"
)

// serveHTTP serves until ctx ends, which also cancels the running requests, and waits for them.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		BaseContext: func(net.Listener) context.Context { return ctx },
		// A full listener of package connlimit then closes an idle connection, and none with a running request.
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateActive {
				connlimit.MarkAuthenticated(connection)
			}
			connlimit.SetIdle(connection, state == http.StateIdle)
		},
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(listener) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
		return server.Shutdown(context.WithoutCancel(ctx))
	}
}
