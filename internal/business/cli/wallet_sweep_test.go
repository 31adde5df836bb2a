package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

// A delivery takes 20 minutes on Base, so a sweep must start all of them before the first ends.
func TestSweepWaitsForAllDeliveriesTogether(t *testing.T) {
	const fundedCount = 40 // It exceeds walletConcurrency.
	binary, directory := devclustertest.BuildBinary(t), t.TempDir()
	cluster := must(devcluster.Start(t.Context(), devcluster.Options{Directory: directory, Binary: binary, ShardCount: 1}))
	defer cluster.Close()
	runCommand, ids := newCommandRunner(t, binary), make([]string, fundedCount)
	for i := range ids {
		ids[i] = fmt.Sprint("funded-", i)
	}
	runCommand(0, "key generate admin agent")
	runCommand(0, "profile set dev --key admin --business acme --dev", filepath.Join(directory, "dev.json"))
	runCommand(0, "business create acme --admin admin")
	runCommand(0, "wallet create empty --agent agent --per-payment-limit 5 --daily-cap 10 --payee "+solanaPayee, ids...)
	for _, id := range ids {
		runCommand(0, "wallet fund", id, "1")
	}

	var mutex sync.Mutex
	delivered, allDelivered := make(map[string]bool), make(chan struct{})
	verifier := httputil.NewSingleHostReverseProxy(must(url.Parse(cluster.Description().VerifierURL)))
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body := must(io.ReadAll(request.Body))
		request.Body = io.NopCloser(bytes.NewReader(body))
		if strings.HasSuffix(request.URL.Path, "/deliveries") {
			var delivery api.DeliveryRequest
			must(0, json.Unmarshal(body, &delivery))
			mutex.Lock()
			if id := delivery.Wallet.ID; !delivered[id] {
				if delivered[id] = true; len(delivered) == fundedCount {
					close(allDelivered)
				}
			}
			mutex.Unlock()
			select {
			case <-allDelivered:
			default: // The first deliveries are sent, so that their blockhashes do not expire, but never reported.
				verifier.ServeHTTP(httptest.NewRecorder(), request)
				http.Error(response, "not all deliveries have started", http.StatusServiceUnavailable)
				return
			}
		}
		verifier.ServeHTTP(response, request)
	}))
	defer proxy.Close()
	output := runCommand(0, "wallet sweep exit --prefix * --yes --timeout 1m --to", solanaPayee, "--rpc-url", proxy.URL+"/solana", "--relay-url", proxy.URL+devcluster.RelayPath)
	if count := strings.Count(output, "sent 1 USDC"); count != fundedCount {
		t.Errorf("the sweep sent %d withdrawals, expected %d: %s", count, fundedCount, output)
	}
}
