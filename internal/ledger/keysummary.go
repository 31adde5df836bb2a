package ledger

// GetKeySummary returns the key batch of an evaluation without the Data of its dealings. Unlike
// GetKeyBatch it is served from the cache, so it suits the payment path.
func (l *Ledger) GetKeySummary(evaluation *Evaluation) (*KeyBatch, error) {
	summary := l.loadKeyBatch(evaluation.Key.Batch)
	return summary, l.err
}
