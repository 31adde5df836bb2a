package settlement

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

func TestEmptyPageDoesNotProveExpiry(t *testing.T) {
	for feePayer, expected := range map[api.Address]Outcome{{}: Settled, {Chain: api.ChainSolana, Bytes: [32]byte{9}}: Unknown} {
		for _, visibleCount := range []int{0, 2} {
			options := solanachain.BuildOptions{FeePayer: feePayer}
			m, payment := newMockSolana(solanaTransfer.Wallet), newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, options)), 64)
			m.executeSimilarTransfers(options)
			m.executeMessage(payment.Transaction, 1, nil)
			m.executeSimilarTransfers(options)
			checker := must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil))
			m.hiddenCount.Store(int32(len(m.history) - visibleCount))
			expectOutcome(t, checker, payment, solanaTransfer.Wallet, expected)
			m.hiddenCount.Store(0)
			expectOutcome(t, checker, payment, solanaTransfer.Wallet, Settled)
		}
	}
}

func TestEvidenceThatAHistoryIsComplete(t *testing.T) {
	for name, test := range map[string]struct {
		asset           string
		oldestBlockTime any
		isAccountNew    bool
		expected        Outcome
	}{
		"old entry":                      {api.AssetUSDC, signedAt - 3601, false, Expired},
		"entry without a time":           {api.AssetUSDC, 0, false, Unknown},
		"no token account":               {api.AssetUSDC, nil, false, Expired},
		"token account is created later": {api.AssetUSDC, signedAt + 1, true, Expired},
		"no SOL account":                 {api.AssetSOL, nil, false, Unknown},
		"SOL account is created later":   {api.AssetSOL, signedAt + 1, true, Unknown},
		"SOL account is created earlier": {api.AssetSOL, signedAt - 1, true, Expired},
	} {
		t.Run(name, func(t *testing.T) {
			withdrawal := &api.Withdrawal{Asset: test.asset, Payee: solanaTransfer.Payee, Units: api.NewUnits(5)}
			transfer, m := chain.NewWithdrawalTransfer(solanaTransfer.Wallet, withdrawal), newMockSolana(solanaTransfer.Wallet)
			payment := newPayment(transfer, must(solanachain.BuildTransfer(transfer, solanachain.BuildOptions{})), 64)
			payment.Withdrawal = withdrawal
			if test.asset == api.AssetSOL {
				m.account = solanaTransfer.Wallet.String()
			}
			if test.oldestBlockTime != nil {
				m.executeSimilarTransfers(solanachain.BuildOptions{})
				if !test.isAccountNew {
					m.hiddenCount.Store(1)
				}
				m.history[len(m.history)-1-int(m.hiddenCount.Load())]["blockTime"] = test.oldestBlockTime
			}
			expectOutcome(t, must(NewChecker(t.Context(), manifest, startServer(t, m.methods), "", nil)), payment, transfer.Wallet, test.expected)
		})
	}
}

func TestPaymentWithALostOutcomeIsUnknown(t *testing.T) {
	checker := must(NewChecker(t.Context(), manifest, startServer(t, newMockSolana(solanaTransfer.Wallet).methods), "", nil))
	for _, transaction := range [][]byte{must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), {1}} {
		payment := newPayment(solanaTransfer, transaction, 0)
		payment.Status, payment.Reason = api.StatusFailed, &api.Reason{Code: api.ReasonOutcomeUnknown}
		expectOutcome(t, checker, payment, solanaTransfer.Wallet, Unknown)
	}
}

const usdcToken = "0x833589fcd6edb6e08f4c7c32d4f71b54bda02913"

func newTransferLog(token any, units int) object {
	return object{"address": token, "data": formatWord(units), "topics": []any{transferTopic, encodeAddress(baseTransfer.Wallet), encodeAddress(baseTransfer.Payee)}}
}

func newUseLog(authorizer api.Address, nonce int) object {
	return object{"address": usdcToken, "topics": []any{AuthorizationUsedTopic, encodeAddress(authorizer), formatWord(nonce)}}
}

func newSuccessReceipt(logs ...object) object {
	for i, log := range logs {
		log["logIndex"] = hexutil.Uint64(i)
	}
	return object{"status": "0x1", "blockNumber": hexutil.Uint64(signedAt), "logs": logs}
}

