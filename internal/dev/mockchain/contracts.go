package mockchain

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

var (
	multicallAddress = common.HexToAddress("0xcA11bde05977b3631167028862bE2a173976CA11")
	gasPriceOracle   = common.HexToAddress("0x420000000000000000000000000000000000000F")
)

// contractABI has the functions of USDC and Multicall3 that the mock chain knows. Error has the encoding of a revert's reason.
var contractABI, _ = abi.JSON(strings.NewReader(`[
	{"type": "function", "name": "Error", "inputs": [{"type": "string"}]},
	{"type": "function", "name": "balanceOf", "inputs": [{"type": "address"}], "outputs": [{"type": "uint64"}]},
	{"type": "function", "name": "transfer", "inputs": [{"type": "address"}, {"type": "uint256"}], "outputs": [{"type": "bool"}]},
	{"type": "function", "name": "authorizationState", "inputs": [{"type": "address"}, {"type": "bytes32"}], "outputs": [{"type": "bool"}]},
	{"type": "function", "name": "transferWithAuthorization", "inputs": [{"type": "address"}, {"type": "address"}, {"type": "uint256"},
		{"type": "uint256"}, {"type": "uint256"}, {"type": "bytes32"}, {"type": "uint8"}, {"type": "bytes32"}, {"type": "bytes32"}]},
	{"type": "function", "name": "aggregate",
		"inputs": [{"type": "tuple[]", "components": [{"name": "target", "type": "address"}, {"name": "input", "type": "bytes"}]}],
		"outputs": [{"type": "int64"}, {"type": "bytes[]"}]},
	{"type": "function", "name": "aggregate3",
		"inputs": [{"type": "tuple[]", "components": [{"name": "target", "type": "address"}, {"name": "mayFail", "type": "bool"}, {"name": "input", "type": "bytes"}]}],
		"outputs": [{"type": "tuple[]", "components": [{"name": "hasSucceeded", "type": "bool"}, {"name": "output", "type": "bytes"}]}]}]`))

type (
	aggregatedCall struct {
		Target common.Address
		Input  []byte
	}
	batchedCall struct {
		Target  common.Address
		MayFail bool
		Input   []byte
	}
	batchedResult struct {
		HasSucceeded bool
		Output       []byte
	}
)

func (n baseNetwork) decodeCall(contract common.Address, input []byte) (*abi.Method, []any, error) {
	method, err := contractABI.MethodById(input)
	if err != nil {
		return nil, nil, err
	}
	if isBatch := strings.HasPrefix(method.Name, "aggregate"); isBatch && contract != multicallAddress || !isBatch && contract != n.token {
		return nil, nil, fmt.Errorf("contract %s has no function %s", contract, method.Name)
	}
	arguments, err := method.Inputs.Unpack(input[len(method.ID):])
	return method, arguments, err
}

// decodeBatch returns the authorizations in a call of aggregate3, as typed data.
func (n baseNetwork) decodeBatch(contract common.Address, input []byte) (submissions []chainapi.SignedTransaction, _ error) {
	errUnsupported := errors.New("expected a call of Multicall3's aggregate3 with authorizations that may fail")
	method, arguments, err := n.decodeCall(contract, input)
	if err != nil || method.Name != "aggregate3" {
		return nil, errors.Join(errUnsupported, err)
	}
	for _, call := range *abi.ConvertType(arguments[0], new([]batchedCall)).(*[]batchedCall) {
		method, values, err := n.decodeCall(call.Target, call.Input)
		if err != nil || method.Name != "transferWithAuthorization" || !call.MayFail {
			return nil, errors.Join(errUnsupported, err)
		}
		message, err := json.Marshal(object{"message": object{"from": values[0], "to": values[1], "value": fmt.Sprint(values[2]),
			"validAfter": fmt.Sprint(values[3]), "validBefore": fmt.Sprint(values[4]), "nonce": common.Hash(values[5].([32]byte))}})
		if err != nil {
			return nil, err
		}
		recoveryID, r, s := values[6].(uint8)-27, values[7].([32]byte), values[8].([32]byte)
		submissions = append(submissions, chainapi.SignedTransaction{Chain: api.ChainBase, Message: message, Signature: slices.Concat(r[:], s[:], []byte{recoveryID})})
	}
	return submissions, nil
}

