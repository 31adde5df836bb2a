package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/statement"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
	"github.com/cuvane/cuvane/internal/testing/clocktest"
)

const fundedWalletCount = 20

var sellers = map[api.Chain]api.Address{api.ChainSolana: payee, api.ChainBase: {Chain: api.ChainBase, Bytes: [32]byte{7}}}

// financeFixture has a treasury and fundedWalletCount wallets on each chain. Its commands reach the mock chain and the
// relay through a proxy.
type financeFixture struct {
	*fixture
	chain     *chainapi.Client
	relay     *client.Relay
	addresses map[string]api.Address
	// intercept, unless it returns false, has answered the call.
	intercept atomic.Pointer[func(response http.ResponseWriter, path, body string) bool]
}

var treasuryArguments = []string{"treasury", "run", "treasury-solana", "treasury-base", "--minimum", "5", "--target", "20"}

func startFinanceFixture(t *testing.T) *financeFixture {
	f := &financeFixture{fixture: &fixture{TB: t, directory: t.TempDir(), binary: devclustertest.BuildBinary(t)}, addresses: map[string]api.Address{}}
	clocktest.AvoidMidnight()
	f.startCluster(devcluster.Options{ShardCount: 1})
	f.chain, f.relay = chainapi.NewClient(f.Description().VerifierURL), must(client.NewRelay(f.Description().RelayURL))
	f.setInterceptor(nil)
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(f.Description().VerifierURL)))
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {} // Its clients are killed.
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if intercept := *f.intercept.Load(); intercept == nil || !intercept(response, request.URL.Path, string(body)) {
			proxy.ServeHTTP(response, request)
		}
	}))
	t.Cleanup(server.Close)
	f.runCommand(0, "", "key", "generate", f.getPath("admin.pem"))
	f.runCommand(0, "", "profile", "set", "test", "--dev", f.getPath("dev.json"), "--key", f.getPath("admin.pem"), "--business", "acme",
		"--solana-rpc-url", server.URL+"/solana", "--base-rpc-url", server.URL+"/base", "--relay-url", server.URL+devcluster.RelayPath)
	f.admin = f.platform.WithKey(must(client.LoadKey(f.getPath("admin.pem"))))
	must(f.platform.CreateNewBusiness(f.Context(), "acme", api.BusinessPolicy{Version: 1, Admins: []api.Key{f.admin.PublicKey()}, DailyCap: new(100 * api.Dollar)}))
	for chain, seller := range sellers {
		policy := api.WalletPolicy{Version: 1, Agents: []api.Key{f.admin.PublicKey()}, Payees: []api.Address{seller}, PerPaymentLimit: 20 * api.Dollar, DailyCap: 1000 * api.Dollar}
		var wallets []api.NewWallet
		for i := range fundedWalletCount {
			wallets = append(wallets, api.NewWallet{ID: fmt.Sprintf("team-%s-%d", chain, i), Chain: chain, Policy: policy})
		}
		policy.InternalTransfers = &api.InternalTransfers{}
		for _, wallet := range must(f.admin.CreateWallets(f.Context(), "acme", append(wallets, api.NewWallet{ID: "treasury-" + chain.String(), Chain: chain, Policy: policy}))) {
			f.addresses[wallet.ID] = wallet.Address
		}
		f.check(f.chain.Fund(f.Context(), f.addresses["treasury-"+chain.String()], 1000*api.Dollar))
	}
	return f
}

func (f *financeFixture) setInterceptor(intercept func(response http.ResponseWriter, path, body string) bool) {
	f.intercept.Store(&intercept)
}

// killTreasuries runs two instances, and kills both once they have made callCount calls to the chain and the relay.
func (f *financeFixture) killTreasuries(callCount int64) {
	ctx, kill := context.WithTimeout(f.Context(), waitTimeout)
	defer kill()
	var count atomic.Int64
	f.setInterceptor(func(http.ResponseWriter, string, string) bool {
		if count.Add(1) == callCount {
			kill()
		}
		return false
	})
	var instances errgroup.Group
	for range 2 {
		command := exec.CommandContext(ctx, f.binary, append(treasuryArguments, "--interval", "10ms")...)
		command.Env = append(os.Environ(), "CUVANE_CONFIG_DIR="+f.getPath("cli"))
		instances.Go(command.Run)
	}
	if err := instances.Wait(); count.Load() < callCount {
		f.Fatalf("the instances ended with %v after %d calls, expected %d", err, count.Load(), callCount)
	}
}

func (f *financeFixture) runTreasuryOnce(expectedCode int, expectedText string) {
	f.Helper()
	f.runCommand(expectedCode, expectedText, append(treasuryArguments, "--once")...)
}

// expectTopUps requires firstCount signed top-ups of each chain's first wallet, and one of each other wallet.
func (f *financeFixture) expectTopUps(firstCount int) {
	f.Helper()
	counts, expected := map[string]int{}, map[string]int{}
	for payment, err := range f.admin.ListPayments("acme", api.PaymentFilter{}).All(f.Context()) {
		if f.check(err); payment.PayeeWallet != "" {
			counts[payment.PayeeWallet+" "+string(payment.Status)]++
		}
	}
	for chain := range sellers {
		for i := range fundedWalletCount {
			expected[fmt.Sprintf("team-%s-%d signed", chain, i)] = 1
		}
		expected[fmt.Sprintf("team-%s-0 signed", chain)] = firstCount
	}
	if !maps.Equal(counts, expected) {
		f.Fatalf("the top-ups are %v, expected %v", counts, expected)
	}
}

