package httppool

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTransportRejectsAnUpgrade(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Connection", "Upgrade")
		writer.Header().Set("Upgrade", "other")
		writer.WriteHeader(http.StatusSwitchingProtocols)
	}))
	defer server.Close()
	response, err := (&http.Client{Transport: NewTransport(new(http.Transport))}).Get(server.URL)
	if err == nil {
		_ = response.Body.Close()
	}
	if !errors.Is(err, ErrUpgrade) {
		t.Errorf("err = %v, expected ErrUpgrade", err)
	}
}

// droppingConnection discards its writes once isDropping is set.
type droppingConnection struct {
	net.Conn
	isDropping *atomic.Bool
}

func (c droppingConnection) Write(data []byte) (int, error) {
	if c.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

type channelListener struct {
	net.Listener
	connections chan net.Conn
}

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l.connections)
	return nil
}

func TestTransportReplacesASilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		protocols, listener := new(http.Protocols), channelListener{connections: make(chan net.Conn)}
		protocols.SetUnencryptedHTTP2(true)
		server := &http.Server{Handler: http.NotFoundHandler(), Protocols: protocols}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		var isLatestDropping *atomic.Bool
		httpClient := &http.Client{Timeout: 15 * time.Second, Transport: NewTransport(&http.Transport{
			Protocols: protocols,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				local, remote := net.Pipe()
				listener.connections <- remote
				isLatestDropping = new(atomic.Bool)
				return droppingConnection{local, isLatestDropping}, nil
			},
		})}
		sendRequest := func() error {
			response, err := httpClient.Get("http://server.test")
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
		firstError := sendRequest()
		isLatestDropping.Store(true)
		_ = sendRequest()
		if err := errors.Join(firstError, sendRequest()); err != nil {
			t.Errorf("err = %v, expected an answer over a new connection", err)
		}
	})
}
