package server

import (
	"net/http"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// maxReceiptSize bounds the JSON of a receipt. One with the longest path has about 1,100 bytes.
const maxReceiptSize = 2048

// attachReceipt adds the receipt that the answer for a refusal, a stored transaction or an admin acknowledgement needs.
// Without one the verdict may be from a fork of the log, so the caller gets a 503 instead.
func (s *Server) attachReceipt(c *call, outcome *ledger.Outcome, answer response) response {
	var verdict receipt.VerdictLeaf
	switch {
	case outcome.Payment != nil && outcome.Payment.Status == api.StatusRefused && !outcome.Payment.IsBeforeRecovery:
		verdict = receipt.NewRefusalLeaf(c.business, outcome.Payment)
	case outcome.Payment != nil && outcome.Payment.Status == api.StatusSigned && (c.method == http.MethodGet || c.requiresReceipt):
		verdict = receipt.NewSealLeaf(c.business, outcome.Payment)
	case answer.status == http.StatusOK && outcome.IsAcknowledgement():
		verdict = receipt.NewAcknowledgementLeaf(c.key, c.signature)
	default:
		return answer
	}
	if c.routeIndex == paymentRoute { // The wait can last for fork.Timeout without any work, and runWithinBacklog bounds these calls.
		c.ticket.Release()
	}
	collected, err := s.config.Backend.CollectReceipt(s.deadlines.getContext(c.deadline), c.shard, verdict)
	if err == nil {
		answer.receipt, err = api.Encode(collected)
	}
	if err != nil {
		return unavailableResponse
	}
	return answer
}

// isValidReceiptHeader reports whether a peer's receipt can be written into an HTTP header as it is.
func isValidReceiptHeader(encoded []byte) bool {
	for _, character := range encoded {
		if character < ' ' || character > '~' {
			return false
		}
	}
	return len(encoded) <= maxReceiptSize
}
