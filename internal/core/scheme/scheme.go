// Package scheme describes the threshold signature schemes. All other code that depends on a scheme is
// in the files that bear its name, in the packages signer and coordinator.
package scheme

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// ID names a scheme. It is never stored or sent.
type ID uint8

// The schemes, and their number.
const (
	FROST ID = iota
	ECDSA
	Count
)

var descriptions = [Count]struct {
	chain               api.Chain
	group               group.ID
	noncePointSize      int
	isInteractive       bool
	usesCorrelationPool bool
}{
	FROST: {chain: api.ChainSolana, group: group.Ed25519, noncePointSize: 32},
	ECDSA: {chain: api.ChainBase, group: group.Secp256k1, noncePointSize: 33, isInteractive: true, usesCorrelationPool: true},
}

// GetByChain returns the scheme of a chain's wallets, or FROST if chain is not valid.
func GetByChain(chain api.Chain) ID {
	for id := range Count {
		if descriptions[id].chain == chain {
			return id
		}
	}
	return FROST
}

// GetGroup returns the group of the scheme's keys.
func (id ID) GetGroup() group.ID { return descriptions[id].group }

// IsInteractive reports whether the signers of a round send messages to each other.
func (id ID) IsInteractive() bool { return descriptions[id].isInteractive }

// UsesCorrelationPool reports whether a round is slow unless every two of its signers share precomputed values.
func (id ID) UsesCorrelationPool() bool { return descriptions[id].usesCorrelationPool }

// GetNoncePoint returns the part of a round's nonce data that all its signers share, and that the mask is
// therefore derived from.
func (id ID) GetNoncePoint(nonceData []byte) []byte {
	return nonceData[:min(len(nonceData), descriptions[id].noncePointSize)]
}
