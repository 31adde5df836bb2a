package solana

import (
	"errors"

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