func TestTokenWithdrawalSettlesOnlyWithItsTransferEvent(t *testing.T) {
	token := fmt.Sprintf("0x%040x", 0x71)
	for name, test := range map[string]struct {
		asset    string
		receipt  object
		expected Outcome
	}{
		"event":            {token, newSuccessReceipt(newTransferLog(token, 5)), Settled},
		"no event":         {token, newSuccessReceipt(), Unknown},
		"another quantity": {token, newSuccessReceipt(newTransferLog(token, 4)), Unknown},
		"another token":    {token, newSuccessReceipt(newTransferLog(usdcToken, 5)), Unknown},
		"ETH":              {api.AssetETH, newSuccessReceipt(), Settled},
	} {
		t.Run(name, func(t *testing.T) {
			withdrawal := &api.Withdrawal{Asset: test.asset, Payee: baseTransfer.Payee, Units: api.NewUnits(5)}
			transfer, m := chain.NewWithdrawalTransfer(baseTransfer.Wallet, withdrawal), newMockBase(finalizedAt)
			payment := newPayment(transfer, must(evm.New(manifest.Base).BuildTransaction(transfer, evm.TransactionOptions{GasLimit: 100_000, MaxFeePerGas: 1})), 65)
			payment.Withdrawal = withdrawal
			m["eth_getTransactionCount"], m["eth_getTransactionReceipt"] = "0x1", test.receipt
			expectOutcome(t, must(NewChecker(t.Context(), manifest, "", startServer(t, m), nil)), payment, transfer.Wallet, test.expected)
		})
	}
}

func TestAuthorizationInABatch(t *testing.T) {
	const validBefore, nonce = signedAt + 600, 7
	wallet, otherWallet := baseTransfer.Wallet, baseTransfer.Payee
	options := evm.AuthorizationOptions{ValidBefore: validBefore, Nonce: [32]byte{31: nonce}}
	payment := newPayment(baseTransfer, must(evm.New(manifest.Base).BuildAuthorization(baseTransfer, options)), 65)
	encodeCall := func(from api.Address, validBefore, nonce int) string {
		return fmt.Sprintf("e3ee160e%x%x%064x%064x%064x%064x", encodeAddress(from), encodeAddress(baseTransfer.Payee), 5, 0, validBefore, nonce)
	}
	for name, test := range map[string]struct {
		otherCall string
		otherLogs []object
		expected  Outcome
	}{
		"another nonce":                   {encodeCall(wallet, validBefore, 8), []object{newUseLog(wallet, 8), newTransferLog(usdcToken, 6)}, Settled},
		"a failed call with this nonce":   {encodeCall(wallet, validBefore+1, nonce), nil, Unknown},
		"another wallet's use of a nonce": {encodeCall(otherWallet, validBefore+1, nonce), []object{newUseLog(otherWallet, nonce)}, Settled},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMockBase(finalizedAt)
			// eth_getLogs numbers the logs within the block, and the receipt within the transaction.
			m["eth_call"], m["eth_getLogs"] = formatWord(1), []object{{"logIndex": "0x2", "transactionHash": formatWord(9)}}
			m["eth_getTransactionReceipt"] = newSuccessReceipt(append([]object{newUseLog(wallet, nonce), newTransferLog(usdcToken, 5)}, test.otherLogs...)...)
			m["eth_getTransactionByHash"] = object{"input": "0x" + encodeCall(wallet, validBefore, nonce) + test.otherCall}
			expectOutcome(t, must(NewChecker(t.Context(), manifest, "", startServer(t, m), nil)), payment, wallet, test.expected)
		})
	}
}

func TestBlockSearchNeedsNoOlderBlocks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		unixTime, m := 1+random.Uint64N(finalizedAt), newMockBase(finalizedAt)
		expected, getBlock := (unixTime-1)/logRangeSize*logRangeSize, m["eth_getBlockByNumber"].(func([]any) any)
		m["eth_getBlockByNumber"] = func(p []any) any {
			if number, err := hexutil.DecodeUint64(p[0].(string)); err == nil && number < expected {
				return errors.New("pruned history unavailable")
			}
			return getBlock(p)
		}
		checker := must(NewChecker(t.Context(), manifest, "", startServer(t, m), nil)).chains[api.ChainBase].(*baseChecker)
		if start, err := checker.findLogRange(t.Context(), unixTime); err != nil || uint64(start) != expected {
			t.Errorf("findLogRange(%d) = %d, %v, expected %d", unixTime, uint64(start), err, expected)
		}
	}
}

type constantChecker Outcome

func (c constantChecker) checkTransfer(context.Context, *Transfer) (Result, error) {
	return Result{Outcome: Outcome(c)}, nil
}

func (constantChecker) isTransactionSettled(context.Context, api.TransactionID) (bool, error) {
	return true, nil
}

func (constantChecker) getEvidenceBlock(*Transfer) uint64 { return 0 }

func TestPaymentThatMayHaveAnotherSignatureIsSettledOrUnknown(t *testing.T) {
	payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 0)
	payment.MayHaveOtherSignature = true
	for outcome, expected := range map[Outcome]Outcome{Settled: Settled, Expired: Unknown, Reverted: Unknown, Open: Unknown} {
		checker := &Checker{chains: map[api.Chain]chainChecker{api.ChainSolana: constantChecker(outcome)}}
		expectOutcome(t, checker, payment, solanaTransfer.Wallet, expected)
	}
}
