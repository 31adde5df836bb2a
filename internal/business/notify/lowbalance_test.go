package notify

import (
	"context"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestEachShortfallHasOneMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	address := api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}
	var chain atomic.Pointer[mockchain.Chain] // It is nil while the RPC server fails.
	setBalance := func(amount api.Amount) {
		funded := mockchain.New()
		must(funded.Fund(address, amount))
		chain.Store(funded)
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if current := chain.Load(); current != nil {
			mockchain.NewHandler(current).ServeHTTP(response, request)
		}
	}))
	defer server.Close()
	var isAccepting atomic.Bool
	r := startReceiver(t, func(message *Message) int {
		if expected := (WalletBalance{api.ChainBase, address, 4 * api.Dollar, 5 * api.Dollar}); message.Data.Wallet != "open" || *message.Data.Balance != expected {
			t.Errorf("the message is %+v with %+v, expected %+v", message, message.Data.Balance, expected)
		}
		if !isAccepting.Load() {
			return http.StatusInternalServerError
		}
		return http.StatusOK
	})
	settings := writeConfig(t, "balance_interval_seconds = 1\n"+formatEndpoint("acme", r.URL)+`low_balance = "5"`)
	var pollCount atomic.Int64
	runService := func(expectedCount int64) {
		t.Helper()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		lastPoll := pollCount.Load() + 2
		must(0, (&Service{
			Config: settings, Source: fakeSource{}, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			Balances: balance.NewReader(&cluster.Manifest{Base: cluster.NewDefaultBaseSettings()}, map[api.Chain]string{api.ChainBase: server.URL + "/base"}),
			ListWallets: func(context.Context, string, string) iter.Seq2[api.Wallet, error] {
				if pollCount.Add(1) == lastPoll {
					cancel()
				}
				return func(yield func(api.Wallet, error) bool) {
					_ = yield(api.Wallet{ID: "open", Address: address}, nil) && yield(api.Wallet{ID: "closed", Address: address, Closed: true}, nil)
				}
			},
		}).Run(ctx))
		if r.acceptedCount.Load() != expectedCount || r.distinctCount.Load() != expectedCount {
			t.Fatalf("the receiver accepted %d messages with %d IDs, expected %d", r.acceptedCount.Load(), r.distinctCount.Load(), expectedCount)
		}
	}
	runService(0)
	if count := r.attemptCount.Load(); count != 0 {
		t.Fatalf("an unknown balance caused %d attempts", count)
	}
	setBalance(4 * api.Dollar)
	runService(0)
	isAccepting.Store(true)
	chain.Store(nil) // That neither loses the message nor ends the shortfall.
	runService(1)
	setBalance(4 * api.Dollar)
	runService(1)
	setBalance(5 * api.Dollar)
	runService(1)
	setBalance(4 * api.Dollar)
	runService(2)
}

func TestLowBalanceSettingsAreChecked(t *testing.T) {
	for settings, expected := range map[string]string{
		`low_balance = "$5"`:                                 "expected dollars above zero",
		`low_balance = "0"`:                                  "expected dollars above zero",
		`low_balance_prefix = "team-"`:                       "needs a threshold",
		`events = ["balance.low"]`:                           "needs a threshold",
		"low_balance = \"5\"\nevents = [\"payment.failed\"]": "events lacks",
	} {
		if _, err := parseConfig([]byte(formatEndpoint("acme", "https://example.com") + settings)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: the error is %v, expected %q", settings, err, expected)
		}
	}
}
