package client_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

var payee = must(api.ParseAddress("9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin"))

// transfer builds different bytes each time, as a new blockhash does.
var transfer = client.SolanaTransfer{GetBlockhash: func(context.Context) (blockhash [32]byte, err error) {
	_, err = rand.Read(blockhash[:])
	return blockhash, err
}}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newIntent(dollars api.Amount) api.Intent {
	return api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: dollars * api.Dollar}
}

// interceptor answers a request that reached a node's proxy. forward asks the real node.
type interceptor func(node int, request *http.Request, forward func() reply) reply

type reply struct {
	status int
	header http.Header
	body   string
}

func newProblemReply(code api.ProblemCode) reply {
	problem := api.NewProblem(code, "injected")
	return reply{problem.Status, http.Header{"Retry-After": {"1"}}, string(must(api.Encode(problem)))}
}

// fixture is a cluster with the wallet acme/travel, and a proxy in front of each node.
type fixture struct {
	nodes                  *servertest.Cluster
	config                 client.Config
	agentKey               client.PrivateKey
	admin, approver, agent *client.Client
	wallet                 *client.Wallet
	interceptor            atomic.Pointer[interceptor]
	// paddingCount is the number of blocks of whitespace, 100 ms apart, that precede each response's JSON.
	paddingCount atomic.Int32
	// paddingNodeCount is the number of nodes, from the first, that send such blocks without end.
	paddingNodeCount atomic.Int32
}

// newFixture turns hedging off, so that the order of attempts does not depend on timing.
func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{nodes: servertest.Start(t), agentKey: client.GenerateKey()}
	var requestCount atomic.Int32
	f.intercept(func(_ int, _ *http.Request, forward func() reply) reply {
		requestCount.Add(1)
		return forward()
	})
	f.config = client.Config{ClusterID: f.nodes.ID, RootCAs: x509.NewCertPool(), Key: client.GenerateKey(), HedgeDelay: time.Hour}
	f.startProxies(t)
	f.admin = must(client.Connect(t.Context(), f.config))
	// Connect returns before its last reads of the nodes' chains, which must not reach a test's interceptor.
	for start := time.Now(); int(requestCount.Load()) <= len(f.nodes.Nodes) && time.Since(start) < 5*time.Second; {
		time.Sleep(time.Millisecond)
	}
	f.approver, f.agent = f.admin.WithKey(client.GenerateKey()), f.admin.WithKey(f.agentKey)
	must(f.admin.WithKey(client.PrivateKey(f.nodes.PlatformKey)).PutBusiness(t.Context(), "acme", api.BusinessPolicy{
		Version: 1, Admins: []api.Key{f.admin.PublicKey()}, Approvers: []api.Key{f.approver.PublicKey()},
	}))
	must(f.admin.WithUnconfirmedAddresses().CreateWallets(t.Context(), "acme", []api.NewWallet{{ID: "travel", Chain: api.ChainSolana, Policy: f.newPolicy(1)}}))
	f.wallet = must(f.agent.OpenWallet(t.Context(), "acme", "travel"))
	return f
}

func (f *fixture) newPolicy(version uint64) api.WalletPolicy {
	return api.WalletPolicy{
		Version: version, Agents: []api.Key{f.agent.PublicKey()}, Payees: []api.Address{payee},
		PerPaymentLimit: 500 * api.Dollar, DailyCap: 1000 * api.Dollar, Approvals: []api.ApprovalTier{{Above: 100 * api.Dollar, Required: 1}},
	}
}

func (f *fixture) intercept(intercept interceptor) { f.interceptor.Store(&intercept) }

// startProxies gives the client only the first proxy's URL, and rewrites the nodes' URLs in replies.
func (f *fixture) startProxies(t *testing.T) {
	upstream := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: f.nodes.RootCAs}}
	var replacements []string
	for i, node := range f.nodes.Nodes {
		proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == api.PaymentStreamPath { // Each payment must reach the interceptor.
				http.NotFound(writer, request)
				return
			}
			body, _ := io.ReadAll(request.Body)
			rewrite := strings.NewReplacer(replacements...).Replace
			answer := (*f.interceptor.Load())(i, request, func() reply {
				copied := must(http.NewRequestWithContext(request.Context(), request.Method, node.URL+request.RequestURI, strings.NewReader(string(body))))
				copied.Header = request.Header
				return roundTrip(upstream, copied)
			})
			writer.Header().Set(api.HeaderLeader, rewrite(answer.header.Get(api.HeaderLeader)))
			writer.Header().Set("Retry-After", answer.header.Get("Retry-After"))
			writer.Header().Set(api.HeaderReceipt, answer.header.Get(api.HeaderReceipt))
			writer.WriteHeader(answer.status)
			for count := int32(0); (count < f.paddingCount.Load() || i < int(f.paddingNodeCount.Load())) && request.Context().Err() == nil; count++ {
				_, _ = io.WriteString(writer, strings.Repeat(" ", 16<<10))
				time.Sleep(100 * time.Millisecond)
			}
			_, _ = io.WriteString(writer, rewrite(answer.body))
		}))
		proxy.EnableHTTP2 = i%2 == 0 // The SDK must also work without it.
		replacements = append(replacements, node.URL, "https://"+proxy.Listener.Addr().String())
		defer func() {
			proxy.StartTLS()
			f.config.RootCAs.AddCert(proxy.Certificate())
			t.Cleanup(proxy.Close)
		}()
	}
	f.config.URLs = replacements[1:2]
}

func roundTrip(transport *http.Transport, request *http.Request) reply {
	response, err := transport.RoundTrip(request)
	if err != nil {
		return reply{status: http.StatusBadGateway}
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return reply{response.StatusCode, response.Header, string(body)}
}
