package relay

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	bin "github.com/gagliardetto/binary"
	solanago "github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var modelSeedCount = flag.Uint64("model-seeds", 6, "the number of seeds of TestPreflightsNeverPassForMoreThanTheWalletCanPay on each chain")

const (
	modelStepCount = 300
	// modelValidity is the lifetime of the model's authorizations.
	modelValidity = time.Minute
)

// serveOverPipes makes new RPC clients reach handler without a socket, so that the clock of a synctest bubble advances.
// The test must not be parallel.
func serveOverPipes(t *testing.T, handler http.Handler) (serverURL string) {
	transport := http.DefaultTransport.(*http.Transport)
	dial := transport.DialContext
	t.Cleanup(func() { transport.DialContext = dial })
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		context.AfterFunc(t.Context(), func() { _ = server.Close() })
		go func() {
			for reader := bufio.NewReader(server); ; {
				request, err := http.ReadRequest(reader)
				if err != nil {
					return
				}
				recorder := httptest.NewRecorder()
				handler.ServeHTTP(recorder, request)
				response := recorder.Result()
				response.ContentLength = int64(recorder.Body.Len())
				_ = response.Write(server) // It closes the body, and the next read fails after an error.
			}
		}()
		return client, nil
	}
	return "http://127.0.0.1"
}

type modelPayment struct {
	request              *api.DeliveryRequest
	rent                 uint64
	expiresAt, deliverAt time.Time
	// isChecked says that it has passed a preflight.
	isChecked, isDelivered bool
	// blockIndex is the index in fundsByBlock of the block that has executed it, or 0.
	blockIndex int
}

// holdModel has one wallet, whose payments each have their own payee. The verifier is the truth, and each second is a block.
type holdModel struct {
	*fixture
	random   *rand.Rand
	payments []*modelPayment
	// depositedRent is what the wallet has received in lamports.
	depositedRent uint64
	passedCount   int

	// The server's goroutines read the fields below, between the test's writes.
	walletAccount string
	// fundsByBlock has the wallet's funds at the end of each block from firstBlock on.
	firstBlock   uint64
	fundsByBlock []heldFunds
	// usdcLag and rentLag are in blocks.
	usdcLag, rentLag int
	areStatusesLost  bool
	mutex            sync.Mutex
	servedBalance    uint64
}

func (m *holdModel) isExecuted(payment *modelPayment) bool {
	return must(m.verifier.GetBalance(payment.request.Payment.Intent.Payee)) > 0
}

func (m *holdModel) getFunds() heldFunds {
	funds := heldFunds{uint64(must(m.verifier.GetBalance(m.wallet.Address))), m.depositedRent}
	for _, payment := range m.payments {
		if m.isExecuted(payment) {
			funds.rent -= payment.rent
		}
	}
	return funds
}

func (m *holdModel) endBlocks(count int) {
	for _, payment := range m.payments {
		if payment.blockIndex == 0 && m.isExecuted(payment) {
			payment.blockIndex = len(m.fundsByBlock)
		}
	}
	m.fundsByBlock = append(m.fundsByBlock, slices.Repeat([]heldFunds{m.getFunds()}, count)...)
	time.Sleep(time.Duration(count) * time.Second)
}

func (m *holdModel) getLaggingFunds(lag int) (_ heldFunds, block uint64) {
	index := max(len(m.fundsByBlock)-1-lag, 0)
	return m.fundsByBlock[index], m.firstBlock + uint64(index)
}

func (m *holdModel) answerWithFaults(method string, parameters []any) any {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	funds, block := m.getLaggingFunds(m.usdcLag)
	switch {
	case method == "getAccountInfo" && parameters[0] == m.walletAccount:
		m.servedBalance = funds.amount
		data := must(bin.MarshalBin(token.Account{Amount: funds.amount, State: token.Initialized}))
		return object{"context": object{"slot": block}, "value": object{"owner": solanago.TokenProgramID, "data": []any{data, "base64"}}}
	case isCallOf("aggregate", method, parameters) && !isCallOf("aggregate3", method, parameters):
		m.servedBalance = funds.amount
		balance := api.NewUnits(funds.amount)
		return hexutil.Bytes(must(chainrpc.ContractABI.Methods["aggregate"].Outputs.Pack(block, [][]byte{balance.Int().PaddedBytes(common.HashLength)})))
	case method == "getAccountInfo" && m.payee.Bytes[0] == 1: // This payee has no token account.
		return object{"value": nil}
	case method == "getBalance" && parameters[0] == m.wallet.Address.String():
		funds, block = m.getLaggingFunds(m.rentLag)
		return object{"context": object{"slot": block}, "value": systemAccountRent + funds.rent}
	case m.areStatusesLost && method == "getSignatureStatuses" && len(parameters) == 1:
		return object{"value": make([]any, len(parameters[0].([]any)))}
	case m.areStatusesLost && method == "eth_getTransactionReceipt":
		return nullResult
	case m.isDropping.Load() && len(m.dropped) > 0:
		<-m.dropped
	case m.areStatusesLost && method == "sendTransaction" && m.isProcessed(parameters[0].(string)):
		return rpcError{-32002, "Transaction simulation failed: This transaction has already been processed"}
	}
	return nil
}

