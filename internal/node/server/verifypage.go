package server

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
)

// verifyPage does for the payments of a page, in place, what verifyPayment does for one.
func (s *Server) verifyPage(c *call, lister *query.Lister, page any) error {
	var payments []*api.Payment
	switch page := page.(type) {
	case api.Page[api.Payment]:
		for i := range page.Items {
			payments = append(payments, &page.Items[i])
		}
	case api.Page[api.Event]:
		for _, event := range page.Items {
			if event.Payment != nil {
				payments = append(payments, event.Payment)
			}
		}
	}
	invalid, err := lister.VerifySignatures(payments)
	if err == nil && len(invalid) > 0 {
		s.config.Logger.Error("the log records invalid signatures", "count", len(invalid),
			"business", c.business, "wallet", invalid[0].Wallet, "request_id", invalid[0].RequestID)
	}
	return err
}
