package ledger

import (
	"crypto/sha256"
	"fmt"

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

// IsFrozenPolicy reports whether request is an edit whose policy is frozen.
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
	//guard:reject I5 TestFreezeOfAFrozenTargetEndsWithdrawals TestFreezeTakesOneAdminAndLiftingTheQuorum
	if !isFrozen || b.GetLastChange(api.ChangeWithdrawal) > policySequence {
		c := l.newFreezeChange(b, request.Wallet)
		c.Required, c.Calls = 1, []logformat.SignedCall{request.GetSignedCall()}
		l.commitChange(b, c)
		return
	}
	renewal := record.FreezeRenewal{Version: version, LogTime: l.meta.Head.Time, ID: sha256.Sum256(request.Signature[:])}
	//guard:effect I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	l.store.Set(l.makeFreezeRenewalKey(b, request.Wallet), renewal.Append(nil))
	proposalCount := len(b.Proposals)
	//guard:effect I5 TestRenewedFreezeVoidsPendingVotesToLiftIt
	l.removeProposals(b, func(p *record.Proposal) bool {
		return p.Kind == kind && p.Wallet == request.Wallet && !p.IsFrozenPolicy
	})
	if len(b.Proposals) < proposalCount {
		l.store.SaveAdminState(b)
	}
}

// recordFrozenVersion stores the time of c, a change that has taken effect, if it is a frozen policy. w is c's wallet or nil.
func (l *Ledger) recordFrozenVersion(b *state.Business, w *state.Wallet, c *record.Change) {
	isFrozen := c.Kind == api.ChangeBusinessPolicy && b.Policy.Frozen || c.Kind == api.ChangeWalletPolicy && w.Policy.Frozen
	if isFrozen && l.hasRule(rule.FreezeRenewal) {
		renewal := record.FreezeRenewal{LogTime: l.meta.Head.Time, ID: c.ID, StampLag: l.stampLag}
		//guard:effect I5 TestUnfreezeWithAZeroFreezeIDGetsTheAgeOfTheLatestFreeze
		l.store.Set(l.makeFreezeRenewalKey(b, c.Wallet), renewal.Append(nil))
	}
}

// makeFreezeRenewalKey returns the key for a wallet's policy, or for b's if walletID is empty.
func (l *Ledger) makeFreezeRenewalKey(b *state.Business, walletID string) []byte {
	return l.store.CopyIndexKey(state.MakeWalletIndexKey(state.PrefixFreezeRenewal, state.WalletKey{BusinessNumber: b.Number, ID: walletID}, ""))
}

// checkFreezeOrder returns a problem if an edit of currentVersion would lift a freeze that may have come after it
// was signed. The edit is provably later if it has the freeze's ID, or a timestamp that no accepted clock showed then.
// An edit with api.FreezeIDParameter began before it was signed, so neither its timestamp nor its version proves that.
func (l *Ledger) checkFreezeOrder(b *state.Business, request *logformat.Request, currentVersion uint64, isFrozen bool) *api.Problem {
	if !isFrozen || isFrozenPolicy(request) {
		return nil
	}
	var renewal record.FreezeRenewal
	l.store.Decode(l.makeFreezeRenewalKey(b, request.Wallet), renewal.Read)
	maxTimestamp := renewal.LogTime + api.MaxClockSkew.Milliseconds()
	isSignedLater := renewal.Version != currentVersion || request.Timestamp > maxTimestamp
	age := max(l.meta.Head.Time, l.clusterTime) - renewal.LogTime
	hasAge := age > 0
	if stamp := renewal.LogTime - renewal.StampLag; !hasAge && l.clusterTime != 0 && l.clusterTime >= stamp {
		age, hasAge = l.clusterTime-stamp, true // Log time stands still while it is ahead of the clocks.
	}
	if renewal == (record.FreezeRenewal{}) || isSignedLater && (!hasAge || !request.HasFreezeIDParameter()) {
		return nil
	}
	//guard:require I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	if request.HasFreezeID(renewal.ID) {
		return nil
	}
	problem := api.NewProblem(api.ProblemVersionConflict, "the latest freeze was %d ms ago, perhaps after this change began: to lift it, send the change again", age)
	if !request.HasFreezeIDParameter() {
		problem.Detail += fmt.Sprintf("; a client that does not send the query %s must first wait %d s", api.FreezeIDParameter, (maxTimestamp-request.Timestamp)/1000+1)
	}
	problem.FreezeID, problem.FreezeAgeMilliseconds = renewal.ID, age
	return problem
}

// IsFreezeConflict reports whether problem, which may be nil, rejects an edit for lack of a freeze's ID.
func IsFreezeConflict(problem *api.Problem) bool {
	return problem != nil && problem.FreezeID != api.Hash{}
}
