package relay

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
)

func (f *fixture) getFee() uint64 {
	return map[api.Chain]uint64{api.ChainSolana: solanaSignatureFee, api.ChainBase: f.settings.MaxFee}[f.chain]
}

func (f *fixture) setGasBalance(balance uint64) {
	f.interceptCalls(func(method string, _ []any) any {
		return map[string]any{"eth_getBalance": hexutil.Uint64(balance), "getBalance": object{"value": balance + systemAccountRent}}[method]
	})
}

func (f *fixture) acceptPayments(count int) {
	for index := range count {
		must(f.acceptDelivery(f.signPayment(fmt.Sprint("payment-", index), 1)))
	}
}

func TestOneBusinessLeavesGasForOthers(t *testing.T) {
	runOnBothChains(t, func(f *fixture) {
		f.setGasBalance(20 * f.getFee())
		f.isDropping.Store(true)
		f.acceptPayments(50)
		if f.advanceNow(); f.reservedFees == 0 || f.reservedFees > 17*f.getFee() {
			f.Errorf("the business holds %d fees of the gas balance, expected 1 to 17", f.reservedFees/f.getFee())
		}
		f.expectCode(api.ProblemOverloaded, getProblemCode(f.requestPreflight("own", 1)))
		f.wallet = f.proveWallet("other", f.wallet.Address, 1, 2, 3)
		f.expectCode("", getProblemCode(f.requestPreflight("other", 1)))
		f.isDropping.Store(false)
		f.advanceUntilIdle()
		f.expectPayeeBalance(50)
	})
}

func TestPreflightsOfAllBusinessesShareTheGasBalance(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.setGasBalance(3 * f.getFee())
	for index, expected := range []api.ProblemCode{"", "", "", api.ProblemOverloaded} {
		f.wallet = f.proveWallet(fmt.Sprint("business-", index), f.wallet.Address, 1, 2, 3)
		f.expectCode(expected, getProblemCode(f.requestPreflight(fmt.Sprint(index), 1)))
	}
}

func TestBatchCostsAtMostTheGasBalance(t *testing.T) {
	f := newFixture(t, api.ChainBase)
	f.setGasBalance(3 * f.getFee())
	f.isDropping.Store(true)
	f.acceptPayments(20)
	f.advanceNow()
	if gas := f.readDroppedBatch().Gas(); gas > gasPerBatch+3*gasPerAuthorization {
		t.Errorf("the batch has %d units of gas, expected those of at most 3 payments", gas)
	}
}

func TestMaxFeeIncludesTheL1DataFee(t *testing.T) {
	for percentage, expected := range map[uint64]api.ProblemCode{20: "", 50: api.ProblemGasUnavailable} {
		t.Run(fmt.Sprint(percentage), func(t *testing.T) {
			f := newFixture(t, api.ChainBase)
			l1Fee := f.getFee() * percentage / 100
			f.interceptCalls(func(method string, parameters []any) any {
				if method == "eth_call" && parameters[0].(object)["to"] == "0x420000000000000000000000000000000000000F" {
					return common.BigToHash(new(big.Int).SetUint64(l1Fee))
				}
				return map[string]any{"eth_maxPriorityFeePerGas": hexutil.Uint64(1e12)}[method]
			})
			f.expectCode(expected, getProblemCode(f.requestPreflight("order", 1)))
			f.isDropping.Store(true)
			f.acceptPayments(1)
			f.advanceNow()
			if cost := f.readDroppedBatch().Cost().Uint64() + l1Fee; cost > f.getFee() {
				t.Errorf("the payment may cost %d, expected at most %d", cost, f.getFee())
			}
		})
	}
}

func TestPaymentOlderThanStoredResultsIsNotChargedAgain(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	request := f.signPayment("old", 1)
	request.Payment.CreatedAt = time.Now().Add(-(retentionDays + 1) * dayLength)
	f.expectCode(api.ProblemInvalidRequest, getProblemCode(f.acceptDelivery(request)))
	request.Payment.DecidedAt = time.Now()
	f.expectCode("", getProblemCode(f.acceptDelivery(request)))
}

func TestResultOutlivesALowerMaxFee(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	request := f.signPayment("order", 1)
	must(f.acceptDelivery(request))
	f.advanceUntilIdle()
	f.settings.MaxFee = solanaSignatureFee - 1
	if state := must(f.handleRequest(request)); state.Outcome != api.OutcomeSettled {
		t.Errorf("the state is %+v, expected settled", state)
	}
}

func (f *fixture) handleRequest(request *api.DeliveryRequest) (api.Settlement, error) {
	return f.relay.handleDelivery(f.Context(), request)
}
