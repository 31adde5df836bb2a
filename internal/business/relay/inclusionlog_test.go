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
	"github.com/cuvane/cuvane/internal/dev/mockchain"
)

// serveInitialBalance answers reads of the wallet's USDC as a backend does that has stopped at block 1.
func (f *fixture) serveInitialBalance() {
	aggregate, account := chainrpc.ContractABI.Methods["aggregate"], ""
	var answer struct{ Result object }
	if solana, isSolana := f.broadcaster.(*solanaBroadcaster); isSolana {
		account = api.Address{Chain: api.ChainSolana, Bytes: solana.network.DeriveAccount(f.wallet.Address)}.String()
		response, body := httptest.NewRecorder(), must(json.Marshal(object{"jsonrpc": "2.0", "id": 1, "method": "getAccountInfo", "params": []string{account}}))
		mockchain.NewHandler(f.verifier).ServeHTTP(response, httptest.NewRequestWithContext(f.Context(), "POST", "/solana", bytes.NewReader(body)))
		must(0, json.Unmarshal(response.Body.Bytes(), &answer))
		answer.Result["context"] = object{"slot": 1}
	}
	f.interceptCalls(func(method string, parameters []any) any {
		switch {
		case method == "getAccountInfo" && parameters[0] == account:
			return answer.Result
		case method == "eth_call" && strings.HasPrefix(parameters[0].(object)["data"].(string), hexutil.Encode(aggregate.ID)):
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
