package ledger

// Topic is what a long poll waits for: a change of one payment, or, if only Business is set, any event of
// that business.
type Topic struct{ Business, Wallet, RequestID string }

// GetTopic returns the topic of p's changes.
func (p *Payment) GetTopic() Topic {
	return Topic{Business: p.business.id, Wallet: p.record.Wallet, RequestID: p.record.RequestID}
}
