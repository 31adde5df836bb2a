package relay

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

type callResult struct {
	Success    bool
	ReturnData []byte
}

func convertAddress(address api.Address) common.Address {
	return common.Address(address.Bytes[:common.AddressLength])
}

// getAuthorization returns the terms of a payment that checkPayment has accepted.
func getAuthorization(d *delivery) *evm.AuthorizationOptions {
	terms, _ := evm.DecodeReplayTerms(d.Payment.Transaction)
	return terms.Authorization
}

// encodeBatch returns a call of Multicall3 that submits each authorization, whether or not the others fail.
func encodeBatch(token common.Address, deliveries []*delivery) ([]byte, error) {
	const firstRecoveryID = 27
	calls := make([]chainrpc.ContractCall, len(deliveries))
	for i, d := range deliveries {
		terms, intent, signature := getAuthorization(d), &d.Payment.Intent, d.Payment.Signature
		data, err := chainrpc.ContractABI.Pack("transferWithAuthorization", convertAddress(d.Wallet), convertAddress(intent.Payee),
			new(big.Int).SetUint64(uint64(intent.Amount)), new(big.Int).SetUint64(terms.ValidAfter), new(big.Int).SetUint64(terms.ValidBefore),
			terms.Nonce, signature[64]+firstRecoveryID, [32]byte(signature), [32]byte(signature[32:]))
		if err != nil {
			return nil, err
		}
		calls[i] = chainrpc.ContractCall{Target: token, AllowFailure: true, CallData: data}
	}
	return chainrpc.ContractABI.Pack("aggregate3", calls)
}

// decodeFailures returns, for each of callCount calls, nil or why it reverted.
func decodeFailures(output []byte, callCount int) ([]error, error) {
	var results []callResult
	if err := chainrpc.ContractABI.UnpackIntoInterface(&results, "aggregate3", output); err != nil {
		return nil, fmt.Errorf("decode the result of aggregate3: %.200w", err)
	}
	if len(results) != callCount {
		return nil, fmt.Errorf("aggregate3 returned %d results, expected %d", len(results), callCount)
	}
	failures := make([]error, callCount)
	for i, result := range results {
		if !result.Success {
			reason, _ := abi.UnpackRevert(result.ReturnData) // A revert needs no reason.
			failures[i] = fmt.Errorf("the token reverts with %.200q", reason)
		}
	}
	return failures, nil
}
