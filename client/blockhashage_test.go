package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// startMeasuredServer answers as a Solana server and as a relay. A slotDuration of zero is unknown to both.
func startMeasuredServer(t *testing.T, slotDuration time.Duration) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Method string `json:"method"`
		}
		must(0, json.UnmarshalRead(request.Body, &call))
		results := map[string]any{
			"getGenesisHash": mainnetGenesisHash, "getAccountInfo": map[string]any{},
			"getLatestBlockhash": map[string]any{"value": map[string]any{"blockhash": payee}},
		}
		if slotDuration != 0 {
			results["getRecentPerformanceSamples"] = []map[string]int{{"numSlots": int(time.Minute / slotDuration), "samplePeriodSecs": 60}}
		}
		must(0, json.MarshalWrite(writer, map[string]any{"result": results[call.Method], "slot_duration_ms": slotDuration.Milliseconds()}))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestSolanaBytesAreSignedWithinAThirdOfTheirBlockhashsLifetime(t *testing.T) {
	f := newFixture(t)
	var lifetime atomic.Int64
	f.intercept(func(_ int, request *http.Request, forward func() reply) reply {
		if request.Method == http.MethodPut {
			lifetime.CompareAndSwap(0, int64(time.Until(parseTime(request.URL.Query().Get(api.ValidUntilParameter)))))
		}
		return forward()
	})
	newRelayBuilder := func(slotDuration time.Duration) client.TransactionBuilder {
		return f.wallet.NewRelayBuilder(must(client.NewRelay(startMeasuredServer(t, slotDuration))))
	}
	for index, c := range []struct {
		builder  client.TransactionBuilder
		expected time.Duration
	}{
		{transfer, 10 * time.Second},
		{client.SolanaTransfer{RPCURL: startMeasuredServer(t, 0)}, 10 * time.Second},
		{client.SolanaTransfer{RPCURL: startMeasuredServer(t, 400*time.Millisecond)}, 10 * time.Second},
		{client.SolanaTransfer{RPCURL: startMeasuredServer(t, 100*time.Millisecond)}, 5 * time.Second},
		{newRelayBuilder(0), 8 * time.Second},
		{newRelayBuilder(100 * time.Millisecond), 5 * time.Second},
		{client.SolanaTransfer{GetBlockhash: func(ctx context.Context) ([32]byte, error) {
			client.LimitBlockhashAge(ctx, 120*time.Millisecond)
			time.Sleep(200 * time.Millisecond) // The blockhash ages from its request on.
			return staleBlockhash, nil
		}}, 5800 * time.Millisecond},
	} {
		lifetime.Store(0)
		must(f.wallet.Pay(t.Context(), strconv.Itoa(index), newIntent(1), c.builder))
		if actual := time.Duration(lifetime.Load()); actual > c.expected || actual < c.expected/3 {
			t.Errorf("the bytes of builder %d may be signed for %s, expected %s", index, actual, c.expected)
		}
	}
}
