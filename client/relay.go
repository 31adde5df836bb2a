package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/lib/httppool"
)

const (
	// relayAttemptTimeout exceeds the 10 s for which a relay holds a request.
	relayAttemptTimeout     = 20 * time.Second
	minRelayRetryDelay      = 100 * time.Millisecond
	maxRelayRetryDelay      = time.Second
	maxRelayResponseSize    = 64 << 10
	maxIdleRelayConnections = 4096
)

// Relay is a client of `cuvane relay`, which sends signed payments to their chains and pays their fees.
// It is safe for concurrent use, and serves any number of wallets.
type Relay struct {
	// CreatePayeeAccount lets a Solana payment create the payee's USDC account if that is missing. The wallet pays the
	// rent, which counts toward its max_fee_lamports.
	CreatePayeeAccount bool
	// ReportProgress, unless it is nil, gets each open state of a signed payment.
	ReportProgress func(*api.Payment, api.Settlement)

	url  *url.URL
	http http.Client
	// proofs maps a wallet's address to its api.AddressProof.
	proofs         sync.Map
	abandonedHolds abandonedHolds
}

// NewRelay returns a client of the relay at relayURL. It sends no request.
func NewRelay(relayURL string) (*Relay, error) {
	parsed, err := url.Parse(relayURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the relay URL must start with http:// or https:// and name a host")
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: maxIdleRelayConnections, IdleConnTimeout: time.Minute}
	return &Relay{
		url: parsed, http: http.Client{Transport: httppool.NewTransport(transport)},
		abandonedHolds: abandonedHolds{stopByKey: make(map[holdKey]*context.CancelFunc)},
	}, nil
}

// RelayError reports that a relay cannot deliver a payment now, so this call had nothing signed. Remove the cause,
// and repeat the call with the same request ID.
type RelayError struct {
	// Code is api.ProblemUnavailable if the relay did not answer.
	Code   api.ProblemCode
	Detail string
}

func (e *RelayError) Error() string { return fmt.Sprintf("relay: %s: %s", e.Code, e.Detail) }

func isFailedPreflight(err error) bool {
	failure, ok := errors.AsType[*RelayError](err)
	return ok && failure.Code != api.ProblemUnavailable && failure.Code != api.ProblemOverloaded
}

// callRelay retries until the client's timeout. wallet must point into body, and gets the wallet's proof.
func (w *Wallet) callRelay(ctx context.Context, relay *Relay, path string, wallet *api.RelayWallet, body, result any) error {
	proof, isCached := relay.proofs.Load(w.address)
	if !isCached {
		details, err := w.client.GetWallet(ctx, w.business, w.id)
		if err != nil {
			return err
		}
		proof = details.Proof
		relay.proofs.Store(w.address, proof)
	}
	*wallet = api.RelayWallet{Business: w.business, ID: w.id, Address: w.address, Proof: proof.(api.AddressProof)}
	encoded, err := api.Encode(body)
	if err != nil {
		return err
	}
	failure := relay.postWithRetries(ctx, path, encoded, result, w.client.timeout)
	if failure == nil {
		return nil
	}
	if isCached && failure.Code == api.ProblemForbidden { // The operators may have replaced the keys that signed the proof.
		relay.proofs.Delete(w.address)
		return w.callRelay(ctx, relay, path, wallet, body, result)
	}
	return failure
}

func (r *Relay) postWithRetries(ctx context.Context, path string, body []byte, result any, timeout time.Duration) *RelayError {
	deadline := time.Now().Add(timeout)
	var lastAnswer *RelayError
	for delay := minRelayRetryDelay; ; delay = min(2*delay, maxRelayRetryDelay) {
		err := r.postOnce(ctx, path, body, result)
		if err == nil {
			return nil
		}
		failure, isAnswer := errors.AsType[*RelayError](err)
		switch {
		case isAnswer:
			lastAnswer = failure
		case ctx.Err() != nil && lastAnswer != nil: // An interrupted attempt says nothing about the relay.
			return lastAnswer
		default:
			failure = &RelayError{api.ProblemUnavailable, err.Error()}
		}
		isTransient := failure.Code == api.ProblemUnavailable || failure.Code == api.ProblemOverloaded
		if !isTransient || time.Now().After(deadline) || ctxtime.Sleep(ctx, delay/2+rand.N(delay)) != nil {
			return failure
		}
	}
}

func (r *Relay) postOnce(ctx context.Context, path string, body []byte, result any) error {
	ctx, cancel := context.WithTimeout(ctx, relayAttemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, r.url.JoinPath(path).String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := r.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer := io.LimitReader(response.Body, maxRelayResponseSize)
	if response.StatusCode == http.StatusOK {
		return json.UnmarshalRead(answer, result)
	}
	var problem api.Problem
	if json.UnmarshalRead(answer, &problem) == nil && problem.Code != "" {
		return &RelayError{problem.Code, problem.Detail}
	}
	if response.StatusCode == http.StatusNotFound {
		return &RelayError{api.ProblemNotFound, "no relay is at " + r.url.Redacted()}
	}
	return fmt.Errorf("HTTP status %d", response.StatusCode)
}
