package server

import (
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// maxReceiptSize bounds the JSON of a receipt. One with the longest path has about 1,100 bytes.
const maxReceiptSize = 2048

// findVerdict returns what the receipt must prove for a refusal, a failure, a stored transaction or an admin acknowledgement.
func findVerdict(c *call, outcome *ledger.Outcome, status int) (_ receipt.VerdictLeaf, isRequired bool) {
	switch {
	case outcome.IsFailure():
		return receipt.NewFailureLeaf(c.business, outcome.Payment), true
	case outcome.Payment != nil && outcome.Payment.Status == api.StatusRefused:
		return receipt.NewRefusalLeaf(c.business, outcome.Payment), true
	case outcome.Payment != nil && outcome.Payment.Status == api.StatusSigned && (c.method == http.MethodGet || c.requiresReceipt):
		return receipt.NewSealLeaf(c.business, outcome.Payment), true
	case status == http.StatusOK && outcome.IsAcknowledgement():
		return receipt.NewAcknowledgementLeaf(c.key, c.signature), true
	}
	return receipt.VerdictLeaf{}, false
}

// addReceipt takes the result of Backend.CollectReceipt. Without a receipt the verdict may be from a fork of the log, so
// the caller gets a 503 instead.
func addReceipt(answer response, collected *api.Receipt, err error) response {
	if err == nil {
		answer.receipt, err = api.Encode(collected)
	}
	if err != nil {
		return unavailableResponse
	}
	return answer
}

// attachReceipt waits for the receipt that answer needs, if any.
func (s *Server) attachReceipt(c *call, outcome *ledger.Outcome, answer response) response {
	verdict, isRequired := findVerdict(c, outcome, answer.status)
	if !isRequired {
		return answer
	}
	collected := s.awaitReceipt(c.shard, verdict, c.deadline)
	if collected == nil {
		return unavailableResponse
	}
	return addReceipt(answer, collected, nil)
}

// awaitReceipt returns nil unless a quorum has signed verdict by deadline.
func (s *Server) awaitReceipt(shard cluster.Shard, verdict receipt.VerdictLeaf, deadline time.Time) *api.Receipt {
	receipts := make(chan *api.Receipt, 1)
	s.config.Backend.CollectReceipt(shard, verdict, func(collected *api.Receipt, _ error) { receipts <- collected })
	select {
	case collected := <-receipts:
		return collected
	case <-time.After(time.Until(deadline)):
		return nil
	}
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
