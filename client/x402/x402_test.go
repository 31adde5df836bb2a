package x402

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster/devclustertest"
)

type object = map[string]any

const otherSolanaAddress = "4Nd1mBQtrMJVYVfKf2PJy9NZUZdTAsp7D4xWLs4gDB4T"

var defaultOffers = map[api.Chain]object{
	api.ChainBase: {
		"network": "eip155:8453", "asset": "0x833589fCD6eDb6E08f4c7C32D4f71b54bdA02913", "payTo": "0x" + strings.Repeat("42", 20),
		"extra": object{"name": "USD Coin", "version": "2"},
	},
	api.ChainSolana: {
		"network": "solana:5eykt4UsFv8P8NJdTREpY1vzqKqZKvdp", "asset": "EPjFWdd5AufqSSqeM2qN1xzybapC8G4wEGGkZwyTDt1v",
		"payTo": "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin", "extra": object{"feePayer": "7EcDhSYGxXyscszYEp35KHN8vvw3svAuLKTzXwCFLtV", "memo": "invoice"},
	},
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// market is a wallet that needs an approval above $100, and a seller.
type market struct {
	testing.TB
	buyer           *Client
	admin, approver *client.Client
	url             string
	config          client.Config

	mutex    sync.Mutex
	required object
	// paidStatus is the status of the answer to a paid request.
	paidStatus int
	// payments has each distinct payment header that the seller has received.
	payments map[string]bool
}

func newMarket(t testing.TB, chain api.Chain) *market {
	ctx := t.Context()
	nodes := must(devcluster.Start(ctx, devcluster.Options{Directory: t.TempDir(), Binary: devclustertest.BuildBinary(t), ShardCount: 1}))
	t.Cleanup(func() { must(0, nodes.Close()) })
	description := nodes.Description()
	config := client.Config{
		URLs: []string{description.Nodes[0].URL}, ClusterID: description.ClusterID, RootCAs: must(client.LoadRootCAs(description.CAFile)),
		Key: must(client.LoadKey(description.PlatformKeyFile)), Timeout: 2 * time.Minute,
	}
	admin := must(client.Connect(ctx, config))
	t.Cleanup(admin.Close)
	m := &market{TB: t, config: config, admin: admin, approver: admin.WithKey(client.GenerateKey()), paidStatus: http.StatusOK, payments: map[string]bool{}}
	agent := admin.WithKey(client.GenerateKey())
	must(admin.PutBusiness(ctx, "acme", api.BusinessPolicy{
		Version: 1, Admins: []api.Key{admin.PublicKey()}, Approvers: []api.Key{m.approver.PublicKey()},
	}))
	must(admin.CreateWallets(ctx, "acme", []api.NewWallet{{ID: "buyer", Chain: chain, Policy: api.WalletPolicy{
		Version: 1, Agents: []api.Key{agent.PublicKey()}, Payees: []api.Address{must(api.ParseAddress(defaultOffers[chain]["payTo"].(string)))},
		PerPaymentLimit: 500 * api.Dollar, DailyCap: 1000 * api.Dollar, Approvals: []api.ApprovalTier{{Above: 100 * api.Dollar, Required: 1}},
	}}}))
	m.buyer = &Client{Wallet: must(agent.OpenWallet(ctx, "acme", "buyer")), GetBlockhash: func(context.Context) (blockhash [32]byte, err error) {
		_, err = rand.Read(blockhash[:])
		return blockhash, err
	}}
	m.required = object{"x402Version": 2, "extensions": object{paymentIdentifier: object{"info": object{"required": true}}}}
	m.setOffers(object{})
	server := httptest.NewServer(m)
	t.Cleanup(server.Close)
	m.url = server.URL
	return m
}

func runOnBothChains(t *testing.T, test func(*market)) {
	for chain := range defaultOffers {
		t.Run(fmt.Sprint(chain), func(t *testing.T) { test(newMarket(t, chain)) })
	}
}

// ServeHTTP answers a paid request with its own body.
func (m *market) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	body, _ := io.ReadAll(request.Body)
	if payment := request.Header.Get("Payment-Signature"); payment != "" {
		m.payments[payment] = true
		writer.Header().Set("Payment-Response", base64.StdEncoding.EncodeToString([]byte(`{"errorReason":"injected"}`)))
		writer.WriteHeader(m.paidStatus)
		_, _ = writer.Write(body)
		return
	}
	writer.Header().Set(offerHeader, base64.StdEncoding.EncodeToString(must(json.Marshal(m.required, json.Deterministic(true)))))
	writer.WriteHeader(http.StatusPaymentRequired)
}

