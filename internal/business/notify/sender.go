package notify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"code.dny.dev/ssrf"
	"github.com/go-json-experiment/json"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	requestTimeout = 15 * time.Second
	// maxResponseSize bounds the headers of a response, and the part of its body that is read to reuse the connection.
	maxResponseSize = 64 << 10
	maxRetryAfter   = time.Hour
)

var errEndpointGone = errors.New("the endpoint answered 410 Gone")

// newTransport returns the connections of one endpoint, so that a slow one occupies none of another's.
func newTransport(endpoint *Endpoint, maxConnections int) httppool.Transport {
	dialer := &net.Dialer{Timeout: requestTimeout}
	if !endpoint.IsPrivate { // The check follows name resolution, so no DNS answer evades it.
		dialer.Control = ssrf.New(ssrf.WithAnyPort()).Safe
	}
	return httppool.NewTransport(&http.Transport{
		DialContext: dialer.DialContext, TLSHandshakeTimeout: requestTimeout,
		MaxConnsPerHost: maxConnections, MaxIdleConnsPerHost: maxRunningDeliveries, IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxResponseSize,
	})
}

func newSignedRequest(ctx context.Context, endpoint *Endpoint, message *Message) (*http.Request, error) {
	body, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint.URL, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	id, now, signatures := message.computeID(), time.Now(), make([]string, len(endpoint.signers))
	for i, signer := range endpoint.signers {
		if signatures[i], err = signer.Sign(id, now, body); err != nil {
			return nil, err
		}
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, id)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, strings.Join(signatures, " "))
	return request, nil
}

// sendMessage makes one attempt, and follows no redirect. retryAfter is the delay that a failure asks for.
func sendMessage(ctx context.Context, transport http.RoundTripper, endpoint *Endpoint, message *Message) (retryAfter time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := newSignedRequest(ctx, endpoint, message)
	if err != nil {
		return 0, err
	}
	response, err := transport.RoundTrip(request)
	if errors.Is(err, ssrf.ErrProhibitedIP) {
		return 0, fmt.Errorf("%w: set private = true if this endpoint is your own", err)
	} else if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseSize) // Only the status counts.
	switch {
	case response.StatusCode >= http.StatusOK && response.StatusCode < http.StatusMultipleChoices:
		return 0, nil
	case response.StatusCode == http.StatusGone:
		return 0, errEndpointGone
	}
	return min(parseRetryAfter(response.Header.Get("Retry-After")), maxRetryAfter), fmt.Errorf("the endpoint answered %d", response.StatusCode)
}

func parseRetryAfter(value string) time.Duration {
	if date, err := http.ParseTime(value); err == nil {
		return time.Until(date)
	}
	seconds, _ := strconv.ParseUint(value, 10, 32)
	return time.Duration(seconds) * time.Second
}
