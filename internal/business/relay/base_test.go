package relay

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

// interceptBeforeFinality keeps the finalized block two hours old, so that each authorization expires before its block is finalized.
func (f *fixture) interceptBeforeFinality(intercept interceptor) {
	finalized := hexutil.Uint64(time.Now().Add(-2 * time.Hour).Unix())
	f.interceptCalls(func(method string, parameters []any) any {
		if method == "eth_getBlockByNumber" && parameters[0] == "finalized" {
			return object{"number": finalized, "timestamp": finalized}
		}
		return intercept(method, parameters)
	})
}

// tryAdvancing is advanceNow for a server whose errors are expected.
func (f *fixture) tryAdvancing(stepCount int) {
	for range stepCount {
		f.makeRetriesDue()
		_ = f.broadcaster.advanceDeliveries(f.Context())
	}
}

func TestRejectedBatchIsReplaced(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.interceptCalls(func(method string, parameters []any) any {
		var transaction types.Transaction
		if method == "eth_sendRawTransaction" && transaction.UnmarshalBinary(hexutil.MustDecode(parameters[0].(string))) == nil &&
			transaction.Gas() > gasPerBatch+4*gasPerAuthorization {
			return rpcError{-32000, "insufficient funds for gas * price + value"}
		}
		return nil
	})
	f.acceptPayments(8)
	f.tryAdvancing(2)
	f.losePower()
	f.tryAdvancing(12)
	f.expectPayeeBalance(8)
}

func TestReplacedBatchInABlockIsChargedOnce(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	var firstTransaction atomic.Value
	f.interceptCalls(func(method string, parameters []any) any {
		if method != "eth_sendRawTransaction" {
			return nil
		}
		firstTransaction.CompareAndSwap(nil, parameters[0])
		return rpcError{-32000, "internal error"}
	})
	f.acceptPayments(8)
	f.tryAdvancing(minRejectionCount + 1)
	f.restoreServer()
	must(chainrpc.Call[string](f.Context(), f.rpc, "eth_sendRawTransaction", firstTransaction.Load()))
	f.advanceUntilIdle()
	f.expectPayeeBalance(8)
	if account := f.accounts["acme"]; account.spent != 0 || account.reserved != 0 || f.reservedFees != 0 {
		t.Errorf("the business has spent %d and reserved %d, expected nothing, because the verifier charges no gas", account.spent, account.reserved)
	}
}

func TestPaymentOfADroppedBlockIsSentAgainBeforeFinality(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.isDropping.Store(true)
	d := must(f.acceptDelivery(f.signPayment("order", 1)))
	f.advanceNow()
	// The server reports a block that the verifier does not have.
	receipt := object{"transactionHash": f.readDroppedBatch().Hash(), "blockNumber": hexutil.Uint64(time.Now().Unix()), "gasUsed": "0x7", "effectiveGasPrice": "0x1"}
	receipt["logs"] = []object{{"address": common.Address(f.manifest.Base.Token), "topics": []any{
		settlement.AuthorizationUsedTopic, common.BytesToHash(convertAddress(d.Wallet).Bytes()), common.Hash(getAuthorization(d).Nonce),
	}}}
	f.interceptBeforeFinality(func(method string, _ []any) any {
		return map[string]any{"eth_getTransactionCount": "0x1", "eth_getTransactionReceipt": receipt}[method]
	})
	if f.advanceNow(); d.TransactionID == "" || d.account.spent != 7 {
		t.Fatalf("the payment is in transaction %q for %d wei, expected one for 7", d.TransactionID, d.account.spent)
	}
	must(0, f.store.syncChanges())
	f.losePower()
	f.isDropping.Store(false)
	f.interceptBeforeFinality(func(string, []any) any { return nil })
	f.tryAdvancing(2)
	f.expectPayeeBalance(1)
	if spent := f.accounts["acme"].spent; spent != 0 {
		t.Errorf("the business has spent %d wei, expected the refund of the dropped block's fee", spent)
	}
}

func TestLaggingTransactionCountCostsNoFee(t *testing.T) {
	for name, receipt := range map[string]any{"with the receipt": nil, "without the receipt": nullResult} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, api.ChainBase)
			var isLagging atomic.Bool
			f.interceptBeforeFinality(func(method string, _ []any) any {
				if !isLagging.Load() {
					return nil
				}
				return map[string]any{"eth_getTransactionCount": "0x0", "eth_getTransactionReceipt": receipt}[method]
			})
			f.acceptPayments(1)
			f.tryAdvancing(2)
			f.acceptPayments(2)
			isLagging.Store(true)
			f.tryAdvancing(1)
			isLagging.Store(false)
			for _, pending := range f.broadcaster.(*baseBroadcaster).batches {
				pending.nonceUsedAt = time.Now().Add(-receiptTimeout)
			}
			f.tryAdvancing(3)
			f.expectPayeeBalance(2)
			if spent := f.accounts["acme"].spent; spent != 0 {
				t.Errorf("the business has spent %d wei, expected 0, because the verifier charges no gas", spent)
			}
		})
	}
}

func TestWaitForFinalityHoldsNoRequest(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.interceptBeforeFinality(func(string, []any) any { return nil })
	request := f.signPayment("order", 1)
	request.HonorsRetryAfter = true
	must(f.acceptDelivery(request))
	f.tryAdvancing(2)
	if state := must(f.handleRequest(request)); state.TransactionID == "" || state.RetryAfterSeconds != maxRetryAfterSeconds {
		t.Errorf("the state is %+v, expected a transaction and a delay of %d s", state, maxRetryAfterSeconds)
	}
	request = f.signPayment("unsent", 1)
	request.HonorsRetryAfter = f.relay.waitingRequests.TryAcquire(maxWaitingRequests)
	if state := must(f.handleRequest(request)); state.RetryAfterSeconds != minRetryAfterSeconds {
		t.Errorf("the state is %+v beside %d waiting requests, expected a delay of %d s", state, maxWaitingRequests, minRetryAfterSeconds)
	}
}
