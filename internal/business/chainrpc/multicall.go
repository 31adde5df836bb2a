package chainrpc

import (
	"bytes"
	"strings"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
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