func newOffer(chain api.Chain, override object) object {
	offer := object{"scheme": "exact", "amount": "1000", "maxTimeoutSeconds": 3600}
	maps.Copy(offer, defaultOffers[chain])
	maps.Copy(offer, override)
	return offer
}

// setOffers lists one offer for each set of fields that replace those of the default offer.
func (m *market) setOffers(overrides ...object) {
	var offers []object
	for _, override := range overrides {
		offers = append(offers, newOffer(m.buyer.Wallet.PayerAddress().Chain, override))
	}
	m.editSeller(func() { m.required["accepts"] = offers })
}

func (m *market) editSeller(edit func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	edit()
}

func (m *market) buyReport(purchase Purchase) (*api.Payment, error) {
	return m.sendBody(purchase, iotest.OneByteReader(strings.NewReader("query")))
}

func (m *market) sendBody(purchase Purchase, body io.Reader) (*api.Payment, error) {
	response, payment, err := m.buyer.Fetch(must(http.NewRequestWithContext(m.Context(), http.MethodPost, m.url, body)), purchase)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body := string(must(io.ReadAll(response.Body))); body != "query" {
		m.Errorf("the paid request had the body %q, expected %q", body, "query")
	}
	return payment, nil
}

func (m *market) expectPayments(expectedCount int, expectedTotal api.Amount) {
	m.Helper()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if total := must(m.admin.GetWallet(m.Context(), "acme", "buyer")).Budget.Signed; len(m.payments) != expectedCount || total != expectedTotal {
		m.Errorf("the seller has %d payments and %s is signed, expected %d and %s", len(m.payments), total, expectedCount, expectedTotal)
	}
}

func expectFailure[E error](m *market, purchase Purchase, expectedText string) error {
	m.Helper()
	_, err := m.buyReport(purchase)
	if !hasType[E](err) || !strings.Contains(err.Error(), expectedText) {
		m.Errorf("err = %v, expected a %T with %q", err, *new(E), expectedText)
	}
	return err
}

func TestRetriesSendOnePayment(t *testing.T) {
	runOnBothChains(t, func(m *market) {
		m.editSeller(func() { m.paidStatus = http.StatusServiceUnavailable })
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				if err := expectFailure[*StatusError](m, Purchase{ID: "order"}, `503 and reason "injected"`); !errors.Is(err, client.ErrOutcomeUnknown) {
					m.Errorf("err = %v, expected an unknown outcome", err)
				}
			})
		}
		group.Wait()
		m.editSeller(func() { m.paidStatus = http.StatusOK })
		m.setOffers(object{"amount": "999"})
		_ = expectFailure[*UnusablePaymentError](m, Purchase{ID: "order"}, "has changed")
		_ = expectFailure[*UnusablePaymentError](m, Purchase{ID: "order", MaxAmount: 1}, "no offer is payable now")
		m.setOffers(object{"amount": "999"}, object{})
		must(m.buyReport(Purchase{ID: "order"}))
		m.expectPayments(1, 1000)
	})
}

func TestUnpayableOfferLeavesTheIDUnused(t *testing.T) {
	runOnBothChains(t, func(m *market) {
		cases := map[string]object{
			"scheme": {"scheme": "upto"}, `on "eip155:1"`: {"network": "eip155:1"}, "expected USDC": {"asset": otherSolanaAddress},
			"maximum of 1.000000": {"amount": "1000001"}, "amount 1.5": {"amount": 1.5}, "micro-dollars": {"amount": "18446744073709551617"},
			"payTo": {"payTo": "nobody"}, "paymentFlow": {"extra": object{"paymentFlow": "other"}}, "invalid": {"extra": 1},
		}
		if address := m.buyer.Wallet.PayerAddress(); address.Chain == api.ChainBase {
			cases["assetTransferMethod"] = object{"extra": object{"assetTransferMethod": "permit2"}}
			cases["extra.name"] = object{"extra": object{"name": "Other", "version": "2"}}
			cases["extra.chainId"] = object{"extra": object{"name": "USD Coin", "version": "2", "chainId": 1}}
			cases["maxTimeoutSeconds"] = object{"maxTimeoutSeconds": 0}
		} else {
			cases["feePayer"] = object{"extra": object{"feePayer": address.String()}}
			cases["257 bytes"] = object{"extra": object{"feePayer": otherSolanaAddress, "memo": strings.Repeat("m", 257)}}
		}
		for expected, override := range cases {
			m.setOffers(override)
			_ = expectFailure[*NoPayableOfferError](m, Purchase{ID: "order"}, expected)
		}
		m.setOffers(object{"amount": 1_000_000, "maxTimeoutSeconds": "60"})
		if _, err := m.sendBody(Purchase{ID: "order"}, iotest.ErrReader(io.ErrClosedPipe)); !errors.Is(err, io.ErrClosedPipe) {
			m.Errorf("err = %v, expected that of the request's body", err)
		}
		m.editSeller(func() { m.required["extensions"] = object{"login": object{"info": object{"required": true}}} })
		_ = expectFailure[*NoPayableOfferError](m, Purchase{ID: "order"}, `extension "login"`)
		m.expectPayments(0, 0)
		m.editSeller(func() { delete(m.required, "extensions") })
		must(m.buyReport(Purchase{ID: "order"}))
		m.expectPayments(1, api.Dollar)
	})
}

