package httppool

import (
	"errors"
	"net/http"
	"time"
)

// An HTTP/2 connection that has received nothing for pingInterval is closed unless it answers a ping within pingTimeout.
const (
	pingInterval = 5 * time.Second
	pingTimeout  = 5 * time.Second
)

// ErrUpgrade reports status 101. For that, net/http returns the connection as the body, which no context can end.
var ErrUpgrade = errors.New("the server answered with HTTP status 101, although the request asked for no upgrade")

// Transport is the [http.RoundTripper] for servers outside the cluster.
type Transport struct{ *http.Transport }

// NewTransport makes base replace silent HTTP/2 connections, on which the timeout of a call resets only its stream.
func NewTransport(base *http.Transport) Transport {
	base.ForceAttemptHTTP2, base.HTTP2 = true, &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout}
	return Transport{base}
}

// RoundTrip returns ErrUpgrade for status 101.
func (t Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	return RejectUpgrade(t.Transport.RoundTrip(request))
}

// RejectUpgrade passes on the result of a request, unless that has status 101.
func RejectUpgrade(response *http.Response, err error) (*http.Response, error) {
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		return nil, errors.Join(ErrUpgrade, response.Body.Close())
	}
	return response, err
}
