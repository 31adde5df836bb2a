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
	renewal, key := l.loadFreezeRenewal(b, request.Wallet, version)
	renewal = freezeRenewal{version, max(renewal.maxTimestamp, request.Timestamp), l.head.Time, request.Key}
	//guard:effect I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	l.set(l.copyIndexKey(key), renewal.append(nil))
	proposalCount := len(b.proposals)
	//guard:effect I5 TestRenewedFreezeVoidsPendingVotesToLiftIt
	l.removeProposals(b, func(p *proposal) bool { return p.kind == kind && p.wallet == request.Wallet && !p.isFrozenPolicy })
	if len(b.proposals) < proposalCount {
		l.saveAdminState(b)
	}
}

// A freezeRenewal summarizes the freezes that renewed one version of a policy.
type freezeRenewal struct {
	version uint64
	// maxTimestamp is the highest of their request timestamps.
	maxTimestamp int64
	// logTime and sender are those of the last one.
	logTime int64
	sender  api.Key
}

func (r *freezeRenewal) append(data []byte) []byte {
	return append(appendUvarints(data, r.version, uint64(r.maxTimestamp), uint64(r.logTime)), r.sender[:]...)
}

func (r *freezeRenewal) read(d *wire.Decoder) {
	r.version, r.maxTimestamp, r.logTime = d.ReadUvarint(), int64(d.ReadUvarint()), int64(d.ReadUvarint())
	d.ReadFixed(r.sender[:])
}

// loadFreezeRenewal returns the renewal of the given version of a wallet's policy, or of b's if walletID is
// empty. It is zero if there is none.
func (l *Ledger) loadFreezeRenewal(b *business, walletID string, version uint64) (renewal freezeRenewal, key indexKey) {
	key = makeWalletIndexKey(prefixFreezeRenewal, walletKey{b.number, walletID}, "")
	if l.decode(l.copyIndexKey(key), renewal.read); renewal.version != version {
		return freezeRenewal{}, key
	}
	return renewal, key
}

// checkFreezeOrder returns a problem if an edit of currentVersion would lift a freeze that came after it was
// signed. Another admin's edit is also compared with log time, because the freezer's clock may be behind.
func (l *Ledger) checkFreezeOrder(b *business, request *wire.Request, currentVersion uint64) *api.Problem {
	renewal, _ := l.loadFreezeRenewal(b, request.Wallet, currentVersion)
	frozenAt := renewal.maxTimestamp
	if request.Key != renewal.sender {
		frozenAt = max(frozenAt, renewal.logTime)
	}
	if isFrozenPolicy(request) || request.Timestamp > frozenAt {
		return nil
	}
	return api.NewProblem(api.ProblemVersionConflict,
		"%s is %d, but an admin repeated the freeze at %d: to lift it, wait %d s and send the change again",
		api.HeaderTimestamp, request.Timestamp, frozenAt, (frozenAt-request.Timestamp)/1000+1)
}