func TestCheapestAllowedOfferIsPaidForAtMostTenMinutes(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	m.setOffers(object{"amount": "3"}, object{"amount": "1", "payTo": "0x" + strings.Repeat("43", 20)}, object{"amount": "2"})
	terms := must(evm.DecodeReplayTerms(must(m.buyReport(Purchase{ID: "order"})).Transaction))
	if validity := time.Until(time.Unix(int64(terms.Authorization.ValidBefore), 0)); validity > 11*time.Minute {
		t.Errorf("the authorization is valid for %s, expected 10 minutes", validity)
	}
	m.expectPayments(1, 2)
	m.setOffers(object{"payTo": "0x" + strings.Repeat("43", 20)})
	_ = expectFailure[*client.RefusedError](m, Purchase{ID: "unlisted"}, "payee")
}

func TestSolanaPaymentMustMeetTheCurrentTerms(t *testing.T) {
	m := newMarket(t, api.ChainSolana)
	m.buyer.GetBlockhash = func(context.Context) ([32]byte, error) { return [32]byte{1}, nil }
	m.setOffers(object{"extra": object{"feePayer": otherSolanaAddress, "memo": "first"}})
	if bytes.Equal(must(m.buyReport(Purchase{ID: "order-1"})).Transaction, must(m.buyReport(Purchase{ID: "order-2"})).Transaction) {
		t.Error("two purchases with one memo and blockhash have the same transaction")
	}
	m.setOffers(object{"extra": object{"feePayer": otherSolanaAddress, "memo": "second"}})
	_ = expectFailure[*UnusablePaymentError](m, Purchase{ID: "order-1"}, "extra.memo is now")
	m.setOffers(object{})
	_ = expectFailure[*UnusablePaymentError](m, Purchase{ID: "order-1"}, "extra.feePayer is now")
	m.expectPayments(2, 2000)
}

func TestPurchaseWaitsForAnApproval(t *testing.T) {
	m := newMarket(t, api.ChainSolana)
	m.setOffers(object{"amount": "150000000"})
	purchase := Purchase{ID: "order", MaxAmount: 150 * api.Dollar, SkipsApprovalWait: true}
	pending, _ := errors.AsType[*PendingApprovalError](expectFailure[*PendingApprovalError](m, purchase, "pending_approval"))
	getBlockhash, built := m.buyer.GetBlockhash, make(chan struct{})
	signalBuild := sync.OnceFunc(func() { close(built) })
	m.buyer.GetBlockhash = func(ctx context.Context) ([32]byte, error) {
		signalBuild()
		return getBlockhash(ctx)
	}
	var group sync.WaitGroup
	group.Go(func() {
		<-built
		time.Sleep(200 * time.Millisecond)
		must(m.approver.DecidePayment(t.Context(), "acme", "buyer", "order", api.DecisionApprove, pending.Payment.Intent))
	})
	purchase.SkipsApprovalWait = false
	must(m.buyReport(purchase))
	group.Wait()
	m.expectPayments(1, 150*api.Dollar)
}

func TestRejectionOfAnExpiredPaymentEndsTheRetries(t *testing.T) {
	m := newMarket(t, api.ChainBase)
	m.setOffers(object{"maxTimeoutSeconds": 3})
	must(m.buyReport(Purchase{ID: "order"}))
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && !must(m.buyer.Wallet.GetPayment(t.Context(), "order", 0)).IsTransactionExpired; {
		time.Sleep(100 * time.Millisecond)
	}
	must(m.buyReport(Purchase{ID: "order"}))
	m.editSeller(func() { m.paidStatus = http.StatusPaymentRequired })
	_ = expectFailure[*UnusablePaymentError](m, Purchase{ID: "order"}, "do not retry")
	m.expectPayments(1, 1000)
}
