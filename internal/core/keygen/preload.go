package keygen

// maxPreloadScan is the number of batches that one call of preloadShares looks at.
const maxPreloadScan = 16

// preloadShares fills the Keyring of a replica that has just started or moved, one batch at a time on a
// background worker. Otherwise the first payment of each batch would decrypt it on a signing worker, and
// delay all the rounds that are signed with it.
func (p *Participant) preloadShares() error {
	keyring := p.config.Keyring
	for scanCount := 0; scanCount < maxPreloadScan && p.preloadID != 0 && !p.isPreloading; scanCount++ {
		summary := p.config.Ledger.FindKeySummary(p.preloadID)
		if summary == nil || keyring.cache.Len() == maxCachedBatches {
			p.preloadID = 0
			return nil
		}
		if summary.IsRemoved || !summary.Confirmed.Contains(p.config.Self) || keyring.findKeyFile(summary) == nil || keyring.GetCachedShares(summary) != nil {
			p.preloadID++
			continue
		}
		batch, err := p.config.Ledger.GetKeyBatch(summary.ID)
		if err != nil {
			return err
		}
		p.isPreloading = p.config.Background.Push(func() {
			_, _ = keyring.LoadShares(batch) // A payment that needs the shares gets the same error.
			p.config.Post(func() { p.preloadID, p.isPreloading, p.nextProcess = batch.ID+1, false, 0 })
		})
		break
	}
	return nil
}
