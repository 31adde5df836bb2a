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
		if p.Phase.HasSeal() {
			seals[p.ID] = []api.Hash{getSealID(p)}
		}
	}
	var decoder logformat.CommandDecoder
	for _, entry := range entries {
		commands, _ := decoder.DecodeCommands(entry) // Apply too stops at a malformed one.
		for _, command := range commands {
			switch command := command.(type) {
			case *logformat.Seal:
				// The nonce data of each scheme has another size.
				signatureScheme := scheme.ECDSA
				if len(command.R) == len(api.Hash{}) {
					signatureScheme = scheme.FROST
				}
				seals[command.Payment] = append(seals[command.Payment], deriveSealID(signatureScheme, command.R))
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

// deriveSealID returns the first 32 bytes of a round's signature. An ECDSA signature lacks the point's first byte.
func deriveSealID(signatureScheme scheme.ID, nonceData []byte) (id api.Hash) {
	point := signatureScheme.GetNoncePoint(nonceData)
	copy(id[:], point[max(0, len(point)-len(id)):])
	return id
}
