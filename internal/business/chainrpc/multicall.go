package chainrpc

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
)

// MulticallAddress is that of Multicall3, which the OP Stack preinstalls.
var MulticallAddress = common.HexToAddress("0xcA11bde05977b3631167028862bE2a173976CA11")

// ContractABI has the functions of Multicall3 and USDC that submit a batch of authorizations, or read at a known block.
var ContractABI, _ = abi.JSON(strings.NewReader(`[
	{"type": "function", "name": "aggregate",
		"inputs": [{"type": "tuple[]", "components": [{"name": "target", "type": "address"}, {"name": "callData", "type": "bytes"}]}],
		"outputs": [{"name": "blockNumber", "type": "uint64"}, {"name": "returnData", "type": "bytes[]"}]},
	{"type": "function", "name": "aggregate3",
		"inputs": [{"type": "tuple[]", "components": [
			{"name": "target", "type": "address"}, {"name": "allowFailure", "type": "bool"}, {"name": "callData", "type": "bytes"}]}],
		"outputs": [{"type": "tuple[]", "components": [{"name": "success", "type": "bool"}, {"name": "returnData", "type": "bytes"}]}]},
	{"type": "function", "name": "transferWithAuthorization", "inputs": [
		{"type": "address"}, {"type": "address"}, {"type": "uint256"}, {"type": "uint256"}, {"type": "uint256"},
		{"type": "bytes32"}, {"type": "uint8"}, {"type": "bytes32"}, {"type": "bytes32"}]}]`))

// ContractCall is an argument of aggregate3, or of aggregate, which ignores AllowFailure.
type ContractCall struct {
	Target       common.Address
	AllowFailure bool
	CallData     []byte
}

// CallContractWithBlock returns the output of a call that Multicall3 makes in the server's latest block, and that block's number.
func (c *Client) CallContractWithBlock(ctx context.Context, contract common.Address, input []byte) (_ []byte, block uint64, _ error) {
	outputs, block, err := c.aggregateCalls(ctx, []ContractCall{{Target: contract, CallData: input}}, SelectRecentBlock(api.ChainBase))
	return slices.Concat(outputs...), block, err
}

// aggregateCalls returns the output of each of calls, and the number of the block in which Multicall3 has made them.
func (c *Client) aggregateCalls(ctx context.Context, calls []ContractCall, at BlockSelector) (_ [][]byte, block uint64, _ error) {
	data, err := ContractABI.Pack("aggregate", calls)
	if err != nil {
		return nil, 0, err
	}
	output, err := Call[hexutil.Bytes](ctx, c, "eth_call", map[string]any{"to": MulticallAddress, "data": hexutil.Bytes(data)}, at)
	if err != nil {
		return nil, 0, err
	}
	var result struct {
		BlockNumber uint64
		ReturnData  [][]byte
	}
	if err := ContractABI.UnpackIntoInterface(&result, "aggregate", output); err != nil {
		return nil, 0, fmt.Errorf("decode the result of aggregate: %.200w", err)
	}
	if len(result.ReturnData) != len(calls) {
		return nil, 0, fmt.Errorf("aggregate returned %d outputs, expected %d", len(result.ReturnData), len(calls))
	}
	return result.ReturnData, result.BlockNumber, nil
}

// DecodeBatch returns the calls in a transaction's input, or nil unless that calls aggregate3.
func DecodeBatch(input []byte) (calls []ContractCall) {
	method := ContractABI.Methods["aggregate3"]
	if encoded, isBatch := bytes.CutPrefix(input, method.ID); isBatch {
		if arguments, err := method.Inputs.Unpack(encoded); err != nil || method.Inputs.Copy(&calls, arguments) != nil {
			return nil
		}
	}
	return calls
}
