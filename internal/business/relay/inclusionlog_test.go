package relay

import (
	"bytes"
	"encoding/json"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

// isCallOf reports whether an eth_call has the selector of function, at any depth.
func isCallOf(function, method string, parameters []any) bool {
	return method == "eth_call" && strings.Contains(parameters[0].(object)["data"].(string), common.Bytes2Hex(chainrpc.ContractABI.Methods[function].ID))
}

// serveInitialBalance answers reads of the wallet's USDC as a backend does that has stopped at block 1.
func (f *fixture) serveInitialBalance() {
	aggregate, account := chainrpc.ContractABI.Methods["aggregate"], ""
	var answer struct{ Result object }
	if f.chain == api.ChainSolana {
		account = api.Address{Chain: api.ChainSolana, Bytes: f.solanaNetwork.DeriveAccount(f.wallet.Address)}.String()
		response, body := httptest.NewRecorder(), must(json.Marshal(object{"jsonrpc": "2.0", "id": 1, "method": "getAccountInfo", "params": []string{account}}))
		mockchain.NewHandler(f.verifier).ServeHTTP(response, httptest.NewRequestWithContext(f.Context(), "POST", "/solana", bytes.NewReader(body)))
		must(0, json.Unmarshal(response.Body.Bytes(), &answer))
		answer.Result["context"] = object{"slot": 1}
	}
	f.interceptCalls(func(method string, parameters []any) any {
		switch {
		case method == "getAccountInfo" && parameters[0] == account:
			return answer.Result
		case isCallOf("aggregate", method, parameters) && !isCallOf("aggregate3", method, parameters):
			balance := api.NewUnits(uint64(100 * api.Dollar))
			return hexutil.Bytes(must(aggregate.Outputs.Pack(uint64(1), [][]byte{common.LeftPadBytes(balance.Int().Bytes(), common.HashLength)})))
		}
		return nil
	})
}

func TestBalanceOfALaggingBackendPassesNoFundsTwice(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.requestPreflight("first", 60*api.Dollar))
		f.serveInitialBalance()
		must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
		f.advanceUntilIdle()
		f.usdcBalances.entries.Purge()
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
		f.restoreServer()
		f.usdcBalances.entries.Purge()
		f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
	})
}

func TestBalanceOfALaggingBackendPassesNoFundsTwiceAfterARestart(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	must(f.requestPreflight("first", 60*api.Dollar))
	f.serveInitialBalance()
	d := must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
	if f.tryAdvancing(2); d.TransactionID == "" {
		t.Fatal("the payment is in no block")
	}
	must(0, f.store.syncChanges())
	f.losePower()
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	f.restoreServer()
	f.usdcBalances.entries.Purge()
	f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
}

func TestBalanceOfALaggingBackendPassesNoFundsTwiceAfterFinalityAndARestart(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		must(f.requestPreflight("first", 60*api.Dollar))
		f.serveInitialBalance()
		must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
		f.advanceUntilIdle()
		must(0, f.store.syncChanges())
		f.losePower()
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
		f.restoreServer()
		f.usdcBalances.entries.Purge()
		f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
	})
}

func TestBalanceOfALaggingBackendPassesNoFundsTwiceAfterAUsedAuthorization(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	must(f.requestPreflight("first", 60*api.Dollar))
	request := f.signPayment("first", 60*api.Dollar)
	d := must(f.acceptDelivery(request))
	f.verifier.Submit(chainapi.SignedTransaction{Chain: api.ChainBase, Message: request.Payment.Transaction, Signature: request.Payment.Signature})
	f.expectPayeeBalance(60 * api.Dollar)
	f.serveInitialBalance()
	for range minRejectionCount {
		must(f.broadcaster.(*baseBroadcaster).selectExecutable(f.Context(), []*delivery{d}))
	}
	f.usdcBalances.entries.Purge()
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	f.restoreServer()
	f.usdcBalances.entries.Purge()
	f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
}

