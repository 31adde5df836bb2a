package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A freeze ends the withdrawals that were authorized before it, and the earlier votes to lift it. A new policy
// version does both. But it also voids every other pending edit, so if each freeze made one, a stolen admin
// key could void its own removal for ever. A freeze of a frozen target therefore makes a version only after
// an authorization, which takes the quorum. Otherwise it renews the freeze, which voids only the votes to lift it.
// An admin's freeze also discards the pending withdrawals and the delayed edits, and voids the votes in transit.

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
	//guard:require I1 TestPlatformFreezeKeepsPendingWithdrawals
	if b.HasRole(request.Key, state.RoleAdmin) {
		//guard:effect I5 TestFreezeDiscardsPendingWithdrawals
		l.discardPendingWithdrawals(b, request.Wallet)
		//guard:effect I5 TestFreezeCancelsADelayedEdit
		l.discardForFreeze(b, func(p *record.Proposal) bool { return request.Wallet == "" && p.NotBefore != 0 })
	}
	if isFrozen {
		renewal := record.FreezeRenewal{Version: version, LogTime: l.meta.Head.Time, ID: hashSignature(request)}
		//guard:effect I5 TestDelayedVoteDoesNotLiftARenewedFreeze
		l.store.Set(l.store.MakeFreezeRenewalKey(b, request.Wallet), renewal.Append(nil))
		if l.hasRule(rule.RepeatedFreezes) {
			l.store.Set(l.store.MakeRepeatedFreezeKey(b, request.Wallet, request.Key), codec.AppendUvarints(nil, uint64(renewal.LogTime)))
		}
	}
	//guard:reject I5 TestFreezeOfAFrozenTargetEndsWithdrawals TestFreezeTakesOneAdminAndLiftingTheQuorum
	if !isFrozen || b.GetLastChange(api.ChangeWithdrawal) > policySequence {
		c := l.newFreezeChange(b, request.Wallet)
		c.Required, c.Calls = 1, []logformat.SignedCall{request.GetSignedCall()}
		l.commitChange(b, c)
		return
	}
	//guard:effect I5 TestRenewedFreezeVoidsPendingVotesToLiftIt
	l.discardForFreeze(b, func(p *record.Proposal) bool {
		return p.Kind == kind && p.Wallet == request.Wallet && !p.IsFrozenPolicy
	})
}

func (l *Ledger) discardForFreeze(b *state.Business, matches func(*record.Proposal) bool) {
	proposalCount := len(b.Proposals)
	if l.removeProposals(b, api.DiscardFreeze, matches); len(b.Proposals) < proposalCount {
		l.store.SaveAdminState(b)
	}
}

// discardPendingWithdrawals takes an admin's freeze of a wallet, or of b if walletID is empty. After a loss of data no withdrawal
// is signed, and the pending ones end with api.DiscardRecovery, because the lost log may have signed them.
func (l *Ledger) discardPendingWithdrawals(b *state.Business, walletID string) {
	if l.hasRule(rule.FreezeCounts) {
		//guard:effect I5 TestVoteFromBeforeAFreezeAuthorizesNothing
		l.countFreeze(b, l.store.LoadWallet(b, walletID))
	}
	if l.hasRule(rule.FrozenWithdrawalVotes) && !l.mayHaveLostPayments(b) {
		l.discardForFreeze(b, func(p *record.Proposal) bool {
			return p.Kind == api.ChangeWithdrawal && (walletID == "" || p.Wallet == walletID)
		})
	}
}

// countFreeze counts a freeze of w, or of b if w is nil.
func (l *Ledger) countFreeze(b *state.Business, w *state.Wallet) {
	fields := &b.Fields
	if l.markBusinessDirty(b); w != nil {
		fields = &w.CounterFields
		l.markWalletDirty(w)
	}
	*fields = fields.WithUint(record.TagFreezeCount, fields.GetUint(record.TagFreezeCount)+1).WithUint(record.TagFreezeTime, uint64(l.meta.Head.Time))
}

// isTargetFrozen reports whether c replaces a policy, and the one in force is frozen. w is c's wallet or nil.
func isTargetFrozen(b *state.Business, w *state.Wallet, c *record.Change) bool {
	return c.Kind == api.ChangeBusinessPolicy && b.Policy != nil && b.Policy.Frozen || c.Kind == api.ChangeWalletPolicy && w.Policy.Frozen
}

// recordFrozenVersion takes c, a frozen policy that has taken effect. From rule.FreezeIDs on, one that follows a frozen
// policy keeps the freeze's ID, unless it is a recovery's freeze under rule.NamedFreezes.
func (l *Ledger) recordFrozenVersion(b *state.Business, c *record.Change, wasFrozen bool) {
	isNewFreeze := !wasFrozen || c.FreezeAll != nil && l.hasRule(rule.NamedFreezes)
	//guard:require I5 TestEditOfAFrozenPolicyKeepsTheFreezeID only=isNewFreeze
	if l.hasRule(rule.FreezeRenewal) && (isNewFreeze || !l.hasRule(rule.FreezeIDs)) {
		renewal := record.FreezeRenewal{LogTime: l.meta.Head.Time, ID: l.deriveFreezeID(c), TimestampLag: l.timestampLag}
		l.store.Set(l.store.MakeFreezeRenewalKey(b, c.Wallet), renewal.Append(nil))
	}
}

// deriveFreezeID returns the ID of the freeze that c starts. c.ID follows from the previous policy, so from rule.NamedFreezes
// on the result also depends on c's signatures.
func (l *Ledger) deriveFreezeID(c *record.Change) api.Hash {
	if !l.hasRule(rule.NamedFreezes) {
		return c.ID
	}
	data := slices.Clone(c.ID[:])
	for i := range c.Calls {
		data = append(data, c.Calls[i].Signature[:]...)
	}
	if c.FreezeAll != nil {
		data = append(data, c.FreezeAll.Signature[:]...)
	}
	return sha256.Sum256(data)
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
// A version is predictable, so only the freeze's ID proves that. Before rule.NamedFreezes only a repeated freeze needed it.
func (l *Ledger) checkFreezeOrder(b *state.Business, request *logformat.Request, currentVersion uint64, isFrozen bool) *api.Problem {
	if !isFrozen || isFrozenPolicy(request) {
		return nil
	}
	if !l.hasRule(rule.FreezeIDs) {
		return l.checkFreezeTime(b, request, currentVersion)
	}
	currentID, isRepeated := l.store.LoadFreezeID(b, request.Wallet)
	needsID := isRepeated || l.hasRule(rule.NamedFreezes)
	queryIDs := request.ListQueryValues("freeze_id") // Release 6de847a sends it if the admin decided before the read.
	switch sentID := getFreezeID(request); {
	//guard:reject I5 TestEveryUnfreezeNeedsTheFreezeID
	case sentID == nil && needsID:
		return api.NewProblem(api.ProblemVersionConflict, "the policy is frozen, so an edit must keep frozen, or lift the freeze with the freeze_id of the policy in force: "+
			"read the policy, and upgrade a client that drops that key")
	//guard:reject I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	case sentID != nil && *sentID != currentID:
		return api.NewProblem(api.ProblemVersionConflict, "freeze_id %s is not that of the latest freeze: ask the other admins before you lift that one", sentID)
	//guard:reject I5 TestEditWithAnEarlierStartLiftsNoFreeze
	case needsID && len(queryIDs) > 0 && !slices.Contains(queryIDs, currentID.String()):
		return api.NewProblem(api.ProblemVersionConflict, "the query freeze_id does not name the latest freeze: upgrade the client to lift it")
	}
	return nil
}
