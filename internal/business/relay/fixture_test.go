package relay

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/testing/clocktest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is a relay that sends to the development verifier. The test calls its steps, and holds the wallet's key.
type fixture struct {
	*testing.T
	*queue
	relay      *Relay
	config     *Config
	fileSystem *vfs.MemFS
	epoch      *clustertest.Epoch
	verifier   *mockchain.Chain
	wallet     api.RelayWallet
	walletKey  ed25519.PrivateKey
	payee      api.Address
	// While isDropping is set, the server acknowledges transactions and puts them in dropped.
	isDropping atomic.Bool
	dropped    chan []byte
	// interceptor, once it is set, gets each call first.
	interceptor atomic.Pointer[interceptor]
}

func runOnBothChains(t *testing.T, test func(*fixture)) {
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		t.Run(chain.String(), func(t *testing.T) { test(newFixture(t, chain)) })
	}
}

// newFixture gives the wallet $100.
func newFixture(t *testing.T, chain api.Chain) *fixture {
	t.Parallel()
	clocktest.AvoidMidnight()
	return newFixtureWithServer(t, chain, func(handler http.Handler) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	})
}

// newFixtureWithServer takes a function that serves the RPC handler, and returns its URL.
func newFixtureWithServer(t *testing.T, chain api.Chain, startServer func(http.Handler) string) *fixture {
	f := &fixture{T: t, fileSystem: vfs.NewCrashableMem(), epoch: clustertest.NewFirstEpoch(), verifier: mockchain.New(), dropped: make(chan []byte, 1000)}
	address := api.Address{Chain: chain}
	if f.walletKey, address.Bytes = clustertest.DeriveKey("wallet"); chain == api.ChainBase {
		address = must(api.ParseAddress(crypto.PubkeyToAddress(must(crypto.ToECDSA(f.walletKey.Seed())).PublicKey).Hex()))
	}
	f.wallet, f.payee = f.proveWallet("acme", address, 1, 2, 3), api.Address{Chain: chain, Bytes: [32]byte{7, 7}}
	must(f.verifier.Fund(address, 100*api.Dollar))

	handler := mockchain.NewHandler(f.verifier)
	serverURL := startServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := must(io.ReadAll(request.Body))
		if f.answerCall(writer, body) {
			return
		}
		if f.isDropping.Load() && (bytes.Contains(body, []byte(`"sendTransaction"`)) || bytes.Contains(body, []byte(`"eth_sendRawTransaction"`))) {
			f.dropped <- body
			must(io.WriteString(writer, `{"jsonrpc":"2.0","id":1,"result":"dropped"}`))
			return
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		handler.ServeHTTP(writer, request)
	}))
	newTable := func(path string) *ChainConfig { return &ChainConfig{RPCURL: serverURL + path, DailyBudget: 1e18} }
	f.config = &Config{ClusterID: api.Hash(f.epoch.Manifest.ComputeClusterID()), DataDir: "/relay/data", Solana: newTable("/solana"), Base: newTable("/base")}

	seeded := must(openStore(f.fileSystem, f.config.DataDir))
	seeded.applyChanges(changeSet{clusterKey: api.Cluster{ClusterID: f.config.ClusterID, Manifest: f.epoch.Manifest.Encode()}})
	must(0, errors.Join(seeded.syncChanges(), seeded.database.Close()))
	f.openRelay()
	return f
}

func (f *fixture) openRelay() {
	opened := must(Open(f.Context(), f.config, f.fileSystem))
	f.Cleanup(func() { must(0, opened.Close()) })
	f.relay, f.queue = opened, opened.queues[f.payee.Chain]
}

// losePower restarts the relay without its unsynced writes.
func (f *fixture) losePower() {
	f.fileSystem = f.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	f.openRelay()
}

func (f *fixture) proveWallet(business string, address api.Address, operators ...int) api.RelayWallet {
	statement := api.AppendWalletsStatement(nil, api.Hash(f.epoch.Manifest.ComputeClusterID()), api.HashWalletLeaf(business, "buyer", address))
	return api.RelayWallet{Business: business, ID: "buyer", Address: address, Proof: api.AddressProof{Signatures: f.epoch.SignStatement(statement, operators...)}}
}

func (f *fixture) requestPreflight(requestID string, amount api.Amount) (api.PreflightResult, error) {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: f.payee, Amount: amount}
	return f.relay.handlePreflight(f.Context(), &api.PreflightRequest{Wallet: f.wallet, RequestID: requestID, Intent: intent})
}