func TestBalanceOfALaggingBackendPassesNoFundsTwiceAfterASettlementCheck(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	must(f.requestPreflight("first", 60*api.Dollar))
	f.serveInitialBalance()
	serveBalance := *f.interceptor.Load()
	f.interceptCalls(func(method string, parameters []any) any {
		if method == "getSlot" { // The history then comes from a later slot than the check's start.
			return 1
		}
		return serveBalance(method, parameters)
	})
	d := must(f.acceptDelivery(f.signPayment("first", 60*api.Dollar)))
	f.tryAdvancing(1)
	d.recordRejections("This transaction has already been processed")
	if must(0, f.checkSettlements(f.Context())); d.result.Outcome != api.OutcomeSettled {
		t.Fatalf("the result is %+v, expected settled", d.result)
	}
	f.usdcBalances.entries.Purge()
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	must(0, f.store.syncChanges())
	f.losePower()
	f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("second", 60*api.Dollar)))
	f.restoreServer()
	f.usdcBalances.entries.Purge()
	f.expectCode("", getProblemCode(f.requestPreflight("third", 40*api.Dollar)))
}

func TestBalanceOfALaggingBackendPassesNoRentTwice(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	walletAccount := api.Address{Chain: api.ChainSolana, Bytes: solana.NewForNetwork(f.manifest.Solana).DeriveAccount(f.wallet.Address)}
	requestPreflight := func(requestID string, balanceSlot uint64) api.ProblemCode {
		f.interceptCalls(func(method string, parameters []any) any {
			switch {
			case method == "getAccountInfo" && parameters[0] != walletAccount.String():
				return object{"value": nil}
			case method == "getBalance" && parameters[0] == f.wallet.Address.String():
				return object{"context": object{"slot": balanceSlot}, "value": systemAccountRent + solana.TokenAccountRent}
			}
			return nil
		})
		f.usdcBalances.entries.Purge()
		intent := api.Intent{Asset: api.AssetUSDC, Payee: f.payee, Amount: 1}
		return getProblemCode(f.relay.handlePreflight(f.Context(), &api.PreflightRequest{Wallet: f.wallet, RequestID: requestID, Intent: intent, CreatePayeeAccount: true}))
	}
	f.expectCode("", requestPreflight("first", 1))
	f.recordInclusion(must(f.acceptDelivery(f.signAccountCreation("first"))), "included", 2)
	f.expectCode(api.ProblemOverloaded, requestPreflight("second", 1))
	f.expectCode("", requestPreflight("third", 2))
}

func TestStoredBlockThatTheChainNeverReachesExpires(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	f.store.applyChanges(changeSet{f.formatFinalBlockKey(): finalBlockRecord{1 << 60, time.Now().Add(-maxInclusionAge - time.Second)}})
	must(0, f.store.syncChanges())
	f.losePower()
	f.expectCode("", getProblemCode(f.requestPreflight("first", api.Dollar)))
	f.recordFinalBlock(7, changeSet{})
	if f.recordFinalBlock(6, changeSet{}); f.finalBlock.Block != 7 {
		t.Errorf("the final block is %d, expected 7", f.finalBlock.Block)
	}
}

func TestReadIsBackdatedToTheFirstInclusionThatItLacks(t *testing.T) {
	log, wallet, now := newInclusionLog(), api.Address{Chain: api.ChainBase}, time.Now()
	log.addInclusion(wallet, 1000, now.Add(-maxInclusionAge-time.Second))
	log.addInclusion(wallet, 7, now.Add(-3*time.Second))
	log.addInclusion(wallet, 9, now.Add(-2*time.Second))
	log.addInclusion(wallet, 7, now.Add(-time.Second))
	log.addInclusion(api.Address{Chain: api.ChainSolana}, 20, now.Add(-time.Minute))
	for block, expectedAge := range map[uint64]time.Duration{6: 3 * time.Second, 7: 2 * time.Second, 8: 2 * time.Second, 9: 0} {
		if age := now.Sub(log.backdateRead(wallet, block, now)); age != expectedAge {
			t.Errorf("a read of block %d has the age %s, expected %s", block, age, expectedAge)
		}
	}
}
