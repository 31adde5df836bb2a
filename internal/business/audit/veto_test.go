package audit

import (
	"crypto/ed25519"
	"testing"

	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestVerifyRejectsAVetoByAKeyWithoutItsRole(t *testing.T) {
	f, stranger := newFixture(t), client.GenerateKey()
	for _, requestID := range []string{"rejected", "canceled"} {
		f.expectEditsRejected(t, map[string]func([]*record.Event){
			"had no role that may reject or cancel it": func(events []*record.Event) {
				for _, event := range events {
					if event == nil || event.Payment == nil || event.Payment.RequestID != requestID || len(event.Payment.Veto) == 0 {
						continue
					}
					call := &event.Payment.Veto[0]
					call.Key = stranger.Public()
					copy(call.Signature[:], ed25519.Sign(ed25519.PrivateKey(stranger), must(call.Parse()).AppendSigningText(nil, cluster.ID(f.cluster.ID))))
				}
			},
		})
	}
}
