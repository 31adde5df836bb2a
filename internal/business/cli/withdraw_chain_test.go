package cli

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

func TestWithdrawalWaitsOnlyForAnotherRequestID(t *testing.T) {
	checkResult := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	nodes, ctx := servertest.Start(t), t.Context()
	admin, err := client.Connect(ctx, client.Config{URLs: []string{nodes.Nodes[0].URL}, ClusterID: nodes.ID, RootCAs: nodes.RootCAs, Key: client.GenerateKey()})
	checkResult(admin, err)
	defer admin.Close()
	checkResult(admin.WithKey(client.PrivateKey(nodes.PlatformKey)).PutBusiness(ctx, "acme", api.BusinessPolicy{Version: 1, Admins: []api.Key{admin.PublicKey()}}))
	checkResult(admin.WithUnconfirmedAddresses().CreateWallets(ctx, "acme", []api.NewWallet{{ID: "travel", Chain: api.ChainSolana, Policy: api.WalletPolicy{Version: 1}}}))
	wallet, err := admin.OpenWallet(ctx, "acme", "travel")
	checkResult(wallet, err)
	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9}}, Units: api.NewUnits(1)}
	checkResult(wallet.Withdraw(ctx, "first", withdrawal, client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{1}, nil }}))

	var pollCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		pollCount.Add(1)
		_, _ = response.Write([]byte(`{"jsonrpc":"2.0","id":1,"result":{"value":[{"confirmationStatus":"confirmed"}]}}`))
	}))
	defer server.Close()
	s := &session{ctx: ctx, client: admin, business: "acme"}
	for requestID, expectedCount := range map[string]int32{"first": 0, "second": 1} {
		options := &withdrawOptions{requestID: requestID}
		for range 2 {
			checkResult(nil, s.waitForSolanaWithdrawal(ctx, chainrpc.New(server.URL), "travel", options))
		}
		if count := pollCount.Swap(0); count != expectedCount {
			t.Errorf("withdrawal %q made %d polls, expected %d", requestID, count, expectedCount)
		}
	}

	// Another withdrawal is signed between the two searches of one command.
	options := &withdrawOptions{requestID: "first"}
	checkResult(nil, s.waitForSolanaWithdrawal(ctx, chainrpc.New(server.URL), "travel", options))
	checkResult(wallet.Withdraw(ctx, "third", withdrawal, client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{2}, nil }}))
	checkResult(nil, s.waitForSolanaWithdrawal(ctx, chainrpc.New(server.URL), "travel", options))
	if count := pollCount.Load(); count != 1 {
		t.Errorf("the second search made %d polls, expected 1", count)
	}

	// A busy wallet has many recent payments and authorizations.
	for i := range 2 * maxWithdrawalReads {
		checkResult(nil, admin.AuthorizeWithdrawal(ctx, "acme", "travel", fmt.Sprint("unsigned-", i), withdrawal))
	}
	var mutex sync.Mutex
	targets := map[string]bool{} // A hedge repeats its target.
	s.ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaderField: func(name string, values []string) {
		mutex.Lock()
		defer mutex.Unlock()
		if name == ":path" && strings.Contains(values[0], "/payments") {
			targets[values[0]] = true
		}
	}})
	checkResult(nil, s.waitForSolanaWithdrawal(s.ctx, chainrpc.New(server.URL), "travel", &withdrawOptions{requestID: "second"}))
	mutex.Lock()
	defer mutex.Unlock()
	if len(targets) != maxWithdrawalReads || strings.Contains(fmt.Sprint(targets), "/payments?") {
		t.Errorf("the command read %v, expected %d single payments", targets, maxWithdrawalReads)
	}
}