// signPayment makes no preflight. On Solana its fee is solanaSignatureFee.
func (f *fixture) signPayment(requestID string, amount api.Amount) *api.DeliveryRequest {
	return f.signPaymentWithOptions(requestID, amount, time.Hour, solana.BuildOptions{})
}

// signPaymentWithOptions uses validity on Base, and solanaOptions on Solana.
func (f *fixture) signPaymentWithOptions(requestID string, amount api.Amount, validity time.Duration, solanaOptions solana.BuildOptions) *api.DeliveryRequest {
	transfer := chain.Transfer{Wallet: f.wallet.Address, Payee: f.payee, Amount: amount}
	payment := api.Payment{RequestID: requestID, Intent: api.Intent{Asset: api.AssetUSDC, Payee: f.payee, Amount: amount}, CreatedAt: time.Now()}
	if network := evm.New(f.manifest.Base); f.chain == api.ChainBase {
		options := evm.AuthorizationOptions{ValidBefore: uint64(time.Now().Add(validity).Unix()), Nonce: evm.DeriveNonce(requestID)}
		payment.Transaction = must(network.BuildAuthorization(transfer, options))
		payment.Signature = must(crypto.Sign(must(network.DerivePayload(payment.Transaction)), must(crypto.ToECDSA(f.walletKey.Seed()))))
	} else {
		solanaOptions.Memo, solanaOptions.FeePayer, solanaOptions.WalletPaysRent = requestID, f.broadcaster.getGasAddress(), true
		payment.Transaction = must(solana.BuildTransfer(transfer, solanaOptions))
		payment.Signature = ed25519.Sign(f.walletKey, payment.Transaction)
	}
	return &api.DeliveryRequest{Wallet: f.wallet, Payment: payment}
}

func (f *fixture) signAccountCreation(requestID string) *api.DeliveryRequest {
	return f.signPaymentWithOptions(requestID, 1, 0, solana.BuildOptions{CreatePayeeAccount: true})
}

func (f *fixture) makeRetriesDue() {
	for _, d := range f.deliveries {
		if d.nextCheckAt = (time.Time{}); !d.nextSendAt.IsZero() {
			d.nextSendAt = time.Now()
		}
	}
	if base, isBase := f.broadcaster.(*baseBroadcaster); isBase {
		base.finalityPolledAt = time.Time{}
		for _, pending := range base.batches {
			pending.nextSendAt = time.Time{}
		}
	}
}

// advanceNow runs one step as if every retry were due.
func (f *fixture) advanceNow() {
	f.makeRetriesDue()
	must(0, errors.Join(f.broadcaster.advanceDeliveries(f.Context()), f.checkSettlements(f.Context())))
}

func (f *fixture) advanceUntilIdle() {
	f.Helper()
	for stepCount := 0; len(f.deliveries) > 0; stepCount++ {
		if f.advanceNow(); stepCount == 20 {
			f.Fatalf("%d deliveries are open after %d steps, expected none", len(f.deliveries), stepCount)
		}
	}
}

func (f *fixture) readDroppedBatch() *types.Transaction {
	var call struct {
		Params []hexutil.Bytes `json:"params"`
	}
	if len(f.dropped) == 0 {
		f.Fatal("the relay has sent no transaction")
	}
	must(0, json.Unmarshal(<-f.dropped, &call))
	transaction := new(types.Transaction)
	return must(transaction, transaction.UnmarshalBinary(call.Params[0]))
}

func (f *fixture) expectPayeeBalance(expected api.Amount) {
	f.Helper()
	if balance := must(f.verifier.GetBalance(f.payee)); balance != expected {
		f.Errorf("the payee has %s, expected %s", balance, expected)
	}
}

func getProblemCode(_ any, err error) api.ProblemCode {
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return problem.Code
	}
	must(0, err)
	return ""
}

func (f *fixture) expectCode(expected, actual api.ProblemCode) {
	f.Helper()
	if actual != expected {
		f.Errorf("the problem's code is %q, expected %q", actual, expected)
	}
}

// countSuccesses runs call concurrently, and expects each failure to be overloaded.
func (f *fixture) countSuccesses(callCount int, call func(index int) api.ProblemCode) int64 {
	var group sync.WaitGroup
	var successCount atomic.Int64
	for index := range callCount {
		group.Go(func() {
			if code := call(index); code == "" {
				successCount.Add(1)
			} else {
				f.expectCode(api.ProblemOverloaded, code)
			}
		})
	}
	group.Wait()
	return successCount.Load()
}
