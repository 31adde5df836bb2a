package solana

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/api"
)

// Terms holds what a seller can require of a message, besides its transfer.
type Terms struct {
	IsV1 bool
	// Signers starts with the fee payer.
	Signers []api.Address
	// Memos has the data of each call of the memo program that BuildTransfer uses.
	Memos []string
}

// DecodeTerms returns the terms of a message.
func DecodeTerms(transaction []byte) (Terms, error) {
	var m message
	if reason := m.decode(transaction); reason != nil {
		return Terms{}, errors.New(reason.Message)
	}
	terms := Terms{IsV1: m.isV1}
	for index := range uint8(m.signerCount) {
		terms.Signers = append(terms.Signers, api.Address{Chain: api.ChainSolana, Bytes: m.getKey(index)})
	}
	for _, instruction := range m.instructions[:m.instructionCount] {
		if m.getKey(instruction.programIndex) == memoProgram {
			terms.Memos = append(terms.Memos, string(instruction.data))
		}
	}
	return terms, nil
}

// DecodeAmount returns what the first token transfer of a message pays to payee, in the USDC of any network.
func DecodeAmount(transaction []byte, payee api.Address) (api.Amount, error) {
	var m message
	if reason := m.decode(transaction); reason != nil {
		return 0, errors.New(reason.Message)
	}
	for _, instruction := range m.instructions[:m.instructionCount] {
		data, indexes := instruction.data, instruction.accountIndexes
		var destination key
		switch {
		case m.getKey(instruction.programIndex) != tokenProgram || len(indexes) < 3:
			continue
		case len(data) == 9 && data[0] == tagTransfer:
			destination = m.getKey(indexes[1])
		case len(data) == 10 && data[0] == tagTransferChecked:
			destination = m.getKey(indexes[2])
		default:
			continue
		}
		for _, mint := range [...]key{usdcMint, devnetUSDCMint} {
			if destination == (&Chain{mint: mint}).deriveTokenAccount(payee.Bytes) {
				return api.Amount(binary.LittleEndian.Uint64(data[1:])), nil
			}
		}
		return 0, fmt.Errorf("it pays the account %s, expected the USDC account of payee %s", destination, payee)
	}
	return 0, errors.New("it transfers no USDC")
}

// DecodeSender returns the owner that the first USDC transfer of a message takes from. It is zero for a malformed message.
func DecodeSender(transaction []byte) api.Address {
	var m message
	if m.decode(transaction) != nil {
		return api.Address{}
	}
	for _, instruction := range m.instructions[:m.instructionCount] {
		data, indexes, program := instruction.data, instruction.accountIndexes, m.getKey(instruction.programIndex)
		position := len(indexes)
		switch {
		case program == tokenProgram && len(data) == 9 && data[0] == tagTransfer:
			position = 2
		case program == tokenProgram && len(data) == 10 && data[0] == tagTransferChecked:
			position = 3
		}
		if position < len(indexes) {
			return api.Address{Chain: api.ChainSolana, Bytes: m.getKey(indexes[position])}
		}
	}
	// Any other transfer is a withdrawal, whose wallet signs after a fee payer, if it has one.
	return api.Address{Chain: api.ChainSolana, Bytes: m.getKey(uint8(max(m.signerCount, 1) - 1))}
}
