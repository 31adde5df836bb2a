package evm

import (
	"bytes"
	"fmt"
	"math"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

const (
	// typeDynamicFee is the first byte of an EIP-1559 transaction.
	typeDynamicFee   = 0x02
	transferDataSize = 4 + 2*wordSize
)

// transferPrefix is the selector of transfer(address,uint256) and the zero padding of its address.
var transferPrefix = append([]byte{0xa9, 0x05, 0x9c, 0xbb}, make([]byte, wordSize-addressSize)...)

// call is an unsigned EIP-1559 transaction. Its fields are in the order of their RLP encoding, which is
// unique: the library rejects every non-minimal form.
type call struct {
	ChainID              uint256.Int
	Nonce                uint64
	MaxPriorityFeePerGas uint256.Int
	MaxFeePerGas         uint256.Int
	GasLimit             uint64
	To                   [addressSize]byte
	Value                uint256.Int
	Data                 []byte
	AccessList           []rlp.RawValue
}

// decodeCall accepts only a call of transfer, or a transfer of ETH, that has no other effect.
func decodeCall(transaction []byte) (*call, error) {
	c := new(call)
	switch err := rlp.DecodeBytes(transaction[1:], c); {
	case err != nil:
		return nil, fmt.Errorf("transaction is not an unsigned EIP-1559 call: %w", err)
	case !c.isNative() && (len(c.Data) != transferDataSize || !bytes.HasPrefix(c.Data, transferPrefix)):
		return nil, fmt.Errorf("calldata has %d bytes and starts with %#.16x, expected the %d bytes of transfer(address,uint256)", len(c.Data), c.Data, transferDataSize)
	case !c.isNative() && !c.Value.IsZero():
		return nil, fmt.Errorf("value is %s wei, expected 0", &c.Value)
	case len(c.AccessList) > 0:
		return nil, fmt.Errorf("access list has %d entries, expected none", len(c.AccessList))
	case c.MaxPriorityFeePerGas.Gt(&c.MaxFeePerGas):
		return nil, fmt.Errorf("maxPriorityFeePerGas %s exceeds maxFeePerGas %s", &c.MaxPriorityFeePerGas, &c.MaxFeePerGas)
	case c.Nonce == math.MaxUint64: // EIP-2681
		return nil, fmt.Errorf("nonce is %d, expected less", c.Nonce)
	}
	return c, nil
}

// encode requires an empty AccessList.
func (c *call) encode() []byte {
	buffer := rlp.NewEncoderBuffer(nil)
	defer buffer.Flush() //nolint:errcheck // Without a writer, it only returns the buffer to its pool.
	fields := buffer.List()
	buffer.WriteUint256(&c.ChainID)
	buffer.WriteUint64(c.Nonce)
	buffer.WriteUint256(&c.MaxPriorityFeePerGas)
	buffer.WriteUint256(&c.MaxFeePerGas)
	buffer.WriteUint64(c.GasLimit)
	buffer.WriteBytes(c.To[:])
	buffer.WriteUint256(&c.Value)
	buffer.WriteBytes(c.Data)
	buffer.ListEnd(buffer.List())
	buffer.ListEnd(fields)
	const usualSize = 128
	return buffer.AppendToBytes(append(make([]byte, 0, usualSize), typeDynamicFee))
}

func (c *call) computeHash() word { return computeKeccak(c.encode()) }

// decodeTransfer returns a zero token for a transfer of ETH.
func (c *call) decodeTransfer() (token, payee api.Address, amount *uint256.Int) {
	if c.isNative() {
		return api.Address{}, convertAddress(c.To[:]), &c.Value
	}
	arguments := c.Data[len(transferPrefix):]
	return convertAddress(c.To[:]), convertAddress(arguments[:addressSize]), new(uint256.Int).SetBytes(arguments[addressSize:])
}

func (c *call) check(network *Chain, transfer chain.Transfer, limits chain.Limits) *api.Reason {
	token, payee, amount := c.decodeTransfer()
	if reason := network.checkTransfer(&c.ChainID, token, payee, amount, transfer); reason != nil {
		return reason
	}
	if fee, overflows := new(uint256.Int).MulOverflow(&c.MaxFeePerGas, uint256.NewInt(c.GasLimit)); overflows || fee.GtUint64(limits.MaxFeeWei) {
		return newReason(api.ReasonFeeLimitExceeded, "gas limit %d times maxFeePerGas %s exceeds the max_fee_wei of %d", c.GasLimit, &c.MaxFeePerGas, limits.MaxFeeWei)
	}
	return nil
}

func (c *call) describeTerms() chain.Accepted {
	return chain.Accepted{Fee: c.GasLimit * c.MaxFeePerGas.Uint64()}
}
