package ledger

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// ListOpenSeals returns the IDs of the seals whose signature is not recorded after entries, which follow the applied ones and
// are not applied. Of those it includes the seals that would have no effect, whose IDs no payment has.
func (l *Ledger) ListOpenSeals(entries ...[]byte) (ids []api.Hash) {
	seals := make(map[logformat.PaymentID][]api.Hash)
	for _, p := range l.ListOpenPayments() {
		//guard:require I3 TestRecoveredVoteOpensOnlyIfItsSignatureIsListed only=opensOnlyIfListed
		if p.Phase.HasSeal() && !opensOnlyIfListed(p) {
			seals[p.ID] = listSumIDs(p)
		}
	}
	var decoder logformat.CommandDecoder
	for _, entry := range entries {
		commands, _ := decoder.DecodeCommands(entry) // Apply too stops at a malformed one.
		for _, command := range commands {
			switch command := command.(type) {
			case *logformat.Seal:
				seals[command.Payment] = append(seals[command.Payment], deriveUnappliedSealID(command.R))
			case *logformat.SealRound: // It names no payment, so its IDs stay after their records.
				for _, member := range command.Members {
					for _, sum := range member.Sums {
						ids = append(ids, deriveUnappliedSealID(sum.R))
					}
				}
			case *logformat.Record:
				delete(seals, command.Payment)
			}
		}
	}
	for _, payment := range slices.Sorted(maps.Keys(seals)) {
		ids = append(ids, seals[payment]...)
	}
	return ids
}

// deriveUnappliedSealID is deriveSealID without a scheme. The nonce data of each has another size.
func deriveUnappliedSealID(nonceData []byte) api.Hash {
	if len(nonceData) == len(api.Hash{}) {
		return deriveSealID(scheme.FROST, nonceData)
	}
	return deriveSealID(scheme.ECDSA, nonceData)
}

// deriveSealID returns the first 32 bytes of a round's signature. An ECDSA signature lacks the point's first byte.
func deriveSealID(signatureScheme scheme.ID, nonceData []byte) (id api.Hash) {
	point := signatureScheme.GetNoncePoint(nonceData)
	copy(id[:], point[max(0, len(point)-len(id)):])
	return id
}
