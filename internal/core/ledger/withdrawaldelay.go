package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A change that policy.Business.DelaysChange holds stays pending with its quorum. No timer runs: the first vote after the
// delay, which may repeat an earlier one, puts it into effect.

// computeNotBefore takes a change with its quorum. It returns the end of its delay, or zero if it takes effect now.
func (l *Ledger) computeNotBefore(b *state.Business, c *record.Change, summary *record.Proposal) int64 {
	switch now := l.meta.Head.Time; {
	case b.Policy.WithdrawalDelaySeconds == 0: // This saves decoding the change.
		return 0
	case !b.Policy.DelaysChange(l.store.DescribeChange(c, now), l.loadWalletPolicy(b, c.Wallet), len(c.Calls)):
		return 0
	//guard:reject I1 TestWithdrawalWaitsForTheDelay
	case summary.NotBefore == 0:
		return now + b.Policy.GetWithdrawalDelay()
	//guard:reject I1 TestWithdrawalWaitsForTheDelay
	case now < summary.NotBefore:
		return summary.NotBefore
	}
	return 0
}

// loadWalletPolicy returns nil if b has no such wallet.
func (l *Ledger) loadWalletPolicy(b *state.Business, walletID string) *policy.Wallet {
	if w := l.store.LoadWallet(b, walletID); w != nil {
		return w.Policy
	}
	return nil
}

// restartDelays takes a change of b's policy to next, before it is in force. The next vote starts each delay again.
func restartDelays(b *state.Business, next *api.BusinessPolicy) {
	restartsAll := b.Policy != nil && b.Policy.RestartsDelays(next)
	for i := range b.Proposals {
		// Nothing else ends a wallet's edit if the freeze is an edit, or a recovery's that follows a lost one.
		//guard:reject I1 TestEachFreezeOfTheBusinessEndsTheDelayOfAWalletEdit only=Frozen
		if p := &b.Proposals[i]; restartsAll || next.Frozen && p.Kind == api.ChangeWalletPolicy {
			p.NotBefore = 0
		}
	}
}