func (c *Chain) callContract(p parameters) (any, error) {
	var call struct {
		From, To common.Address
		Data     hexutil.Bytes
	}
	var block any
	if err := p.decodeInto(&call, &block); err != nil {
		return nil, err
	}
	if call.To == gasPriceOracle {
		return common.Hash{}, nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	output, err := c.simulateCall(call.From, call.To, call.Data, parseBlock(fmt.Sprint(block)))
	return hexutil.Bytes(output), err
}

// simulateCall requires mutex. Only balanceOf reads the state of an earlier block.
func (c *Chain) simulateCall(sender, contract common.Address, input []byte, block int64) ([]byte, error) {
	method, arguments, err := c.networks.base.decodeCall(contract, input)
	if err != nil {
		return nil, err
	}
	var result any
	switch owner, _ := arguments[0].(common.Address); method.Name {
	case "aggregate":
		var outputs [][]byte
		for _, call := range *abi.ConvertType(arguments[0], new([]aggregatedCall)).(*[]aggregatedCall) {
			output, err := c.simulateCall(contract, call.Target, call.Input, block)
			if err != nil {
				return nil, err
			}
			outputs = append(outputs, output)
		}
		return method.Outputs.Pack(block, outputs)
	case "balanceOf":
		result = c.getBaseBalance(owner, block)
	case "transfer":
		result = arguments[1].(*big.Int).Cmp(new(big.Int).SetUint64(uint64(c.balances[convertBaseAddress(sender)]))) <= 0
	case "authorizationState":
		result = c.spentNonces[spentNonce{convertBaseAddress(owner), formatAuthorizationNonce(arguments[1].([32]byte))}]
	default:
		if result, err = c.simulateBatch(contract, input); err != nil {
			return nil, err
		}
	}
	return method.Outputs.Pack(result)
}

// simulateBatch checks each authorization by itself, and not its signature. It requires mutex.
func (c *Chain) simulateBatch(contract common.Address, input []byte) ([]batchedResult, error) {
	submissions, err := c.networks.base.decodeBatch(contract, input)
	results := make([]batchedResult, len(submissions))
	for i, submission := range submissions {
		decoded, failure := c.networks.base.decodeTransfer(submission.Message, submission.Signature)
		if failure == nil && c.spentNonces[spentNonce{decoded.wallet, decoded.nonce}] {
			failure = errors.New("FiatTokenV2: authorization is used or canceled")
		} else if failure == nil {
			failure = c.checkFunds(decoded)
		}
		if results[i].HasSucceeded = failure == nil; failure != nil {
			results[i].Output, _ = contractABI.Pack("Error", failure.Error()) // Every string has an encoding.
		}
	}
	return results, err
}

// sendBatch has no transaction pool, so it rejects a nonce other than the sender's next.
func (c *Chain) sendBatch(p parameters) (any, error) {
	var encoded hexutil.Bytes
	if err := p.decodeInto(&encoded); err != nil {
		return nil, err
	}
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(encoded); err != nil || transaction.To() == nil || transaction.Value().Sign() != 0 {
		return nil, errors.Join(errors.New("expected a transaction that calls a contract without a value"), err)
	}
	sender, senderError := types.Sender(types.NewLondonSigner(c.networks.base.chainID), &transaction)
	submissions, err := c.networks.base.decodeBatch(*transaction.To(), transaction.Data())
	if err := errors.Join(senderError, err); err != nil {
		return nil, err
	}
	if err := c.spendAccountNonce(sender, transaction.Nonce()); err != nil {
		return nil, err
	}
	batch := newBaseTransaction(transaction.Hash(), transaction.Data())
	batch.To = transaction.To()
	for _, submission := range submissions {
		c.submitTransfer(submission, func(decoded transfer) { c.recordBaseTransfer(decoded, submission, batch) })
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.baseByID[batch.Hash] = batch
	return batch.Hash, nil
}

func (c *Chain) spendAccountNonce(sender common.Address, nonce uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if expected := c.getAccountNonce(sender); nonce != expected {
		return fmt.Errorf("the account nonce is %d, expected %d", nonce, expected)
	}
	c.history.accountNonces[sender]++
	return nil
}
