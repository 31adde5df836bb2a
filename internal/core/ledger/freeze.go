package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A freeze ends the withdrawals that were authorized before it, and the earlier votes to lift it. A new policy
// version does both. But it also voids every other pending edit, so if each freeze made one, a stolen admin
// key could void its own removal for ever. A freeze of a frozen target therefore makes a version only after
// an authorization, which takes the quorum. Otherwise it renews the freeze, which voids only the votes to lift it.

func isFreeze(request *logformat.Request) bool {
	return request.Kind == logformat.FreezeBusiness || request.Kind == logformat.FreezeWallet
}

// isFrozenPolicy reports whether request is an edit whose policy is frozen.
func isFrozenPolicy(request *logformat.Request) bool {
	return request.BusinessPolicy != nil && request.BusinessPolicy.Frozen || request.WalletPolicy != nil && request.WalletPolicy.Frozen
}

// canRenewFreeze reports whether request is a freeze that has an effect on a frozen target. That of a platform
// key has none, or else the platform could block all withdrawals. b may be nil.
func (l *Ledger) canRenewFreeze(b *state.Business, request *logformat.Request) bool {
	//guard:require I1 TestPlatformCannotBlockWithdrawals only=HasRole
	return l.hasRule(rule.FreezeRenewal) && isFreeze(request) && b.HasRole(request.Key, state.RoleAdmin)
}

// newFreezeChange returns the next, frozen version of a wallet's policy, or of b's if walletID is empty.
func (l *Ledger) newFreezeChange(b *state.Business, walletID string) *record.Change {
	if walletID == "" {
		document := *b.Policy.BusinessPolicy
		document.Version, document.Frozen = document.Version+1, true
		return record.NewBusinessChange(b.ID, &document)
	}
	document := l.store.LoadWallet(b, walletID).Policy.WalletPolicy
	document.Version, document.Frozen = document.Version+1, true
	return record.NewWalletChange(b.ID, walletID, &document)
}

// applyFreeze executes an authorized freeze that is not a replay.
func (l *Ledger) applyFreeze(b *state.Business, request *logformat.Request) {
	kind, version, isFrozen := api.ChangeBusinessPolicy, b.Policy.Version, b.Policy.Frozen
	policySequence := b.GetLastChange(kind)
	if request.Wallet != "" {
		w := l.store.LoadWallet(b, request.Wallet)
		kind, version, isFrozen, policySequence = api.ChangeWalletPolicy, w.Policy.Version, w.Policy.Frozen, w.LastChange
	}
	if isFrozen {
		renewal := record.FreezeRenewal{Version: version, LogTime: l.meta.Head.Time, ID: hashSignature(request)}
		//guard:effect I5 TestDelayedVoteDoesNotLiftARenewedFreeze
		l.store.Set(l.store.MakeFreezeRenewalKey(b, request.Wallet), renewal.Append(nil))
	}
	//guard:reject I5 TestFreezeOfAFrozenTargetEndsWithdrawals TestFreezeTakesOneAdminAndLiftingTheQuorum
	if !isFrozen || b.GetLastChange(api.ChangeWithdrawal) > policySequence {
		c := l.newFreezeChange(b, request.Wallet)
		c.Required, c.Calls = 1, []logformat.SignedCall{request.GetSignedCall()}
		l.commitChange(b, c)
		return
	}
	proposalCount := len(b.Proposals)
	//guard:effect I5 TestRenewedFreezeVoidsPendingVotesToLiftIt
	l.removeProposals(b, api.DiscardFreeze, func(p *record.Proposal) bool {
		return p.Kind == kind && p.Wallet == request.Wallet && !p.IsFrozenPolicy
	})
	if len(b.Proposals) < proposalCount {
		l.store.SaveAdminState(b)
	}
}

// isTargetFrozen reports whether c replaces a policy, and the one in force is frozen. w is c's wallet or nil.
func isTargetFrozen(b *state.Business, w *state.Wallet, c *record.Change) bool {
	return c.Kind == api.ChangeBusinessPolicy && b.Policy != nil && b.Policy.Frozen || c.Kind == api.ChangeWalletPolicy && w.Policy.Frozen
}

// recordFrozenVersion takes c, a frozen policy that has taken effect. From rule.FreezeIDs on, one that follows a frozen
// policy keeps the freeze's ID.
func (l *Ledger) recordFrozenVersion(b *state.Business, c *record.Change, wasFrozen bool) {
	//guard:require I5 TestOnlyARepeatedFreezeNeedsItsID only=wasFrozen
	if l.hasRule(rule.FreezeRenewal) && (!wasFrozen || !l.hasRule(rule.FreezeIDs)) {
		renewal := record.FreezeRenewal{LogTime: l.meta.Head.Time, ID: c.ID, TimestampLag: l.timestampLag}
		l.store.Set(l.store.MakeFreezeRenewalKey(b, c.Wallet), renewal.Append(nil))
	}
}

// getFreezeID returns that of a policy edit, or nil.
func getFreezeID(request *logformat.Request) *api.Hash {
	switch {
	case request.BusinessPolicy != nil:
		return request.BusinessPolicy.FreezeID
	case request.WalletPolicy != nil:
		return request.WalletPolicy.FreezeID
	}
	return nil
}

func hasFreezeID(request *logformat.Request) bool {
	return getFreezeID(request) != nil || slices.ContainsFunc(request.Wallets, func(w api.NewWallet) bool { return w.Policy.FreezeID != nil })
}

// checkFreezeOrder returns a problem if an edit of currentVersion would lift a freeze that its sender may not have seen.
// The edit's version proves that it has seen the first freeze, but a repeated one needs its ID.
func (l *Ledger) checkFreezeOrder(b *state.Business, request *logformat.Request, currentVersion uint64, isFrozen bool) *api.Problem {
	if !isFrozen || isFrozenPolicy(request) {
		return nil
	}
	if !l.hasRule(rule.FreezeIDs) {
		return l.checkFreezeTime(b, request, currentVersion)
	}
	currentID, isRepeated := l.store.LoadFreezeID(b, request.Wallet)
	queryIDs := request.ListQueryValues("freeze_id") // Release 6de847a sends it if the admin decided before the read.
	switch sentID := getFreezeID(request); {
	//guard:reject I5 TestOnlyARepeatedFreezeNeedsItsID
	case sentID == nil && isRepeated:
		return api.NewProblem(api.ProblemVersionConflict, "an admin has repeated the freeze, so the edit that lifts it needs the freeze_id of the policy in force")
	//guard:reject I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	case sentID != nil && *sentID != currentID:
		return api.NewProblem(api.ProblemVersionConflict, "freeze_id %s is not that of the latest freeze: ask the other admins before you lift that one", sentID)
	//guard:reject I5 TestEditWithAnEarlierStartDoesNotLiftARepeatedFreeze
	case isRepeated && len(queryIDs) > 0 && !slices.Contains(queryIDs, currentID.String()):
		return api.NewProblem(api.ProblemVersionConflict, "an admin has repeated the freeze, and the query freeze_id names another one: upgrade the client to lift it")
	}
	return nil
}
