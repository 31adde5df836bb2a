package x402

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// getBalance returns what is left of deposit after the seller has settled its payments of the default price.
func (m *market) getBalance(deposit int) (balance int) {
	m.editSeller(func() { balance = deposit - 1000*len(m.payments) })
	return balance
}

// startChain sets RPCURL to a server on which only the default payee has a token account. overrides replaces methods' results.
func (m *market) startChain(deposit int, overrides object) {
	payee := must(api.ParseAddress(defaultOffers[api.ChainSolana]["payTo"].(string)))
	account := api.Address{Chain: api.ChainSolana, Bytes: solana.NewForNetwork(cluster.SolanaMainnet).DeriveAssetAccount(payee, nil)}
	data := base64.StdEncoding.EncodeToString(slices.Concat(make([]byte, 32), payee.Bytes[:]))
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Method     string `json:"method"`
			Parameters []any  `json:"params"`
		}
		must(0, json.UnmarshalRead(request.Body, &call))
		balance := m.getBalance(deposit)
		results := object{
			"eth_chainId": "0x2105", "eth_call": fmt.Sprintf("0x%064x", balance), "getGenesisHash": "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d",
			"getTokenAccountBalance": object{"value": object{"amount": fmt.Sprint(balance)}}, "getAccountInfo": object{"value": nil},
		}
		if call.Method == "getAccountInfo" && call.Parameters[0] == account.String() {
			results[call.Method] = object{"value": object{"owner": tokenProgram, "data": []string{data, "base64"}}}
		}
		if override, isSet := overrides[call.Method]; isSet {
			results[call.Method] = override
		}
		_ = json.MarshalWrite(writer, object{"result": results[call.Method]})
	}))
	m.Cleanup(server.Close)
	m.buyer.RPCURL = server.URL
}

// startRelay sets Relay to a server that answers each preflight with getCode's problem, or passes it.
func (m *market) startRelay(getCode func() api.ProblemCode) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if code := getCode(); code != "" {
			writer.WriteHeader(http.StatusConflict)
			_, _ = writer.Write(must(api.Encode(api.NewProblem(code, "injected"))))
			return
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	m.Cleanup(server.Close)
	m.buyer.Relay = must(client.NewRelay(server.URL))
}

// buyConcurrently delays each settlement, and returns the number of purchases that fail for a lack of funds.
func (m *market) buyConcurrently(purchaseCount int, settlementDelay time.Duration) int {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Payment-Signature") != "" {
			time.Sleep(settlementDelay)
		}
		m.ServeHTTP(writer, request)
	}))
	defer server.Close()
	m.url = server.URL
	var group sync.WaitGroup
	var rejectedCount atomic.Int32
	for i := range purchaseCount {
		group.Go(func() {
			if _, err := m.buyReport(Purchase{ID: fmt.Sprint("order-", i)}); hasType[*NoPayableOfferError](err) && strings.Contains(err.Error(), "insufficient_funds") {
				rejectedCount.Add(1)
			} else if err != nil {
				m.Errorf("purchase %d: %v", i, err)
			}
		})
	}
	group.Wait()
	return int(rejectedCount.Load())
}

func TestPayeeWithoutATokenAccountIsReportedOrSkipped(t *testing.T) {
	m := newMarket(t, api.ChainSolana)
	m.startChain(1000, nil)
	policy := must(m.admin.GetWallet(t.Context(), "acme", "buyer")).Policy
	policy.Version, policy.Payees = policy.Version+1, append(policy.Payees, must(api.ParseAddress(otherSolanaAddress)))
	must(m.admin.PutWalletPolicy(t.Context(), "acme", "buyer", policy))
	unpayable := object{"amount": "1", "payTo": otherSolanaAddress}
	m.setOffers(unpayable)
	_ = expectFailure[*NoPayableOfferError](m, Purchase{ID: "order"}, "submitted nothing: payee_account_missing")
	m.expectPayments(0, 0)
	m.setOffers(unpayable, object{})
	must(m.buyReport(Purchase{ID: "order"}))
	m.expectPayments(1, 1000)
}

func TestEmptyWalletBlocksANewPurchaseAndNoRetry(t *testing.T) {
	runOnBothChains(t, func(m *market) {
		m.startChain(1999, nil)
		must(m.buyReport(Purchase{ID: "first"}))
		_ = expectFailure[*NoPayableOfferError](m, Purchase{ID: "second"}, "has 0.000999 USDC")
		must(m.buyReport(Purchase{ID: "first"}))
		m.expectPayments(1, 1000)
	})
}

func TestServerThatCannotAnswerBlocksNoPurchase(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	for i, overrides := range []object{{"eth_call": nil}, {"eth_call": "0x"}, {"eth_call": "0x0", "eth_chainId": "0x14a34"}} {
		m.startChain(0, overrides)
		must(m.buyReport(Purchase{ID: fmt.Sprint("earlier-", i)}))
	}
	m.buyer.RPCURL = ""
	m.startRelay(func() api.ProblemCode { return api.ProblemOverloaded })
	m.buyConcurrently(2, 0)
	m.expectPayments(5, 5000)
}

func TestConcurrentPurchasesStayWithinTheBalance(t *testing.T) {
	runOnBothChains(t, func(m *market) {
		m.startChain(5500, nil)
		if rejectedCount := m.buyConcurrently(20, 200*time.Millisecond); rejectedCount != 15 {
			m.Errorf("%d purchases lack funds, expected 15", rejectedCount)
		}
		m.expectPayments(5, 5000)
	})
}

func TestPurchaseWaitsWhileTheRelayHoldsTheFundsForAnother(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	var isHeld atomic.Bool
	m.startRelay(func() api.ProblemCode {
		switch {
		case m.getBalance(1000) <= 0:
			return api.ProblemInsufficientFunds
		case isHeld.Swap(true):
			return api.ProblemOverloaded
		}
		return ""
	})
	m.buyConcurrently(3, 2*time.Second) // The settlement outlasts the timeout of the others' checks.
	m.expectPayments(1, 1000)
}
