package chainrpc

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gagliardetto/solana-go/rpc/jsonrpc"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestCallRetriesAfterRateLimit(t *testing.T) {
	for body, status := range map[string]int{
		"rate limit": http.StatusTooManyRequests,
		`{"error":{"code":-32005,"message":"try again later"}}`: http.StatusTooManyRequests,
		`{"error":{"code":-32016,"message":"over rate limit"}}`: http.StatusOK,
	} {
		var callCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			if callCount.Add(1) == 1 {
				http.Error(response, body, status)
				return
			}
			fmt.Fprint(response, `{"jsonrpc":"2.0","id":1,"result":7}`)
		}))
		if slot, err := Call[int](t.Context(), New(server.URL), "getSlot"); slot != 7 || err != nil {
			t.Errorf("Call() = %d, %v after %s, expected 7", slot, err, body)
		}
		server.Close()
	}
}

type rateLimitedTransport struct{}

func (rateLimitedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusTooManyRequests, Body: http.NoBody}, nil
}

func TestLastingRateLimitIsAwaitedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := &jsonrpc.RPCClientOpts{HTTPClient: &httpClient{http.Client{Transport: rateLimitedTransport{}}}}
		server, start := &Client{rpc: jsonrpc.NewClientWithOpts("http://rpc.invalid", options)}, time.Now()
		for range 3 {
			if _, err := Call[int](t.Context(), server, "getSlot"); !errors.Is(err, ErrNoResult) || time.Since(start) != callTimeout {
				t.Errorf("Call() = %v after %s, expected ErrNoResult after %s", err, time.Since(start), callTimeout)
			}
		}
	})
}

func TestErrorsOmitURL(t *testing.T) {
	slowtest.SkipIfShort(t)
	server, closed := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(nil)
	defer server.Close()
	closed.Close()
	for _, url := range []string{server.URL + "/secret", closed.URL + "?key=secret", "no-scheme/secret", "://secret"} {
		if _, err := Call[int](t.Context(), New(url), "getSlot"); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("Call() = %v, expected an error without the URL", err)
		}
	}
}

func TestFetchBalanceOnBase(t *testing.T) {
	const expected = "100000000000000000000"
	walletDigits, tokenDigits := strings.Repeat("1", 40), strings.Repeat("2", 40)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		result := "0x"
		if call := strings.ToLower(string(body)); strings.Contains(call, `"eth_getbalance","params":["0x`+walletDigits) {
			result += "56bc75e2d63100000"
		} else if strings.Contains(call, fmt.Sprintf(`"0x70a08231%064s"`, walletDigits)) && strings.Contains(call, `"to":"0x833589fc`) {
			result += fmt.Sprintf("%064s", "56bc75e2d63100000")
		}
		fmt.Fprintf(response, `{"jsonrpc":"2.0","id":1,"result":%q}`, result)
	}))
	defer server.Close()
	wallet, _ := api.ParseAddress("0x" + walletDigits)
	manifest := &cluster.Manifest{Base: cluster.NewDefaultBaseSettings()}
	for asset, isHeld := range map[string]bool{api.AssetUSDC: true, api.AssetETH: true, "0x" + tokenDigits: false} {
		balance, err := New(server.URL).FetchBalance(t.Context(), manifest, wallet, chain.NewAsset(&api.Withdrawal{Asset: asset}))
		if (err == nil) != isHeld || isHeld && balance.String() != expected {
			t.Errorf("FetchBalance(%s) = %s, %v", asset, balance, err)
		}
	}
}

// changingTransport answers with earlyBody until changeTime, and then with the result 1.
type changingTransport struct {
	earlyBody  string
	changeTime time.Time
}

func (c changingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	body := `{"result":"0x1"}`
	if time.Now().Before(c.changeTime) {
		body = c.earlyBody
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func newChangingClient(earlyBody string, delay time.Duration) *Client {
	options := &jsonrpc.RPCClientOpts{HTTPClient: &httpClient{http.Client{Transport: changingTransport{earlyBody, time.Now().Add(delay)}}}}
	return &Client{rpc: jsonrpc.NewClientWithOpts("http://rpc.invalid", options)}
}

func TestCallOutlastsARateLimitOfThirtySeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, duration := range []time.Duration{18 * time.Second, 30 * time.Second} {
			if _, err := Call[string](t.Context(), newChangingClient(`{"error":{"code":429}}`, duration), "eth_call"); err != nil {
				t.Errorf("Call() = %v with a rate limit of %s, expected a result", err, duration)
			}
		}
	})
}

func TestWaitForTransactionCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for delay, expected := range map[time.Duration]error{0: nil, inclusionTimeout: nil, time.Hour: ErrCannotExecute} {
			err := newChangingClient(`{"result":"0x0"}`, delay).WaitForTransactionCount(t.Context(), api.Address{Chain: api.ChainBase}, 1)
			if !errors.Is(err, expected) {
				t.Errorf("got error %v for a block after %s, expected %v", err, delay, expected)
			}
		}
	})
}

func TestConfirmationIsAwaitedWhileTheBlockhashMayBeValid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		err := newChangingClient(`{"result":{"value":[null]}}`, time.Hour).WaitForConfirmation(t.Context(), "id", start.Add(-time.Minute))
		if elapsed := time.Since(start); err != nil || elapsed != inclusionTimeout {
			t.Errorf("got error %v after %s, expected nil after %s", err, elapsed, inclusionTimeout)
		}
	})
}

func TestMissingTokenAccountHasNoBalance(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), `"getAccountInfo"`) {
			fmt.Fprint(response, `{"jsonrpc":"2.0","id":1,"result":{"context":{"slot":1},"value":null}}`)
		} else {
			fmt.Fprint(response, `{"jsonrpc":"2.0","id":1,"error":{"code":-32602,"message":"Invalid param: could not find account"}}`)
		}
	}))
	defer server.Close()
	wallet := api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}}
	if balance, err := New(server.URL).FetchBalance(t.Context(), &cluster.Manifest{}, wallet, nil); err != nil || !balance.Int().IsZero() {
		t.Errorf("FetchBalance() = %s, %v, expected 0", balance, err)
	}
}