func (m *holdModel) isProcessed(encodedTransaction string) bool {
	message := must(must(solanago.TransactionFromBase64(encodedTransaction)).Message.MarshalBinary())
	return slices.ContainsFunc(m.payments, func(payment *modelPayment) bool {
		return slices.Equal(payment.request.Payment.Transaction, message) && m.isExecuted(payment)
	})
}

// addPayment signs a payment, unless isChecked is set and its preflight fails.
func (m *holdModel) addPayment(amount api.Amount, isChecked, createsAccount bool) (isAdded bool) {
	requestID, payment := fmt.Sprint("order-", len(m.payments)), &modelPayment{isChecked: isChecked, deliverAt: time.Now()}
	if m.payee.Bytes = [32]byte{2, byte(len(m.payments)), byte(len(m.payments) >> 8)}; createsAccount {
		m.payee.Bytes[0], payment.rent = 1, solana.TokenAccountRent
	}
	if isChecked {
		intent := api.Intent{Asset: api.AssetUSDC, Payee: m.payee, Amount: amount}
		if _, err := m.relay.handlePreflight(m.Context(), &api.PreflightRequest{Wallet: m.wallet, RequestID: requestID, Intent: intent, CreatePayeeAccount: true}); err != nil {
			return false
		}
		m.passedCount++
		payment.deliverAt = time.Now().Add(time.Duration(m.random.IntN(4)) * time.Second)
	}
	options, validity := solana.BuildOptions{CreatePayeeAccount: createsAccount}, modelValidity
	if m.chain == api.ChainSolana {
		options.Blockhash, validity = must(m.rpc.FetchBlockhash(m.Context())), mockchain.BlockhashLifetime*time.Second
	}
	payment.request, payment.expiresAt = m.signPaymentWithOptions(requestID, amount, validity, options), time.Now().Add(validity)
	if m.payments = append(m.payments, payment); isChecked {
		m.checkInvariant(createsAccount)
	}
	return true
}

// checkInvariant follows a passed preflight. The wallet must be able to pay all checked payments that can still execute, and
// each other delivery that the reported balance covers. The exception is the known bug of
// TestUncheckedDeliveryLeavesTheFundsOfACheckedPayment: the server reports neither the status of an unchecked payment, nor
// the deposit that has funded it.
func (m *holdModel) checkInvariant(needsRent bool) {
	var owed heldFunds
	for _, payment := range m.payments {
		amount := uint64(payment.request.Payment.Intent.Amount)
		if m.areStatusesLost && !payment.isChecked && amount > m.servedBalance && payment.blockIndex >= max(len(m.fundsByBlock)-m.usdcLag, 1) {
			return
		}
		if time.Now().Before(payment.expiresAt) && !m.isExecuted(payment) && (payment.isChecked || payment.isDelivered && amount <= m.servedBalance) {
			owed = heldFunds{owed.amount + amount, owed.rent + payment.rent}
		}
	}
	if funds := m.getFunds(); owed.amount > funds.amount || needsRent && owed.rent > funds.rent {
		m.Fatalf("block %d: the preflight of payment %d passes for a total of %+v, and the wallet has %+v", len(m.fundsByBlock), len(m.payments)-1, owed, funds)
	}
}

func (m *holdModel) advanceRelay() {
	for _, payment := range m.payments {
		if !payment.isDelivered && !payment.deliverAt.After(time.Now()) {
			must(m.acceptDelivery(payment.request))
			payment.isDelivered = true
		}
	}
	_ = m.broadcaster.advanceDeliveries(m.Context()) // The server's faults cause errors.
	_ = m.checkSettlements(m.Context())
}

