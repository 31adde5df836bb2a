package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/wire"
)

// A freeze ends the withdrawals that were authorized before it, and the earlier votes to lift it. A new policy
// version does both. But it also voids every other pending edit, so if each freeze made one, a stolen admin
// key could void its own removal for ever. A freeze of a frozen target therefore makes a version only after
// an authorization, which takes the quorum. Otherwise it renews the freeze, which voids only the votes to lift it.

func isFreeze(request *wire.Request) bool {
	return request.Kind == wire.FreezeBusiness || request.Kind == wire.FreezeWallet
}

// isFrozenPolicy reports whether request is an edit whose policy is frozen.
func isFrozenPolicy(request *wire.Request) bool {
	return request.BusinessPolicy != nil && request.BusinessPolicy.Frozen || request.WalletPolicy != nil && request.WalletPolicy.Frozen
}

// canRenewFreeze reports whether request is a freeze that has an effect on a frozen target. That of a platform
// key has none, or else the platform could block all withdrawals. b may be nil.
func (l *Ledger) canRenewFreeze(b *business, request *wire.Request) bool {
	//guard:require I1 TestPlatformCannotBlockWithdrawals only=hasRole
	return l.version >= wire.EntryVersion3 && isFreeze(request) && b.hasRole(request.Key, roleAdmin)
}

// newFreezeChange returns the next, frozen version of a wallet's policy, or of b's if walletID is empty.
func (l *Ledger) newFreezeChange(b *business, walletID string) *ChangeRecord {
	if walletID == "" {
		document := *b.policy.BusinessPolicy
		document.Version, document.Frozen = document.Version+1, true
		return newBusinessChange(b.id, &document)
	}
	document := l.loadWallet(b, walletID).policy.WalletPolicy
	document.Version, document.Frozen = document.Version+1, true
	return newWalletChange(b.id, walletID, &document)
}

// applyFreeze executes an authorized freeze that is not a replay.
func (l *Ledger) applyFreeze(b *business, request *wire.Request) {
	kind, version, isFrozen := api.ChangeBusinessPolicy, b.policy.Version, b.policy.Frozen
	policySequence := b.getLastChange(kind)
	if request.Wallet != "" {
		w := l.loadWallet(b, request.Wallet)
		kind, version, isFrozen, policySequence = api.ChangeWalletPolicy, w.policy.Version, w.policy.Frozen, w.lastChange
	}
	//guard:reject I5 TestFreezeOfAFrozenTargetEndsWithdrawals TestFreezeTakesOneAdminAndLiftingTheQuorum
	if !isFrozen || b.getLastChange(api.ChangeWithdrawal) > policySequence {
		c := l.newFreezeChange(b, request.Wallet)
		c.Required, c.Calls = 1, []wire.SignedCall{request.GetSignedCall()}
		l.commitChange(b, c)
		return
	}
	timestamp, key := l.loadFreezeRenewal(b, request.Wallet, version)
	//guard:effect I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	l.set(l.copyIndexKey(key), appendUvarints(nil, version, uint64(max(timestamp, request.Timestamp))))
	proposalCount := len(b.proposals)
	//guard:effect I5 TestRenewedFreezeVoidsPendingVotesToLiftIt
	l.removeProposals(b, func(p *proposal) bool { return p.kind == kind && p.wallet == request.Wallet && !p.isFrozenPolicy })
	if len(b.proposals) < proposalCount {
		l.saveAdminState(b)
	}
}

// loadFreezeRenewal returns the highest timestamp among the freezes that renewed the given version of a
// wallet's policy, or of b's if walletID is empty. It is zero if there is none.
func (l *Ledger) loadFreezeRenewal(b *business, walletID string, version uint64) (timestamp int64, key indexKey) {
	key = makeWalletIndexKey(prefixFreezeRenewal, walletKey{b.number, walletID}, "")
	l.decode(l.copyIndexKey(key), func(d *wire.Decoder) {
		if renewedVersion, stored := d.ReadUvarint(), d.ReadUvarint(); renewedVersion == version {
			timestamp = int64(stored)
		}
	})
	return timestamp, key
}

// checkFreezeOrder returns a problem if an edit of currentVersion would lift a freeze that was signed after it.
func (l *Ledger) checkFreezeOrder(b *business, request *wire.Request, currentVersion uint64) *api.Problem {
	timestamp, _ := l.loadFreezeRenewal(b, request.Wallet, currentVersion)
	if isFrozenPolicy(request) || request.Timestamp > timestamp {
		return nil
	}
	return api.NewProblem(api.ProblemVersionConflict,
		"%s is %d, but an admin repeated the freeze at %d: to lift it, sign the change again with a later time",
		api.HeaderTimestamp, request.Timestamp, timestamp)
}
