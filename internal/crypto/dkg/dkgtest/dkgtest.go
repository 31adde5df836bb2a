// Package dkgtest builds the dealings of a dishonest dealer, for tests.
package dkgtest

import (
	"io"

	"github.com/cuvane/cuvane/internal/crypto/dkg"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/party"
)

// DealBadShares returns a dealing that passes dkg.VerifyDealing, with wrong ciphertexts for victims. A resharing
// takes the constantTerms of dkg.WeightShares.
func DealBadShares(random io.Reader, batch dkg.Batch, dealer party.Operator, victims party.OperatorSet, constantTerms ...group.FieldElement) ([]byte, error) {
	return dkg.DealEdited(random, batch, dealer, constantTerms, func(recipient party.Operator, ciphertext []byte) {
		if victims.Contains(recipient) {
			ciphertext[0] ^= 1
		}
	})
}