func (m *holdModel) applyRandomEvent() {
	amount, lags := api.Amount(1+m.random.IntN(10))*10*api.Dollar, []int{0, 0, 2, 5, 25, 100}
	switch event := m.random.IntN(100); {
	case event < 6:
		must(m.verifier.Fund(m.wallet.Address, amount))
	case event < 8:
		m.depositedRent += solana.TokenAccountRent
	case event < 12:
		m.usdcLag, m.rentLag = lags[m.random.IntN(len(lags))], lags[m.random.IntN(len(lags))]
	case event < 15:
		m.areStatusesLost = !m.areStatusesLost
	case event < 18:
		m.isDropping.Store(!m.isDropping.Load())
	case event < 20:
		m.losePower()
	case event < 21: // The relay is down while another sender executes a payment in the last second of its validity.
		m.advanceRelay()
		if index := slices.IndexFunc(m.payments, m.mayBeSentByAnother); index >= 0 && !slices.ContainsFunc(m.payments, func(p *modelPayment) bool { return !p.isDelivered }) {
			m.endBlocks(int(time.Until(m.payments[index].expiresAt)/time.Second) - 1)
			m.submitPayment(m.payments[index])
			m.endBlocks(2)
			m.losePower()
		}
	case event < 23:
		if index := slices.IndexFunc(m.payments, m.mayBeSentByAnother); index >= 0 {
			m.submitPayment(m.payments[index])
		}
	case event < 25:
		m.addPayment(amount+api.Amount(m.random.IntN(2))*api.Amount(m.getFunds().amount), false, false)
	case event < 28 && len(m.payments) > 0: // A client repeats a delivery.
		if payment := m.payments[m.random.IntN(len(m.payments))]; payment.isDelivered {
			must(m.acceptDelivery(payment.request))
		}
	default:
		m.addPayment(amount, true, m.chain == api.ChainSolana && m.random.IntN(2) == 0)
	}
}

// mayBeSentByAnother is false on Solana, where a payment needs the relay's signature.
func (m *holdModel) mayBeSentByAnother(payment *modelPayment) bool {
	return m.chain == api.ChainBase && payment.isChecked && payment.isDelivered && time.Until(payment.expiresAt) > time.Second && !m.isExecuted(payment)
}

func (m *holdModel) submitPayment(payment *modelPayment) {
	m.verifier.Submit(chainapi.SignedTransaction{Chain: m.chain, Message: payment.request.Payment.Transaction, Signature: payment.request.Payment.Signature})
}

func runHoldModel(t *testing.T, chain api.Chain, seed uint64) (passedCount int) {
	f := newFixtureWithServer(t, chain, func(handler http.Handler) string { return serveOverPipes(t, handler) })
	m := &holdModel{fixture: f, random: rand.New(rand.NewPCG(seed, uint64(chain))), depositedRent: solana.TokenAccountRent, firstBlock: uint64(time.Now().Unix())}
	if chain == api.ChainSolana {
		m.walletAccount = solanago.PublicKey(solana.NewForNetwork(f.manifest.Solana).DeriveAccount(f.wallet.Address)).String()
	}
	m.endBlocks(1)
	f.interceptCalls(m.answerWithFaults)
	for range modelStepCount {
		m.applyRandomEvent()
		m.advanceRelay()
		m.endBlocks(1)
	}
	// Without faults, no hold outlasts its payment.
	m.usdcLag, m.areStatusesLost = 0, false
	m.isDropping.Store(false)
	must(m.verifier.Fund(m.wallet.Address, api.Dollar))
	const drainStepCount = (chainrpc.MaxConfirmationAge + maxInclusionAge + time.Minute) / maxBalanceAge
	for range drainStepCount {
		m.advanceRelay()
		m.endBlocks(int(maxBalanceAge / time.Second))
	}
	// A funded payment passes beside an unfunded, unchecked one, from its minRejectionCount-th rejection until after its expiry.
	m.addPayment(api.Amount(m.getFunds().amount)+1, false, false)
	for range minRejectionCount {
		m.advanceRelay()
		m.endBlocks(int(2 * minRetryDelay / time.Second))
	}
	for step := range drainStepCount {
		if m.advanceRelay(); !m.addPayment(1, true, false) {
			t.Fatalf("a funded preflight fails %s after an unfunded delivery", step*maxBalanceAge)
		}
		m.endBlocks(int(maxBalanceAge/time.Second) / 2)
		m.advanceRelay()
		m.endBlocks(int(maxBalanceAge/time.Second) / 2)
	}
	for range 3 {
		m.advanceRelay()
		m.endBlocks(int(maxBalanceAge / time.Second))
	}
	if balance := m.getFunds().amount; !m.addPayment(api.Amount(balance), true, false) {
		t.Errorf("the preflight for the whole balance of %d fails after all payments have expired", balance)
	}
	return m.passedCount
}

// clearSyncPools drops Pebble's pooled channels, which must neither enter nor leave a synctest bubble. A sync.Pool keeps
// its items for one collection.
func clearSyncPools() {
	runtime.GC()
	runtime.GC()
}

func TestPreflightsNeverPassForMoreThanTheWalletCanPay(t *testing.T) {
	slowtest.SkipIfShort(t)
	defer clearSyncPools()
	for _, chain := range []api.Chain{api.ChainSolana, api.ChainBase} {
		for seed := range *modelSeedCount {
			t.Run(fmt.Sprint(chain, "/", seed), func(t *testing.T) {
				clearSyncPools()
				synctest.Test(t, func(t *testing.T) { t.Logf("%d preflights have passed", runHoldModel(t, chain, seed)) })
			})
		}
	}
}