// buyFromFirstWallets leaves each chain's first wallet with $4.
func (f *financeFixture) buyFromFirstWallets(requestID string) {
	for chain, seller := range sellers {
		wallet := must(f.admin.OpenWallet(f.Context(), "acme", fmt.Sprintf("team-%s-0", chain)))
		must(wallet.Send(f.Context(), requestID, api.Intent{Asset: api.AssetUSDC, Payee: seller, Amount: 16 * api.Dollar}, f.relay))
	}
}

// freezeBalances makes the proxy repeat its first answer to each read of balances, like a server that has fallen behind.
func (f *financeFixture) freezeBalances() {
	var answers sync.Map
	f.setInterceptor(func(response http.ResponseWriter, path, body string) bool {
		if !strings.Contains(body, "eth_call") && !strings.Contains(body, "getMultipleAccounts") {
			if strings.HasSuffix(path, "/deliveries") { // The mock chain has one block for each second, and the transfer must be in a later one.
				time.Sleep(time.Second)
			}
			return false
		}
		request := must(http.NewRequestWithContext(f.Context(), http.MethodPost, f.Description().VerifierURL+path, strings.NewReader(body)))
		current, err := http.DefaultClient.Do(request)
		if err != nil {
			return false
		}
		defer current.Body.Close()
		_, parameters, _ := strings.Cut(body, `"params"`)
		parameters, _, _ = strings.Cut(parameters, `"id"`)
		answer, _ := answers.LoadOrStore(parameters, must(io.ReadAll(current.Body)))
		_, _ = response.Write(answer.([]byte))
		return true
	})
}

func TestKilledTreasuryFundsEachShortfallOnceAndTheStatementAddsUp(t *testing.T) {
	t.Parallel()
	f := startFinanceFixture(t)
	for callCount := int64(10); callCount < 400; callCount += callCount / 2 {
		f.killTreasuries(callCount)
	}
	f.runTreasuryOnce(0, "0 blocked")
	f.expectTopUps(1)

	// A signed top-up that has not reached the relay is still the shortfall's one.
	f.buyFromFirstWallets("first")
	f.setInterceptor(func(response http.ResponseWriter, path, body string) bool {
		isDropped := strings.HasSuffix(path, "/deliveries") && strings.Contains(body, `:2"`)
		if isDropped {
			http.NotFound(response, nil)
		}
		return isDropped
	})
	f.runTreasuryOnce(5, "is signed, and its settlement is unknown")
	f.runTreasuryOnce(5, "may still execute")
	f.expectTopUps(2)

	// A server that is behind shows the old shortfall after its top-up.
	f.setInterceptor(nil)
	f.runTreasuryOnce(0, "1 topped up")
	f.buyFromFirstWallets("second")
	f.freezeBalances()
	f.runTreasuryOnce(0, "1 topped up")
	f.runTreasuryOnce(5, "which may lack the last top-up")
	f.expectTopUps(3)

	f.setInterceptor(nil)
	f.checkStatement()
}

func (f *financeFixture) checkStatement() {
	for chain, seller := range sellers {
		f.check(f.chain.Fund(f.Context(), f.addresses[fmt.Sprintf("team-%s-0", chain)], 3*api.Dollar)) // A refund
		f.runCommand(0, "settled", "withdraw", fmt.Sprintf("team-%s-1", chain), "exit", "--to", seller.String(), "--amount", "7", "--yes")
	}
	arguments := []string{"statement", "--month", time.Now().UTC().Format("2006-01"), "--group-by", "wallet", "--cache-directory", f.getPath("cache")}
	f.setInterceptor(func(response http.ResponseWriter, _, body string) bool {
		isOmitted := strings.Contains(body, "eth_getLogs") && !strings.Contains(body, "null")
		if isOmitted {
			_, _ = io.WriteString(response, `{"jsonrpc":"2.0","id":1,"result":[]}`)
		}
		return isOmitted
	})
	f.runCommand(2, "Wallet team-base-1: the closing balance of 13.000000 USDC is 7.000000 less", arguments...)

	f.setInterceptor(nil)
	lines := strings.Split(f.runCommand(0, "", append(arguments, "--json")...), "\n")
	var result statement.Statement
	f.check(json.Unmarshal([]byte(lines[slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, "{") })]), &result))
	totals, closing := map[statement.Item]api.Amount{}, map[string]api.Amount{}
	for _, row := range result.Rows {
		if totals[row.Item] += row.Amount; row.Item == statement.ItemClosing {
			closing[row.Wallet] = row.Amount
		}
	}
	const topUps = 2 * (20*fundedWalletCount + 2*16) * api.Dollar
	if expected := (map[statement.Item]api.Amount{
		statement.ItemDeposits: 2006 * api.Dollar, statement.ItemInternalIn: topUps, statement.ItemInternalOut: topUps,
		statement.ItemSettled: 64 * api.Dollar, statement.ItemWithdrawals: 14 * api.Dollar, statement.ItemClosing: 1928 * api.Dollar,
	}); !maps.Equal(totals, expected) {
		f.Errorf("the totals are %v, expected %v", totals, expected)
	}
	for id, address := range f.addresses {
		if balance := must(f.chain.GetBalance(f.Context(), address)); closing[id] != balance {
			f.Errorf("the closing balance of %s is %s, and the chain has %s", id, closing[id], balance)
		}
	}
	if usage := must(f.platform.GetUsage(f.Context(), time.Time{}, time.Time{})); len(usage) != 1 || usage[0].SignedCount != 4 {
		f.Errorf("the usage is %+v, expected the 4 purchases and no top-up", usage)
	}
}
