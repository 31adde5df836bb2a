package keygen

import "github.com/cuvane/cuvane/internal/core/logformat"

// maxPreloadScan is the number of batches that one call of PreloadShares looks at.
const maxPreloadScan = 16

// PreloadShares fills the Keyring of a replica that has just started or moved. It reads the shares that the disk has, and verifies the
// others, one batch at a time on a background worker. Otherwise the first payment of each batch would verify it on a signing worker, and
// delay all the rounds that are signed with it. It needs no leader, so it runs during the first election. Unless
// isCaughtUp, it stops at the first batch that later entries may still create or confirm.
func (p *Participant) PreloadShares(isCaughtUp bool) error {
	if p.isPreloadPaused = p.isPreloadPaused && !isCaughtUp; p.isPreloadPaused {
		return nil
	}
	keyring := p.config.Keyring
	for scanCount := 0; p.preloadID != 0 && !p.isPreloading; scanCount++ {
		if scanCount == maxPreloadScan {
			p.config.Post(func() {}) // The next pass continues, without waiting for a tick.
			return nil
		}
		summary := p.config.Ledger.FindKeySummary(p.preloadID)
		switch {
		case !isCaughtUp && (summary == nil || !summary.IsRemoved && !summary.Confirmed.Contains(p.config.Self)):
			p.isPreloadPaused = true
			return nil
		case summary == nil:
			p.preloadID = 0
		case summary.IsRemoved || !summary.Confirmed.Contains(p.config.Self) || keyring.findKeyFile(summary) == nil:
			p.preloadID++
		case keyring.GetCachedShares(summary) == nil:
			return p.startVerification(summary.ID)
		case keyring.cache.Len() == maxCachedBatches: // The disk has this batch, and so probably the later ones.
			p.preloadID = 0
		default:
			p.preloadID++
		}
	}
	return nil
}

func (p *Participant) startVerification(id logformat.KeyBatchID) error {
	batch, err := p.config.Ledger.GetKeyBatch(id)
	if err != nil {
		return err
	}
	p.isPreloading = p.config.Background.Push(func() {
		p.config.PrepareSigning(batch.Batch.Group)
		_, _ = p.config.Keyring.LoadShares(batch) // A payment that needs the shares gets the same error.
		p.config.Post(func() { p.preloadID, p.isPreloading = id+1, false })
	})
	return nil
}

// IsLoadingShares reports whether PreloadShares has work that it can do now.
func (p *Participant) IsLoadingShares() bool { return p.preloadID != 0 && !p.isPreloadPaused }
