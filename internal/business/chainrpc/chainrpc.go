// Package chainrpc calls a user's JSON-RPC server for Solana or Base. Its errors never quote the
// server's URL, in which providers put an API key.
package chainrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/gagliardetto/solana-go/rpc/jsonrpc"

	"github.com/cuvane/cuvane/internal/lib/ctxtime"
	"github.com/cuvane/cuvane/internal/lib/httppool"
)

// MaxConcurrentCalls is the number of calls for which a Client keeps connections open.
const MaxConcurrentCalls = 32

const (
	callTimeout    = 30 * time.Second
	maxConnections = 4 * MaxConcurrentCalls
	// maxTransientRetries is how often a call is repeated after an error that isTransient accepts.
	maxTransientRetries = 3
	// These are the codes of Solana's errors BlockNotAvailable and NodeUnhealthy.
	blockNotAvailableCode = -32004
	nodeUnhealthyCode     = -32005
	firstRetryDelay       = 250 * time.Millisecond
)

// ErrNoResult means that the server answered with a JSON-RPC error, a lasting rate limit, or null for a required result.
var ErrNoResult = errors.New("the RPC server gave no result")

// ErrServerFault matches an ErrNoResult that does not depend on the call's parameters: a rate limit, a server that is behind,
// or one that fails a Solana transaction without a verdict on it.
var ErrServerFault = fmt.Errorf("%w", ErrNoResult)

// transactionVerdictCodes are Solana's errors for a failed simulation, an invalid signature, a failed precompile, a wrong
// number of signatures, an unsupported version and undecodable bytes.
var transactionVerdictCodes = []int{-32002, -32003, -32006, -32013, -32015, -32602}

var errRateLimited = fmt.Errorf("%w: HTTP status %d", ErrServerFault, http.StatusTooManyRequests)

var (
	urlPattern       = regexp.MustCompile(`https?://\S+`)
	rateLimitPattern = regexp.MustCompile(`(?i)rate limit|too many requests`)
)

// Client is safe for concurrent use.
type Client struct {
	rpc     jsonrpc.RPCClient
	timeout time.Duration
	// retryMutex is held by a call that retries after a rate limit. New calls wait for it, so they cannot starve it.
	retryMutex sync.Mutex
	serverURL  string
	// exhaustedMethods holds the methods whose rate limit outlasted the retries. They get no retries until the
	// limit ends, so that a spent quota does not cost the timeout for each payment.
	exhaustedMethods sync.Map
}

// httpClient reports status 429 as an error, because the JSON-RPC library hides the status of a response that it can decode.
type httpClient struct{ http.Client }

func (c *httpClient) Do(request *http.Request) (*http.Response, error) {
	response, err := c.Client.Do(request)
	if err == nil && response.StatusCode == http.StatusTooManyRequests {
		return nil, errors.Join(errRateLimited, response.Body.Close())
	}
	return response, err
}

// New returns a client of the server at serverURL.
func New(serverURL string) *Client { return NewWithTimeout(serverURL, 0) }

// NewWithTimeout is New with a limit on each attempt of a call, and on its retries after a rate limit. Zero means 30 seconds.
func NewWithTimeout(serverURL string, timeout time.Duration) *Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = MaxConcurrentCalls, maxConnections
	return &Client{serverURL: serverURL, timeout: timeout, rpc: jsonrpc.NewClientWithOpts(serverURL, &jsonrpc.RPCClientOpts{HTTPClient: &httpClient{http.Client{Transport: httppool.NewTransport(transport)}}})}
}

func (c *Client) getTimeout() time.Duration { return cmp.Or(c.timeout, callTimeout) }

// Call returns the result of method, which must not be null.
func Call[T any](ctx context.Context, c *Client, method string, parameters ...any) (T, error) {
	result, err := CallOptional[T](ctx, c, method, parameters...)
	if err == nil && result == nil {
		err = fmt.Errorf("%s: %w", method, ErrNoResult)
	}
	if err != nil {
		return *new(T), err
	}
	return *result, nil
}

// CallOptional returns nil for a null result. It retries after a rate limit for up to the timeout, and briefly after
// a transient error. Every method that this module calls is idempotent.
func CallOptional[T any](ctx context.Context, c *Client, method string, parameters ...any) (*T, error) {
	var result *T
	send := func(ctx context.Context) error {
		return c.rpc.CallForInto(ctx, &result, method, append([]any{}, parameters...))
	}
	err := c.sendOnce(ctx, send)
	for count := 0; count < maxTransientRetries && isTransient(err) && ctxtime.Sleep(ctx, firstRetryDelay<<count) == nil; count++ {
		err = c.sendOnce(ctx, send)
	}
	if isRateLimited(err) {
		err = c.sendWithBackoff(ctx, method, send)
	} else {
		c.exhaustedMethods.Delete(method)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", method, convertError(method, err))
	}
	return result, nil
}

// sendOnce starts its timeout after the wait for other calls' retries.
func (c *Client) sendOnce(ctx context.Context, send func(context.Context) error) error {
	c.retryMutex.Lock()
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout())
	c.retryMutex.Unlock()
	defer cancel()
	return send(ctx)
}

func (c *Client) sendWithBackoff(ctx context.Context, method string, send func(context.Context) error) error {
	c.retryMutex.Lock()
	defer c.retryMutex.Unlock()
	deadline := time.Now().Add(c.getTimeout())
	for delay := firstRetryDelay; ; delay *= 2 {
		attemptContext, cancel := context.WithTimeout(ctx, c.getTimeout())
		err := send(attemptContext)
		cancel()
		if _, isExhausted := c.exhaustedMethods.Load(method); isExhausted || !isRateLimited(err) {
			return err
		}
		if !time.Now().Before(deadline) {
			c.exhaustedMethods.Store(method, true)
			return err
		}
		if ctxtime.Sleep(ctx, min(delay, time.Until(deadline))) != nil {
			return err
		}
	}
}

// isRateLimited also reads a JSON-RPC error's message, because proxies pass the error on with status 200, and the
// providers' codes -32005 and -32016 have other meanings on Solana.
func isRateLimited(err error) bool {
	rpcError, isRPC := errors.AsType[*jsonrpc.RPCError](err)
	return errors.Is(err, errRateLimited) || isRPC && (rpcError.Code == http.StatusTooManyRequests || rateLimitPattern.MatchString(rpcError.Message))
}

// isTransient accepts a failed connection, a gateway's error, and a block that the server has just finalized.
func isTransient(err error) bool {
	if rpcError, isRPC := errors.AsType[*jsonrpc.RPCError](err); isRPC {
		return rpcError.Code == blockNotAvailableCode
	}
	if httpError, isHTTP := errors.AsType[*jsonrpc.HTTPError](err); isHTTP {
		return httpError.Code >= http.StatusInternalServerError
	}
	failure, isFailure := errors.AsType[*url.Error](err)
	return isFailure && !failure.Timeout() && !isRateLimited(err)
}

func convertError(method string, err error) error {
	if errors.Is(err, errRateLimited) {
		return errRateLimited
	}
	if answer, ok := errors.AsType[*jsonrpc.RPCError](err); ok {
		kind := ErrNoResult
		if answer.Code == nodeUnhealthyCode || isRateLimited(err) || method == "sendTransaction" && !slices.Contains(transactionVerdictCodes, answer.Code) {
			kind = ErrServerFault
		}
		return fmt.Errorf("%w: error %d: %.200s", kind, answer.Code, answer.Message)
	}
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return failure.Err
	}
	return errors.New(urlPattern.ReplaceAllString(err.Error(), "the RPC URL"))
}
