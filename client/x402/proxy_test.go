package x402

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// proxiedHost is the loopback interface under a name for which net/http uses a proxy.
const proxiedHost = "localhost."

// startTunnelProxy connects every tunnel to its port on the loopback interface, and records its target.
func startTunnelProxy(t *testing.T, targets *sync.Map) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		targets.Store(request.Host, true)
		upstream := must(net.Dial("tcp", strings.Replace(request.Host, proxiedHost, "127.0.0.1", 1)))
		defer upstream.Close()
		downstream, _, _ := http.NewResponseController(writer).Hijack()
		defer downstream.Close()
		_, _ = io.WriteString(downstream, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(upstream, downstream) }()
		_, _ = io.Copy(downstream, upstream)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// net/http reads the environment once, so the test runs in a process of its own.
func TestEveryServerIsReachedThroughTheProxy(t *testing.T) {
	slowtest.SkipIfShort(t)
	const childVariable = "CUVANE_TEST_PROXY"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return
	}
	var targets sync.Map
	urls, contexts := map[string]string{}, map[string]context.Context{}
	for _, name := range []string{"RPC server", "relay", "seller", "excluded seller"} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		server := httptest.NewUnstartedServer(nil)
		server.Config.ConnState = func(net.Conn, http.ConnState) { cancel() } // A connection ends the call and its retries.
		server.StartTLS()
		defer server.Close()
		urls[name], contexts[name] = strings.Replace(server.URL, "127.0.0.1", proxiedHost, 1), ctx
	}
	devclustertest.BuildBinary(t) // The build must not use the proxy.
	t.Setenv("HTTPS_PROXY", startTunnelProxy(t, &targets))
	t.Setenv("NO_PROXY", strings.TrimPrefix(urls["excluded seller"], "https://"))

	m := newMarket(t, api.ChainSolana)
	urls["node"] = strings.Replace(m.config.URLs[0], "127.0.0.1", proxiedHost, 1)
	m.config.URLs = []string{urls["node"]}
	must(client.Connect(t.Context(), m.config)).Close()
	wallet := m.buyer.Wallet
	for name, builder := range map[string]client.TransactionBuilder{
		"RPC server": client.SolanaTransfer{RPCURL: urls["RPC server"]}, "relay": wallet.NewRelayBuilder(must(client.NewRelay(urls["relay"]))),
	} {
		_, _ = builder.BuildTransaction(contexts[name], wallet.PayerAddress(), "order", api.Intent{Asset: api.AssetUSDC, Payee: wallet.PayerAddress(), Amount: 1})
	}
	for _, name := range []string{"seller", "excluded seller"} {
		_, _, _ = m.buyer.Fetch(must(http.NewRequestWithContext(contexts[name], http.MethodGet, urls[name], nil)), Purchase{ID: "order"}) //nolint:bodyclose // It fails.
	}
	for name, url := range urls {
		if _, isProxied := targets.Load(strings.TrimPrefix(url, "https://")); isProxied != (name != "excluded seller") {
			t.Errorf("the %s has isProxied = %t", name, isProxied)
		}
	}
}
