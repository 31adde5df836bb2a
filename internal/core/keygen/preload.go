package keygen

// maxPreloadScan is the number of batches that one call of PreloadShares looks at.
const maxPreloadScan = 16

// PreloadShares fills the Keyring of a replica that has just started or moved, one batch at a time on a
// background worker. Otherwise the first payment of each batch would decrypt it on a signing worker, and
// delay all the rounds that are signed with it. It needs no leader, so it runs during the first election. Unless
// isCaughtUp, it stops at the first batch that later entries may still create or confirm.
func (p *Participant) PreloadShares(isCaughtUp bool) error {
	if p.isPreloadPaused = p.isPreloadPaused && !isCaughtUp; p.isPreloadPaused {
		return nil
	}
	keyring := p.config.Keyring
	for scanCount := 0; scanCount < maxPreloadScan && p.preloadID != 0 && !p.isPreloading; scanCount++ {
		summary := p.config.Ledger.FindKeySummary(p.preloadID)
		if !isCaughtUp && (summary == nil || !summary.IsRemoved && !summary.Confirmed.Contains(p.config.Self)) {
			p.isPreloadPaused = true
			return nil
		}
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
			p.config.Post(func() { p.preloadID, p.isPreloading = batch.ID+1, false })
		})
		break
	}
	return nil
}

// IsLoadingShares reports whether PreloadShares has work that it can do now.
func (p *Participant) IsLoadingShares() bool { return p.preloadID != 0 && !p.isPreloadPaused }
