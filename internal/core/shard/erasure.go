package shard

import "time"

// erasureCheckInterval is the period at which a replica looks for seals of a retired key epoch.
const erasureCheckInterval = 200 * time.Millisecond

// advanceNeededEpoch raises Status.NeededEpoch once no wallet, seal or membership change needs an earlier key (K8).
// That is stable, because a retired epoch takes no new seal.
func (m *member) advanceNeededEpoch() {
	if m.status.NeededEpoch == m.status.Progress.OldestEpoch || m.now < m.nextErasureCheck {
		return
	}
	m.nextErasureCheck = m.now + erasureCheckInterval
	m.status.UnreconciledSealCount = m.ledger.CountRetiredHeldSeals()
	// A new replica signs its promotion with the key of the membership's epoch.
	epoch := min(m.ledger.FindNeededEpoch(), m.status.KeyEpoch)
	advance := func() { m.status.NeededEpoch = max(m.status.NeededEpoch, epoch) }
	// A recovery could drop a side of a fork that has not passed the fork check, and with it the records of the old seals.
	m.releaseAfterForkCheck(m.set.config.Self.Operator(), m.ledger.GetHead().Index, advance)
}
