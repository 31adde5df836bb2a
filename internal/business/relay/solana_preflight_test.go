package relay

import (
	"fmt"
	"testing"
	"time"

	bin "github.com/gagliardetto/binary"
	solanago "github.com/gagliardetto/solana-go"
	"github.com/gagliardetto/solana-go/programs/token"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestPayeeMustOwnItsTokenAccount(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	payeeAccount := solanago.PublicKey(solana.NewForNetwork(f.manifest.Solana).DeriveAccount(f.payee))
	// In the second case the payee is itself a token account, and someone has created an associated account for it.
	for _, address := range []string{payeeAccount.String(), f.payee.String()} {
		f.interceptCalls(func(method string, parameters []any) any {
			if method != "getAccountInfo" || parameters[0] != address {
				return nil
			}
			data := must(bin.MarshalBin(token.Account{Owner: solanago.PublicKey{9}, State: token.Initialized}))
			return object{"value": object{"owner": solanago.TokenProgramID, "data": []any{data, "base64"}}}
		})
		f.expectCode(api.ProblemTransferBlocked, getProblemCode(f.requestPreflight("order", api.Dollar)))
	}
	f.restoreServer()
	f.expectCode("", getProblemCode(f.requestPreflight("order", api.Dollar)))
}

func TestConcurrentPaymentsShareTheRent(t *testing.T) {
	f := newFixture(t, api.ChainSolana)
	walletAccount := solanago.PublicKey(solana.NewForNetwork(f.manifest.Solana).DeriveAccount(f.wallet.Address))
	f.interceptCalls(func(method string, parameters []any) any {
		switch {
		case method == "getAccountInfo" && parameters[0] != walletAccount.String():
			return object{"value": nil}
		case method == "getBalance" && parameters[0] == f.wallet.Address.String():
			return object{"value": systemAccountRent + 2*solana.TokenAccountRent}
		}
		return nil
	})
	for index, expected := range []api.ProblemCode{"", "", api.ProblemOverloaded} {
		intent := api.Intent{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9, byte(index)}}, Amount: 1}
		request := &api.PreflightRequest{Wallet: f.wallet, RequestID: fmt.Sprint(index), Intent: intent, CreatePayeeAccount: true}
		if f.expectCode(expected, getProblemCode(f.relay.handlePreflight(f.Context(), request))); index == 0 {
			f.payee = intent.Payee
			must(f.acceptDelivery(f.signAccountCreation(request.RequestID)))
			f.losePower()
		}
	}
}

func TestPreflightFollowsTheSlotDuration(t *testing.T) {
	for headAge, isAccepted := range map[time.Duration]bool{0: true, 10 * time.Second: false} {
		t.Run(headAge.String(), func(t *testing.T) {
			f := newFixture(t, api.ChainSolana)
			f.interceptCalls(func(method string, _ []any) any {
				return object{"getRecentPerformanceSamples": []object{{"numSlots": 600, "samplePeriodSecs": 60}}, "getBlockTime": time.Now().Add(-headAge).Unix()}[method]
			})
			if plan, err := f.requestPreflight("order", api.Dollar); (err == nil) != isAccepted || isAccepted && plan.SlotDurationMilliseconds != 100 {
				t.Errorf("the preflight gives %+v and %v, expected isAccepted = %t with slots of 100 ms", plan, err, isAccepted)
			}
		})
	}
}
