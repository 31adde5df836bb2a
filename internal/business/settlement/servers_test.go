package settlement

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	solanachain "github.com/cuvane/cuvane/internal/core/chain/solana"
)

const testValidBefore, testNonce = signedAt + 600, 7

func encodeAuthorizationCall(from api.Address, validBefore int64) chainrpc.ContractCall {
	return chainrpc.ContractCall{Target: manifest.Base.Token, AllowFailure: true, CallData: must(chainrpc.ContractABI.Pack("transferWithAuthorization",
		common.Address(from.Bytes[:]), common.Address(baseTransfer.Payee.Bytes[:]), big.NewInt(5), big.NewInt(0), big.NewInt(validBefore),
		[32]byte{31: testNonce}, uint8(27), [32]byte{}, [32]byte{}))}
}

func encodeBatchTransaction(contract common.Address, otherCalls ...chainrpc.ContractCall) object {
	calls := append(otherCalls, encodeAuthorizationCall(baseTransfer.Wallet, testValidBefore))
	return object{"to": contract, "input": hexutil.Bytes(must(chainrpc.ContractABI.Pack("aggregate3", calls)))}
}

func newLogSearch(usedAt uint64) func([]any) any {
	return func(p []any) any {
		if filter := p[0].(object); hexutil.MustDecodeUint64(filter["fromBlock"].(string)) > usedAt || hexutil.MustDecodeUint64(filter["toBlock"].(string)) < usedAt {
			return []object{}
		}
		return []object{{"transactionHash": formatWord(9)}}
	}
}

// newPrunedState has only the state of the latest block, which newPrunedBase names by the hash 1.
func newPrunedState(result any) func([]any) any {
	return func(p []any) any {
		if block, _ := p[1].(object); block["blockHash"] != formatWord(1) {
			return errors.New("missing trie node")
		}
		return result
	}
}

func newPrunedBase(finalized, latest uint64) methods {
	m := newMockBase(finalized)
	getBlock := m["eth_getBlockByNumber"].(func([]any) any)
	m["eth_getBlockByNumber"] = func(p []any) any {
		if p[0] == "latest" {
			return object{"number": hexutil.Uint64(latest), "hash": formatWord(1)}
		}
		return getBlock(p)
	}
	return m
}

func TestAuthorizationOnOrdinaryServers(t *testing.T) {
	options := evm.AuthorizationOptions{ValidBefore: testValidBefore, Nonce: [32]byte{31: testNonce}}
	payment := newPayment(baseTransfer, must(evm.New(manifest.Base).BuildAuthorization(baseTransfer, options)), 65)
	setOtherCall := func(contract common.Address, from api.Address) methods {
		return methods{"eth_getTransactionByHash": encodeBatchTransaction(contract, encodeAuthorizationCall(from, testValidBefore+1))}
	}
	used, unused := methods{"eth_call": newPrunedState(formatWord(1))}, methods{"eth_call": newPrunedState(formatWord(0))}
	for name, test := range map[string]struct {
		finalized, latest uint64
		overrides         methods
		expected          Outcome
	}{
		"another wallet's failed call":   {finalizedAt, finalizedAt, setOtherCall(chainrpc.MulticallAddress, baseTransfer.Payee), Settled},
		"this wallet's failed call":      {finalizedAt, finalizedAt, setOtherCall(chainrpc.MulticallAddress, baseTransfer.Wallet), Unknown},
		"a batch of another contract":    {finalizedAt, finalizedAt, setOtherCall(common.Address{1}, baseTransfer.Payee), Unknown},
		"backdated block":                {finalizedAt, finalizedAt, methods{"eth_getLogs": newLogSearch(signedAt - 20_000)}, Settled},
		"pruned state, used":             {finalizedAt, finalizedAt + 600, used, Settled},
		"pruned state, used recently":    {signedAt, signedAt + 600, used, Open},
		"pruned state, unused":           {finalizedAt, finalizedAt + 600, unused, Expired},
		"pruned state, a lagging server": {finalizedAt, signedAt, unused, Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			m := newPrunedBase(test.finalized, test.latest)
			m["eth_call"], m["eth_getLogs"], m["eth_getTransactionByHash"] = formatWord(1), newLogSearch(signedAt+1), encodeBatchTransaction(chainrpc.MulticallAddress)
			m["eth_getTransactionReceipt"] = newSuccessReceipt(newUseLog(baseTransfer.Wallet, testNonce), newTransferLog(usdcToken, 5))
			maps.Copy(m, test.overrides)
			expectOutcome(t, must(NewChecker(t.Context(), manifest, "", startServer(t, m), nil)), payment, baseTransfer.Wallet, test.expected)
		})
	}
}

func TestTransactionSettlesWithoutFinalizedState(t *testing.T) {
	payment := newPayment(baseTransfer, must(evm.New(manifest.Base).BuildTransaction(baseTransfer, evm.TransactionOptions{GasLimit: 100_000, MaxFeePerGas: 1})), 65)
	m := newPrunedBase(finalizedAt, finalizedAt+600)
	m["eth_getTransactionCount"], m["eth_getTransactionReceipt"] = newPrunedState("0x1"), newSuccessReceipt(newTransferLog(usdcToken, 5))
	expectOutcome(t, must(NewChecker(t.Context(), manifest, "", startServer(t, m), nil)), payment, baseTransfer.Wallet, Settled)
}

func TestMissingBlockTimeAbortsNoRun(t *testing.T) {
	payment := newPayment(solanaTransfer, must(solanachain.BuildTransfer(solanaTransfer, solanachain.BuildOptions{})), 64)
	m := newMockSolana(solanaTransfer.Wallet)
	m.methods["getBlockTime"] = fmt.Errorf("block not available for slot %d", finalizedAt)
	url := startServer(t, m.methods)
	expectOutcome(t, must(NewChecker(t.Context(), manifest, url, "", nil)), payment, solanaTransfer.Wallet, Unknown)
	m.executeMessage(payment.Transaction, 1, nil)
	expectOutcome(t, must(NewChecker(t.Context(), manifest, url, "", nil)), payment, solanaTransfer.Wallet, Settled)
}
