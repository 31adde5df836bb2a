package ledger

import (
	"crypto/sha256"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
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
func (l *Ledger) canRenewFreeze(b *business, request *logformat.Request) bool {
	//guard:require I1 TestPlatformCannotBlockWithdrawals only=hasRole
	return l.hasRule(rule.FreezeRenewal) && isFreeze(request) && b.hasRole(request.Key, roleAdmin)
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
func (l *Ledger) applyFreeze(b *business, request *logformat.Request) {
	kind, version, isFrozen := api.ChangeBusinessPolicy, b.policy.Version, b.policy.Frozen
	policySequence := b.getLastChange(kind)
	if request.Wallet != "" {
		w := l.loadWallet(b, request.Wallet)
		kind, version, isFrozen, policySequence = api.ChangeWalletPolicy, w.policy.Version, w.policy.Frozen, w.lastChange
	}
	//guard:reject I5 TestFreezeOfAFrozenTargetEndsWithdrawals TestFreezeTakesOneAdminAndLiftingTheQuorum
	if !isFrozen || b.getLastChange(api.ChangeWithdrawal) > policySequence {
		c := l.newFreezeChange(b, request.Wallet)
		c.Required, c.Calls = 1, []logformat.SignedCall{request.GetSignedCall()}
		l.commitChange(b, c)
		return
	}
	renewal := freezeRenewal{version: version, logTime: l.head.Time, id: sha256.Sum256(request.Signature[:])}
	//guard:effect I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	l.set(l.makeFreezeRenewalKey(b, request.Wallet), renewal.append(nil))
	proposalCount := len(b.proposals)
	//guard:effect I5 TestRenewedFreezeVoidsPendingVotesToLiftIt
	l.removeProposals(b, func(p *proposal) bool { return p.kind == kind && p.wallet == request.Wallet && !p.isFrozenPolicy })
	if len(b.proposals) < proposalCount {
		l.saveAdminState(b)
	}
}

// recordFrozenVersion stores the time of c, a change that has taken effect, if it is a frozen policy. w is c's wallet or nil.
func (l *Ledger) recordFrozenVersion(b *business, w *wallet, c *ChangeRecord) {
	isFrozen := c.Kind == api.ChangeBusinessPolicy && b.policy.Frozen || c.Kind == api.ChangeWalletPolicy && w.policy.Frozen
	if isFrozen && l.hasRule(rule.FreezeRenewal) {
		renewal := freezeRenewal{logTime: l.head.Time, id: c.ID, stampLag: l.stampLag}
		//guard:effect I5 TestUnfreezeWithAZeroFreezeIDGetsTheAgeOfTheLatestFreeze
		l.set(l.makeFreezeRenewalKey(b, c.Wallet), renewal.append(nil))
	}
}

// A freezeRenewal is the latest freeze of a policy.
type freezeRenewal struct {
	// version is the one that the freeze renewed, or zero if it made a new version.
	version uint64
	logTime int64
	// id is the hash of the freeze's signature, which only its sender can know in advance, or the new version's change ID.
	id api.Hash
	// stampLag is logTime minus the stamp of the entry that made a new version. It is stored only if it is not zero.
	stampLag int64
}

func (r *freezeRenewal) append(data []byte) []byte {
	data = append(codec.AppendUvarints(data, r.version, uint64(r.logTime)), r.id[:]...)
	if r.stampLag != 0 {
		data = codec.AppendUvarints(data, uint64(r.stampLag))
	}
	return data
}

func (r *freezeRenewal) read(d *codec.Decoder) {
	r.version, r.logTime = d.ReadUvarint(), int64(d.ReadUvarint())
	d.ReadFixed(r.id[:])
	if d.Len() > 0 {
		r.stampLag = int64(d.ReadUvarint())
	}
}

// makeFreezeRenewalKey returns the key for a wallet's policy, or for b's if walletID is empty.
func (l *Ledger) makeFreezeRenewalKey(b *business, walletID string) []byte {
	return l.copyIndexKey(makeWalletIndexKey(prefixFreezeRenewal, walletKey{b.number, walletID}, ""))
}

// checkFreezeOrder returns a problem if an edit of currentVersion would lift a freeze that may have come after it
// was signed. The edit is provably later if it has the freeze's ID, or a timestamp that no accepted clock showed then.
// An edit with api.FreezeIDParameter began before it was signed, so neither its timestamp nor its version proves that.
func (l *Ledger) checkFreezeOrder(b *business, request *logformat.Request, currentVersion uint64, isFrozen bool) *api.Problem {
	if !isFrozen || isFrozenPolicy(request) {
		return nil
	}
	var renewal freezeRenewal
	l.decode(l.makeFreezeRenewalKey(b, request.Wallet), renewal.read)
	maxTimestamp := renewal.logTime + api.MaxClockSkew.Milliseconds()
	isSignedLater := renewal.version != currentVersion || request.Timestamp > maxTimestamp
	age := max(l.head.Time, l.clusterTime) - renewal.logTime
	hasAge := age > 0
	if stamp := renewal.logTime - renewal.stampLag; !hasAge && l.clusterTime != 0 && l.clusterTime >= stamp {
		age, hasAge = l.clusterTime-stamp, true // Log time stands still while it is ahead of the clocks.
	}
	if renewal == (freezeRenewal{}) || isSignedLater && (!hasAge || !request.HasFreezeIDParameter()) {
		return nil
	}
	//guard:require I5 TestDelayedVoteDoesNotLiftARenewedFreeze
	if request.HasFreezeID(renewal.id) {
		return nil
	}
	problem := api.NewProblem(api.ProblemVersionConflict, "the latest freeze was %d ms ago, perhaps after this change began: to lift it, send the change again", age)
	if !request.HasFreezeIDParameter() {
		problem.Detail += fmt.Sprintf("; a client that does not send the query %s must first wait %d s", api.FreezeIDParameter, (maxTimestamp-request.Timestamp)/1000+1)
	}
	problem.FreezeID, problem.FreezeAgeMilliseconds = renewal.id, age
	return problem
}

// IsFreezeConflict reports whether problem, which may be nil, rejects an edit for lack of a freeze's ID.
func IsFreezeConflict(problem *api.Problem) bool {
	return problem != nil && problem.FreezeID != api.Hash{}
}
