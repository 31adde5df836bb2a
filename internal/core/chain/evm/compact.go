package evm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// The first byte of a compact form selects its format. Logs hold these formats permanently, so none of
// them may change: add a new one instead.
const (
	// formatVerbatim is followed by the transaction.
	formatVerbatim = 0
	// formatAuthorization is followed by whether "types" defines the domain, validAfter, validBefore,
	// whether the nonce differs from DeriveNonce's, and if so the nonce.
	formatAuthorization = 1
	// formatCall is followed by the nonce, the gas limit, the fee cap and the priority fee.
	formatCall = 2
)

// Compact appends a lossless short form of transaction to destination. An authorization from
// BuildAuthorization with the nonce of requestID takes 9 bytes. No input grows by more than 1 byte.
func (c *Chain) Compact(destination, transaction []byte, transfer chain.Transfer, requestID string) []byte {
	if decoded, err := c.spelling.decodeDocument(transaction); err == nil {
		compact := decoded.appendCompact(destination, requestID)
		if expanded, err := c.Expand(compact[len(destination):], transfer, requestID); err == nil && bytes.Equal(expanded, transaction) {
			return compact
		}
	}
	return append(append(destination, formatVerbatim), transaction...)
}

func (a *authorization) appendCompact(destination []byte, requestID string) []byte {
	destination = codec.AppendBool(append(destination, formatAuthorization), a.definesDomain)
	destination = binary.AppendUvarint(binary.AppendUvarint(destination, a.validAfter.Uint64()), a.validBefore.Uint64())
	if a.nonce == DeriveNonce(requestID) {
		return codec.AppendBool(destination, false)
	}
	return append(codec.AppendBool(destination, true), a.nonce[:]...)
}

func (c *call) appendCompact(destination []byte, _ string) []byte {
	destination = append(destination, formatCall)
	for _, value := range [...]uint64{c.Nonce, c.GasLimit, c.MaxFeePerGas.Uint64(), c.MaxPriorityFeePerGas.Uint64()} {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

// Expand inverts Compact. The result does not alias compact, and is about 1 KB at most unless compact
// is longer.
func (c *Chain) Expand(compact []byte, transfer chain.Transfer, requestID string) ([]byte, error) {
	if len(compact) == 0 {
		return nil, errors.New("compact transaction is empty, expected a format byte")
	}
	var transaction []byte
	d := codec.NewDecoder(compact[1:])
	switch compact[0] {
	case formatVerbatim:
		return bytes.Clone(compact[1:]), nil
	case formatAuthorization:
		definesDomain := d.ReadBool()
		a := c.makeAuthorization(transfer, AuthorizationOptions{ValidAfter: d.ReadUvarint(), ValidBefore: d.ReadUvarint(), Nonce: DeriveNonce(requestID)})
		if d.ReadBool() {
			d.ReadFixed(a.nonce[:])
		}
		a.definesDomain = definesDomain
		transaction = c.spelling.encodeAuthorization(&a)
	case formatCall:
		transaction = c.encodeCall(transfer, TransactionOptions{
			Nonce: d.ReadUvarint(), GasLimit: d.ReadUvarint(), MaxFeePerGas: d.ReadUvarint(), MaxPriorityFeePerGas: d.ReadUvarint(),
		})
	default:
		return nil, fmt.Errorf("compact transaction has format %d, expected 0 to %d", compact[0], formatCall)
	}
	if err := d.Finish(); err != nil {
		return nil, fmt.Errorf("compact transaction: %w", err)
	}
	return transaction, nil
}
